package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// The source is on time, and its catalog calls its timestamps the media's.
func TestASourceWithTheWrongTimescalePlays(t *testing.T) {
	for _, rate := range []float64{0.09, 5.0 / 6, 48000.0 / 44100, 2, 10} {
		for _, period := range []time.Duration{0, 2 * time.Second} {
			t.Run(fmt.Sprintf("%.2f/period %v", rate, period), func(t *testing.T) {
				within := 16 * time.Second
				if period == 0 && rate > 1 {
					within += time.Minute // until then it may be a backlog
				} else if period == 0 && rate > 0.5 {
					knownbug.Always(t, `no group came`) // an encoder that can't keep up sends the same
				}
				m, p := listed(t), cutBy(func(int) int { return 50 })
				p.declared.Period, p.captured = period, true
				p.stamp = func(at time.Duration) time.Duration { return time.Duration(float64(at) * rate) }
				p.sent = heldUp(m.clock()+within+20*time.Second, m.clock()+within+30*time.Second)
				m.airVideo("in1", "main", 0, p)
				s := m.view("video", media.DefaultBudget)
				m.run(within)
				s.groups, s.times, s.signals = nil, nil, nil
				m.run(20 * time.Second)
				s.wantUnbroken(t, 0)
				m.run(20 * time.Second)
				s.wantWithinBudget(t, p)
			})
		}
	}
}
