package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// The source has no timestamps, and sends each group when it is over. It stalls for 7 s, and then sends what it has held back.
func TestABacklogOfWholeGroupsWithoutTimestampsKeepsItsAge(t *testing.T) {
	for _, period := range []time.Duration{2 * time.Second, 3 * time.Second} {
		for _, takes := range []time.Duration{0, 100 * time.Millisecond} {
			for stalls := 44 * time.Second; stalls < 44*time.Second+period; stalls += 500 * time.Millisecond {
				t.Run(fmt.Sprint(period, " ", takes, " ", stalls), func(t *testing.T) {
					p := inSegments(period, period, takes)
					punctual, ends := p.sent, stalls+7*time.Second
					p.sent = func(at time.Duration) time.Duration {
						if punctual(at) > stalls {
							return max(punctual(at), ends)
						}
						return punctual(at)
					}
					m := pair(t)
					m.airVideo("in1", "main", 0, p)
					viewer := m.view("video", media.DefaultBudget)
					m.run(ends + period - m.clock())
					before := len(viewer.groups)
					m.run(4 * period)
					viewer.wantNoOlderThan(t, p, media.DefaultBudget)
					if got := len(viewer.groups) - before; got < 4 {
						t.Errorf("%d of 4 groups came once it had caught up", got)
					}
				})
			}
		}
	}
}
