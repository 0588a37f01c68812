package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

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
	for _, back := range []int{900, 50, -10, -900} {
		t.Run(fmt.Sprint(back), func(t *testing.T) {
			m, _, backup, viewer := onAir(t, lineup.Entry{})
			m.take("in1", "backup")
			m.run(10 * time.Second)
			backup.leave(false)
			m.run(time.Second)
			beside := m.watch("in1", "news", "video") // this edge has never heard the taken source
			m.run(3 * time.Second)
			backup = m.encode("in2", "news", "backup", 5, map[string]*encoded{"video": {declared: true, back: media.Seq(back)}})
			viewer.mustSee(12*time.Second, "main backup main skip backup")
			m.joinLate().mustSee(time.Minute, "backup")
			for _, s := range []*screen{viewer, beside} {
				if !strings.HasSuffix(s.sources(), "main skip backup") || strings.Count(fmt.Sprint(s.signals), "renumbered") > 1 || s.longestGap() > 3*time.Second {
					t.Errorf("a viewer has seen %q, with %v and a gap of %v", s.sources(), s.signals, s.longestGap())
				}
			}
			backup.leave(false)
			m.run(30 * time.Second)
			if !strings.HasSuffix(viewer.sources(), "main") {
				t.Errorf("after its death, the viewer has seen %q", viewer.sources())
			}
		})
	}
}

func TestATakenSourceThatResumesWhereItStoppedIsNotPlayed(t *testing.T) {
	for _, away := range []time.Duration{20 * time.Second, 100 * time.Second} {
		m, _, backup, viewer := onAir(t, lineup.Entry{})
		m.take("in1", "backup")
		m.run(10 * time.Second)
		backup.leave(false)
		m.run(away)
		m.encode("in2", "news", "backup", 5, map[string]*encoded{"video": {
			declared: true, back: media.Seq(away/(2*time.Second)) - 1,
			stamp: func(at time.Duration) int64 { return int64((at - away + 2*time.Second).Seconds() * 90000) },
		}})
		viewer.mustSee(time.Minute, "main backup main")
	}
}
