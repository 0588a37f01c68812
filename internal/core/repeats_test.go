package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// receiver returns what hitless publish makes of the mesh's one feed, if it adds some periods to the feed's times.
func receiver(id uint32, shift int, skew time.Duration) programme {
	run := fmp4.Run{ID: id, Period: 2 * time.Second, Shift: time.Duration(shift) * 2 * time.Second}
	return programme{
		declared: byLibrary, ahead: shift, sent: stepAt(0, skew), stamp: stepAt(0, run.Shift),
		payload: func(int) []byte { return fmp4.WithRun(nil, run) },
	}
}

// picturesLost fails if any came twice, and returns how many groups' worth are missing.
func (s *screen) picturesLost(t *testing.T) (lost int) {
	t.Helper()
	var last time.Duration
	for i, g := range s.groups {
		stamp, payload, _ := g.Frames[0].Split()
		at := media.TimeOf(stamp, s.scales[i]) - fmp4.RunOf(payload).Shift
		if i > 0 && at <= last {
			t.Fatalf("group %d from %s has the pictures of %v, after those of %v", g.Seq, g.Source, at, last)
		} else if i > 0 {
			lost += int((at-last)/(2*time.Second)) - 1
		}
		last = at
	}
	return lost
}

func TestNoPictureComesTwiceFromAStandbyWithHigherNumbers(t *testing.T) {
	for _, ahead := range []int{1, 3} {
		for _, skew := range []time.Duration{-400 * time.Millisecond, 0, 400 * time.Millisecond} {
			for _, joins := range []time.Duration{0, 9 * time.Second} {
				for _, dies := range []time.Duration{20100 * time.Millisecond, 21 * time.Second, 21900 * time.Millisecond} {
					t.Run(fmt.Sprintf("%d ahead/skew %v/joins at %v/main dies at %v", ahead, skew, joins, dies), func(t *testing.T) {
						m := pair(t)
						main := m.airVideo("in1", "main", 0, receiver(1, 0, 0))
						s := m.view("video", media.DefaultBudget)
						m.run(joins)
						m.airVideo("in2", "backup", 100, receiver(2, ahead, skew))
						m.run(dies - joins)
						main.leave(false)
						m.run(10 * time.Second)
						if lost := s.picturesLost(t); lost > 0 || len(s.signals) > 0 || s.longestGap() > 2700*time.Millisecond {
							t.Errorf("%d groups' pictures were lost, and the longest gap was %v; signals: %v", lost, s.longestGap(), s.signals)
						}
					})
				}
			}
		}
	}
}

// The feed's times stepped back by 20 s just as the main source died, so the standby's pictures are new.
func TestAStepBackInTheFeedIsNoRepeat(t *testing.T) {
	m := pair(t)
	main := m.airVideo("in1", "main", 0, receiver(1, 0, 0))
	standby := receiver(2, 0, 0)
	standby.payload = func(n int) []byte {
		return fmp4.WithRun(nil, fmp4.Run{ID: 2, Period: 2 * time.Second, Shift: time.Duration(min(n/20, 1)) * 20 * time.Second})
	}
	m.airVideo("in2", "backup", 100, standby)
	s := m.view("video", media.DefaultBudget)
	m.run(40500*time.Millisecond - m.clock())
	main.leave(false)
	m.run(10 * time.Second)
	s.wantUnbroken(t, 0)
}

// Its numbers make it look a group late. The group that it gives the last number delivered is lost.
func TestAStandbyWithLowerNumbersIsNotTakenForLate(t *testing.T) {
	for _, skew := range []time.Duration{-400 * time.Millisecond, 0, 400 * time.Millisecond} {
		t.Run(skew.String(), func(t *testing.T) {
			m := pair(t)
			main := m.airVideo("in1", "main", 0, receiver(1, 1, 0))
			m.airVideo("in2", "backup", 100, receiver(2, 0, skew))
			s := m.view("video", media.DefaultBudget)
			m.run(21 * time.Second)
			main.leave(false)
			m.run(20 * time.Second)
			if lost := s.picturesLost(t); lost > 1 || len(s.signals) > 0 || s.longestGap() > 4500*time.Millisecond {
				t.Errorf("%d groups' pictures were lost, and the longest gap was %v; signals: %v", lost, s.longestGap(), s.signals)
			}
		})
	}
}

func TestAReceiverWithHigherNumbersDoesNotDisturbTheMainSource(t *testing.T) {
	for _, ahead := range []int{1, 2, 3, 10} {
		for _, skew := range []time.Duration{-400 * time.Millisecond, 0, 400 * time.Millisecond} {
			t.Run(fmt.Sprintf("%d ahead/skew %v", ahead, skew), func(t *testing.T) {
				m := pair(t)
				m.airVideo("in1", "main", 0, receiver(1, 0, 0))
				s := m.view("video", media.DefaultBudget)
				m.run(9 * time.Second)
				backup := m.airVideo("in2", "backup", 100, receiver(2, ahead, skew))
				m.run(10 * time.Second)
				backup.leave(false)
				m.run(30 * time.Second)
				if s.wantUnbroken(t, 0); s.picturesLost(t) > 0 || s.longestGap() > 2100*time.Millisecond {
					t.Errorf("the longest gap was %v", s.longestGap())
				}
			})
		}
	}
}
