package viewer_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAStockViewerWhoWasToldUnavailableKeepsItsSeatForAWhile(t *testing.T) {
	for away, want := range map[time.Duration]string{time.Second: "", 6 * time.Second: "overloaded"} {
		inRig(t, viewer.Options{Capacity: 10 * bitrate}, func(r *rig) {
			sink, stock := r.sink("video"), r.connect(0, false)
			first := stock.subscribe("video", lite.Terms{})
			play(sink, 0, 1)
			sink.Signal(port.Unavailable, "")
			sleep(0)
			first.expectEnd("unavailable", 2*period)
			sink.Signal(port.Flowing, "")
			sleep(away)
			for range 20 {
				r.connectAs(0, viewer.Config{Mover: true}).subscribe("video", lite.Terms{})
			}
			again := stock.subscribe("video", lite.Terms{})
			sleep(period)
			if again.end != want || r.hub.Stats().Refused == 0 {
				r.Errorf("after %v its subscription's end is %q, and %d were refused", away, again.end, r.hub.Stats().Refused)
			}
		})
	}
}
