package send_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func TestQUICViewersWhoHaveLeftTakeNoneOfTheCoresTime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	hubtest.Run(t, viewer.Options{Egress: 1e12}, func(r *hubtest.Rig) {
		sink := r.Sink("video")
		var all []*hubtest.Client
		for range 100 {
			c := r.Connect(0, false)
			c.Over, all = transport.QUIC, append(all, c)
			c.Watch("video", lite.Terms{})
		}
		hubtest.Play(sink, 0, 0)
		hubtest.Sleep(time.Second)
		r.Runnable.Store(100)
		for _, c := range all {
			c.Close(0, "")
		}
		if hubtest.Sleep(20 * ms); r.Hub.Stats().Viewers != 0 {
			r.Errorf("%d wait for the time that a group to each would have taken", r.Hub.Stats().Viewers)
		}
	})
}
