package viewer_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

// restless is a subscribe stream on which the client sends an update every millisecond, unless the last is unread.
type restless struct {
	*stream
	unread  bytes.Reader
	updates atomic.Int64
}

func (s *restless) Read(p []byte) (int, error) { return s.unread.Read(p) }
func (s *restless) ReadByte() (byte, error)    { return s.unread.ReadByte() }

func (s *restless) WhenReadable(f func()) {
	ctx, cancel := context.WithTimeout(s.client.ctx, ms)
	context.AfterFunc(ctx, func() {
		if cancel(); s.client.ctx.Err() == nil {
			s.unread.Reset(lite.Terms{MaxLatency: time.Duration(5+s.updates.Add(1)%2) * time.Second}.Append(nil))
		}
		f()
	})
}

func TestUpdatesArePacedLikeRequests(t *testing.T) {
	for _, m := range []lite.Subscribe{{Path: "news", Track: "video"}, {Path: lite.NoticePath, Track: lite.NoticeTrack}} {
		inRig(t, viewer.Options{}, func(r *rig) {
			r.sink("video")
			c := r.connect(0, false)
			s := &restless{stream: &stream{client: c}}
			c.Subscribe(s, m)
			sleep(2 * time.Second)
			before := s.updates.Load()
			sleep(3 * time.Second)
			if got := s.updates.Load() - before; got < 55 || got > 65 {
				r.Errorf("%d updates of %s were served in 3 s", got, m.Track)
			}
		})
	}
}
