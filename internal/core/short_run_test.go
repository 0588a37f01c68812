package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// The period and the timestamps show that half of each is missing, whatever the count of frames is worth.
func TestARunOfGroupsThatAreCutShortIsSkipped(t *testing.T) {
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{declared: byURL, captured: true, frames: func(n int) int {
		if n >= 20 && n < 26 {
			return 25
		}
		return 50
	}})
	s := m.view("video", media.DefaultBudget)
	m.run(40 * time.Second)
	s.wantOnlyWholeGroups(t)
}
