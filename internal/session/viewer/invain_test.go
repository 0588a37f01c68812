package viewer_test

import (
	"runtime"
	"testing"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestARelayKnowsWhenMostHandshakesAreInVain(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	inRig(t, viewer.Options{Egress: 1e12, Capacity: 150 * bitrate}, func(r *rig) {
		play(r.sink("video"), 0, 0)
		bring := func(n int, cfg viewer.Config) (last *client) {
			for range n {
				last = r.connectAs(0, cfg)
				last.subscribe("video", lite.Terms{})
				sleep(ms)
			}
			return last
		}
		expect := func(when string, want bool) {
			if sleep(0); r.hub.RefusesACrowd() != want {
				r.Errorf("%s, it does not say %v: %+v", when, want, r.hub.Stats())
			}
		}
		for r.hub.Stats().Refused == 0 {
			bring(1, viewer.Config{Ahead: true})
		}
		for stubborn := bring(1, viewer.Config{}); r.hub.Stats().Refused < 50; sleep(ms) {
			stubborn.subscribe("video", lite.Terms{})
		}
		expect("when one session keeps asking", false)
		bring(40, viewer.Config{})
		expect("in a crowd", true)
		bring(20, viewer.Config{Ahead: true, Mover: true})
		expect("once movers have come", false)
		bring(40, viewer.Config{})
		sleep(period)
		expect("after a crowd", false)
	})
}
