package viewer_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// The relay stops just as it has written group 2, so that group seems to take the line for all that time.
func TestTheRelaysOwnPauseIsNotBlamedOnAStockViewersLine(t *testing.T) {
	for _, c := range []struct {
		name           string
		pause, swollen time.Duration // the round trip on waking
	}{
		{"the line's pace", 4600 * ms, 80 * ms},
		{"the round trip", 4200 * ms, 4 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			h := &hindrance{length: c.pause}
			inRig(t, viewer.Options{CPU: h.cpu}, func(r *rig) {
				sink, v := r.sink("video"), r.connect(10, false)
				v.rtt = 80 * ms
				control := v.subscribe("video", lite.Terms{})
				play(sink, 0, 1)
				g := open(sink, 2, frames)
				sleep(10 * ms) // after the meter's own reading of the clock
				h.pauses.Store(1)
				v.drained = time.Now().Add(c.pause)
				sink.Deliver(g)
				sleep(c.pause - 100*ms)
				v.swollen.Store(int64(c.swollen))
				sink.Deliver(&media.Group{Seq: 4, Born: time.Now().Add(-period), Frames: g.Frames, Size: g.Size})
				play(sink, 5, 7)
				sleep(time.Second)
				if got := v.finished(4); len(got) != 4 || control.ending() != "" {
					r.Errorf("of groups 4 to 7 came %v, and then %q", got, control.ending())
				}
			})
		})
	}
}
