package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Neither source has timestamps. The standby trails by 0.4 s, falls 0.5 s further behind, and takes over. Frames come one by one, or in lots.
func TestSoundOfAStandbyThatFallsALittleBehindKeepsItsAge(t *testing.T) {
	const frame, skew, lag, budget = 20 * time.Millisecond, 400 * time.Millisecond, 500 * time.Millisecond, 800 * time.Millisecond
	const falls, fails = 30 * time.Second, 40 * time.Second
	for _, lot := range []time.Duration{frame, 50 * time.Millisecond} {
		t.Run(fmt.Sprint(lot), func(t *testing.T) {
			if lot > frame {
				failsIfGuessed(t, `came at the age of`)
			}
			sound := programme{unstamped: true, period: frame, gap: frame, begins: func(n int) time.Duration { return time.Duration(n) * frame }}
			early, late := sound, sound
			early.sent = func(at time.Duration) time.Duration { return stepAt(fails, time.Hour)(at.Truncate(lot) + lot) }
			late.sent = func(at time.Duration) time.Duration { return stepAt(falls, lag)(at.Truncate(lot)+lot) + skew }
			m := pair(t)
			m.airVideo("in1", "main", 0, programme{unstamped: true, sent: early.sent}).air("audio", early)
			m.airVideo("in2", "backup", 100, programme{unstamped: true, sent: late.sent}).air("audio", late)
			m.view("video", media.DefaultBudget)
			viewer := m.view("audio", budget)
			m.run(fails + 10*time.Second - m.clock())
			if len(viewer.groups) == 0 {
				t.Error("no sound came")
			}
			viewer.wantNoOlderThan(t, sound, budget)
		})
	}
}
