package send_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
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
			h := &hubtest.Hindrance{Length: c.pause}
			hubtest.Run(t, viewer.Options{CPU: h.CPU}, func(r *hubtest.Rig) {
				sink, v := r.Sink("video"), r.Connect(10, false)
				v.RoundTrip = 80 * ms
				control := v.Watch("video", lite.Terms{})
				hubtest.Play(sink, 0, 1)
				g := hubtest.Open(sink, 2, hubtest.Frames)
				hubtest.Sleep(10 * ms) // after the meter's own reading of the clock
				h.Pauses.Store(1)
				v.Drained = time.Now().Add(c.pause)
				sink.Deliver(g)
				hubtest.Sleep(c.pause - 100*ms)
				v.Swollen.Store(int64(c.swollen))
				sink.Deliver(&media.Group{Seq: 4, Born: time.Now().Add(-hubtest.Period), Frames: g.Frames, Size: g.Size})
				hubtest.Play(sink, 5, 7)
				hubtest.Sleep(time.Second)
				if got := v.Finished(4); len(got) != 4 || control.Ending() != "" {
					r.Errorf("of groups 4 to 7 came %v, and then %q", got, control.Ending())
				}
			})
		})
	}
}
