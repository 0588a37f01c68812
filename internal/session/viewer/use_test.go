package viewer_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestASessionIsInUseOnlyWhileItWatchesOrItsChannelIsDown(t *testing.T) {
	for _, spare := range []bool{false, true} {
		hubtest.Run(t, viewer.Options{}, func(r *hubtest.Rig) {
			sink, c := r.Sink("video"), r.ConnectAs(0, viewer.Config{Spare: spare})
			expect := func(when string, want bool) {
				hubtest.Sleep(time.Millisecond)
				if watching, parked, _ := c.Use(); (watching || parked) != want {
					r.Errorf("spare %v, %s: watching is %v, and parked %v", spare, when, watching, parked)
				}
			}
			expect("at first", spare)
			c.Watch("catalog.json", lite.Terms{})
			expect("with a catalog", false)
			video := c.Watch("video", lite.Terms{})
			hubtest.Play(sink, 0, 1)
			expect("with a picture", true)
			video.Leave()
			expect("once it has left", false)
			c.Watch("video", lite.Terms{})
			hubtest.Play(sink, 2, 3)
			sink.Signal(contract.Unavailable, "")
			hubtest.Sleep(12 * time.Second)
			expect("in an outage", true)
		})
	}
}
