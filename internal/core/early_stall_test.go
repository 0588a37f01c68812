package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Its timestamps hide the stall, and its numbers have yet to show a period.
func TestABacklogStampedAsSentIsOldAfterAStallInTheFirstGroups(t *testing.T) {
	for _, after := range []time.Duration{500 * time.Millisecond, 1500 * time.Millisecond, 2500 * time.Millisecond, 3500 * time.Millisecond, 4500 * time.Millisecond} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			m, p := pair(t), cutBy(func(int) int { return 50 })
			p.sent = heldUp(m.clock()+after, m.clock()+after+9*time.Second)
			p.stamp = p.sent
			m.airVideo("in1", "main", 0, p)
			s := m.view("video", media.DefaultBudget)
			if m.run(25 * time.Second); len(s.groups) == 0 {
				t.Fatal("no group came")
			}
			s.wantNoOlderThan(t, p, media.DefaultBudget)
		})
	}
}
