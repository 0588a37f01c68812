package send_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestARelayWhoseMachineDropsPacketsIsSlowToBlameTheViewersLine(t *testing.T) {
	for _, drops := range []uint64{0, 1} {
		var dropped uint64
		hubtest.Run(t, viewer.Options{
			Egress: hubtest.EgressFor(4000 * hubtest.Bitrate), Forwarded: func() uint64 { return 0 },
			Transmitted: func() (_, _ uint64) { dropped += drops; return 0, dropped },
		}, func(r *hubtest.Rig) {
			sink := r.Sink("video")
			hubtest.Play(sink, 0, 0)
			for range 200 {
				r.WatchAhead(0, lite.Terms{})
			}
			c := r.Connect(0, false)
			control := c.Watch("video", lite.Terms{})
			hubtest.Play(sink, 1, 3)
			hubtest.Sleep(500 * time.Millisecond)
			c.Stopped.Store(true)
			hubtest.Play(sink, 4, 6)
			if told := control.Ending() != ""; told != (drops == 0) {
				r.Errorf("with %d drops a glance, the subscription has %q after two lost groups", drops, control.Ending())
			}
			if hubtest.Play(sink, 7, 7); control.Ending() != "unavailable" {
				r.Errorf("with %d drops a glance, the subscription has %q after three", drops, control.Ending())
			}
		})
	}
}
