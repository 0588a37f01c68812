package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// The main source goes at half speed from within its second group, and the standby is 0.4 s late. Neither has timestamps.
// A group that comes a second after its last frame was due from the main source is 3 s after a fault at the end of the one before.
func TestASourceThatSlowsInItsFirstGroupsIsLeftInTime(t *testing.T) {
	const skew = 110 * time.Millisecond
	for _, gap := range []time.Duration{40 * time.Millisecond, 200 * time.Millisecond} {
		for at := 26100 * time.Millisecond; at < 30*time.Second; at += 200 * time.Millisecond {
			t.Run(fmt.Sprintf("frames %v apart/at %v", gap, at), func(t *testing.T) {
				m := pair(t)
				slowed := func(made time.Duration) time.Duration { return max(made, 2*made-at) + skew }
				m.airVideo("in1", "main", 0, programme{unstamped: true, gap: gap, sent: slowed})
				m.airVideo("in2", "backup", 100, programme{unstamped: true, gap: gap, sent: stepAt(25*time.Second, 400*time.Millisecond)})
				s := m.view("video", media.DefaultBudget)
				m.run(16 * time.Second)
				s.wantUnbroken(t, 0)
				for i, g := range s.groups {
					if late := s.times[i] + gap - skew - time.Duration(g.Seq-999)*2*time.Second; late > time.Second {
						t.Errorf("group %d came from %s %v after its last frame was due", g.Seq, g.Source, late)
					}
				}
			})
		}
	}
}
