package viewer_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

const ms = time.Millisecond

// restless is a subscribe stream on which the client sends an update every millisecond, unless the last is unread.
type restless struct {
	*hubtest.Stream
	unread  bytes.Reader
	updates atomic.Int64
}

func (s *restless) Read(p []byte) (int, error) { return s.unread.Read(p) }
func (s *restless) ReadByte() (byte, error)    { return s.unread.ReadByte() }

func (s *restless) WhenReadable(f func()) {
	ctx, cancel := context.WithTimeout(s.Client.Ctx, ms)
	context.AfterFunc(ctx, func() {
		if cancel(); s.Client.Ctx.Err() == nil {
			s.unread.Reset(lite.Terms{MaxLatency: time.Duration(5+s.updates.Add(1)%2) * time.Second}.Append(nil))
		}
		f()
	})
}

func TestUpdatesArePacedLikeRequests(t *testing.T) {
	for _, m := range []lite.Subscribe{{Path: "news", Track: "video"}, {Path: lite.NoticePath, Track: lite.NoticeTrack}} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			r.Sink("video")
			c := r.Connect(0, false)
			s := &restless{Stream: &hubtest.Stream{Client: c}}
			c.Subscribe(s, m)
			hubtest.Sleep(2 * time.Second)
			before := s.updates.Load()
			hubtest.Sleep(3 * time.Second)
			if got := s.updates.Load() - before; got < 55 || got > 65 {
				r.Errorf("%d updates of %s were served in 3 s", got, m.Track)
			}
		})
	}
}
