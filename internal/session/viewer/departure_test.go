package viewer_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func TestQUICViewersWhoHaveLeftTakeNoneOfTheCoresTime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	inRig(t, viewer.Options{Egress: 1e12}, func(r *rig) {
		sink := r.sink("video")
		var all []*client
		for range 100 {
			c := r.connect(0, false)
			c.kind, all = transport.QUIC, append(all, c)
			c.subscribe("video", lite.Terms{})
		}
		play(sink, 0, 0)
		sleep(time.Second)
		r.runnable.Store(100)
		for _, c := range all {
			c.Close(0, "")
		}
		if sleep(20 * ms); r.hub.Stats().Viewers != 0 {
			r.Errorf("%d wait for the time that a group to each would have taken", r.hub.Stats().Viewers)
		}
	})
}
