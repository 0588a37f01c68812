package room_test

import (
	"math"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// burst sends at a share of the port's rate, to turns that all fell due at its start.
func (e *edge) burst(share float64, lasts time.Duration) {
	const step = 10 * time.Millisecond
	for due, bits := e.now, share*0.95e9*step.Seconds(); e.now.Sub(due) < lasts; e.now = e.now.Add(step) {
		e.Waited(e.now.Sub(due), due, e.now)
		e.Send(room.Write{Bits: bits, Work: room.Work(bits, 1), Began: e.now}, false)
	}
}

func TestHalfABurstShowsHowManyViewersMustLeave(t *testing.T) {
	for name, c := range map[string]struct {
		speed, withheld float64
		lasts           time.Duration
		excess          float64
	}{
		"a failover's long burst":      {1, 0, 1500 * time.Millisecond, 0},
		"stolen time that harms none":  {1, 0.5, 900 * time.Millisecond, 0},
		"a hiccup":                     {0.1, 0, 400 * time.Millisecond, 0},
		"a little slow":                {0.8, 0, 600 * time.Millisecond, 0},
		"a little slow on a slow host": {0.8, 0.5, 600 * time.Millisecond, 0},
		"half the speed":               {0.5, 0, 600 * time.Millisecond, 0.82},
	} {
		e := newEdge(250)
		e.strainAfter(4*time.Second, c.withheld)
		if e.burst(c.speed, c.lasts); math.Abs(e.Excess(e.now)-c.excess) > 0.03 {
			t.Errorf("%s: the excess is %.2f, want %.2f", name, e.Excess(e.now), c.excess)
		}
		if left := e.Excess(e.now.Add(3 * time.Second)); left != 0 {
			t.Errorf("%s: it is still %.2f after a burst that was in time", name, left)
		}
	}
}
