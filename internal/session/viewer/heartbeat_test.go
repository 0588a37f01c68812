package viewer_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestSignsOfLifeNoticeAStarvationThatHoldsUpTheHeartbeat(t *testing.T) {
	hubtest.Run(t, viewer.Options{CPU: new(hubtest.Hindrance).CPU}, func(r *hubtest.Rig) {
		sink, c := r.Sink("video"), r.Connect(0, false)
		c.WatchWithNotices(lite.Terms{})
		hubtest.Play(sink, 0, 2)
		r.Hub.StopHeartbeat()
		hubtest.Sleep(hubtest.Period + 600*time.Millisecond)
		if got := c.Advice(); len(got) == 0 || got[0].Kind != lite.NoticeMove {
			r.Errorf("got %+v", got)
		}
	})
}
