package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/media"
)

// Two receivers that return together can number a picture differently, until they have heard of each other.
func TestATakenSourceThatReturnsWithOtherNumbersIsServedFirst(t *testing.T) {
	for _, ahead := range []int{-1, 0, 1} {
		for _, skew := range []time.Duration{0, 80 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprintf("%d ahead/skew %v", ahead, skew), func(t *testing.T) {
				m := pair(t)
				main, backup := m.airVideo("in1", "main", 0, receiver(1, 0, 0)), m.airVideo("in2", "backup", 100, receiver(2, 0, 0))
				m.take("in1", "backup")
				m.run(5 * time.Second)
				s := m.view("video", media.DefaultBudget)
				m.run(10 * time.Second)
				main.leave(false)
				backup.leave(false)
				m.run(11 * time.Second)
				m.airVideo("in1", "main", 0, receiver(3, 0, 0))
				m.airVideo("in2", "backup", 100, receiver(4, ahead, skew))
				s.mustSee(12*time.Second, "backup skip backup")
			})
		}
	}
}

func TestATakeOfAReceiverWithHigherNumbersLosesNoPicture(t *testing.T) {
	for _, skew := range []time.Duration{0, 400 * time.Millisecond} {
		m := pair(t)
		m.airVideo("in1", "main", 0, receiver(1, 0, 0))
		s := m.view("video", media.DefaultBudget)
		m.run(9 * time.Second)
		m.airVideo("in2", "backup", 100, receiver(2, 1, skew))
		m.run(9 * time.Second)
		m.take("in1", "backup")
		if s.mustSee(5*time.Second, "main skip backup"); s.picturesLost(t) > 0 {
			t.Errorf("pictures were lost with a skew of %v", skew)
		}
	}
}

func TestATakenSourceThatReturnsWithAnotherCountIsPlayed(t *testing.T) {
	knownbug.Always(t, `has seen "main backup main"`)
	m, _, backup, viewer := onAir(t, lineup.Entry{})
	m.take("in1", "backup")
	m.run(10 * time.Second)
	backup.leave(false)
	m.run(4 * time.Second)
	m.encode("in2", "news", "backup", 5, map[string]*encoded{"video": {declared: true, back: 900}})
	if m.run(time.Minute); !strings.HasSuffix(viewer.sources(), "backup") {
		t.Errorf("the viewer has seen %q", viewer.sources())
	}
}
