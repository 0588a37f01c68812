package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// The source stalls at 24 s. An ingress that has never heard it gets a frame or a few at 28 s, and the backlog at 34 s.
func TestABacklogOfSoundIsOldThoughItsPaceWasNeverSeen(t *testing.T) {
	for _, period := range []time.Duration{20 * time.Millisecond, 40 * time.Millisecond, 60 * time.Millisecond} {
		for _, first := range []int{0, 1, 3} {
			for _, hiccup := range []time.Duration{0, 80 * time.Millisecond} {
				t.Run(fmt.Sprintf("%v/%d first/hiccup of %v", period, first, hiccup), func(t *testing.T) {
					m := pair(t)
					m.run(23990*time.Millisecond - m.clock())
					m.encode("in1", "news", "main", 0, nil).air("audio", programme{unstamped: true, period: period, frames: oneFrame, sent: func(made time.Duration) time.Duration {
						switch {
						case made < 24*time.Second+time.Duration(first)*period:
							return 28 * time.Second
						case made < 28*time.Second:
							return 34 * time.Second
						}
						return max(made, 34*time.Second+hiccup)
					}})
					s := m.view("audio", media.DefaultBudget)
					m.run(33*time.Second - m.clock())
					s.groups, s.times = nil, nil // nothing shows the age of those first frames
					if m.run(7 * time.Second); len(s.groups) < int(6*time.Second/period) || s.skipped() > 0 {
						t.Errorf("%d groups came, with skips or too few", len(s.groups))
					}
					s.wantFresh(t, media.DefaultBudget, func(n int) time.Duration { return time.Duration(n) * period })
				})
			}
		}
	}
}
