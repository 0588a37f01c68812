package machine

import (
	"math"
	"testing"
	"time"
)

func TestTheGoalStaysWhileTheHeapSwingsAndFallsWhenItShrinks(t *testing.T) {
	for _, percent := range []float64{50, 100} {
		p, now := peak{percent: percent}, time.Now()
		for _, c := range []struct {
			after         time.Duration
			live, goalFor float64
		}{
			{0, 1200, 1200},
			{3 * time.Second, 900, 1200},
			{3 * time.Second, 1100, 1200},
			{3 * time.Second, 1300, 1300},
			{3 * time.Second, 100, 100 * maxSwing},
			{peakLife / 2, 100, 100},
		} {
			now = now.Add(c.after)
			got, want := c.live*(1+float64(p.observe(c.live, now))/100), c.goalFor*(1+percent/100)
			if math.Abs(got/want-1) > 0.02 {
				t.Errorf("GOGC=%v: the goal for %v is %v, want %v", percent, c.live, got, want)
			}
		}
	}
}
