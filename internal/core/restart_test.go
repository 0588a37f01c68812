package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// restarting is a channel whose sources can be started again with other numbers.
type restarting struct {
	*mesh
	declared media.Declaration
	sources  []*encoder
	ahead    int
}

func (r *restarting) connect(i int) {
	r.sources[i] = r.airVideo([]string{"in1", "in2"}[i], []string{"main", "backup"}[i], uint32(100*i), programme{declared: r.declared, ahead: r.ahead})
}

// restart has the sources leave, and come back one after the other, so many groups further back.
func (r *restarting) restart(back int, says bool) {
	for _, e := range r.sources {
		e.recounts = says
		e.leave(false)
	}
	r.run(3 * time.Second)
	r.ahead -= back
	for i := range r.sources {
		r.connect(i)
		r.run(700 * time.Millisecond)
	}
}

func forEachRestart(t *testing.T, f func(t *testing.T, r *restarting, s *screen, back int)) {
	t.Helper()
	for name, declared := range declarations {
		for _, back := range []int{1, 3, 8, 15, 29, 40} {
			for sources := 1; sources <= 2; sources++ {
				t.Run(fmt.Sprintf("%s/%d groups back/%d sources", name, back, sources), func(t *testing.T) {
					r := &restarting{mesh: pair(t), declared: declared, sources: make([]*encoder, sources)}
					for i := range sources {
						r.connect(i)
					}
					s := r.view("video", media.DefaultBudget)
					r.run(30 * time.Second)
					f(t, r, s, back)
				})
			}
		}
	}
}

// wantResumed fails unless groups have kept coming since a time after the first n, and have only risen between signals.
func (s *screen) wantResumed(t *testing.T, n int, by time.Duration) {
	t.Helper()
	if len(s.groups) == n || s.times[n] > by || len(s.groups)-n < int((s.m.clock()-by)/(2*time.Second)) {
		t.Fatalf("groups came at %v, and should have from %v on; signals: %v", s.times[n:], by, s.signals)
	}
	renumbered := slices.ContainsFunc(s.signals, func(signal string) bool { return strings.Contains(signal, "renumbered") })
	if s.groups[n].Seq <= s.groups[n-1].Seq && !renumbered {
		t.Errorf("group %d followed %d with no signal", s.groups[n].Seq, s.groups[n-1].Seq)
	}
}

func TestASourceThatComesBackWithLowerNumbersIsServedOnceItIsLateForGood(t *testing.T) {
	forEachRestart(t, func(t *testing.T, r *restarting, s *screen, back int) {
		n, at := len(s.groups), r.clock()
		r.restart(back, false)
		r.run(60 * time.Second)
		s.wantResumed(t, n, at+29*time.Second)
		if back > 1 && back < 30 && s.times[n] < at+20*time.Second {
			t.Errorf("a source that may only be late was served after %v", s.times[n]-at)
		}
	})
}

func TestASourceThatSaidItsTimesWentBackIsServedAtOnce(t *testing.T) {
	forEachRestart(t, func(t *testing.T, r *restarting, s *screen, back int) {
		for range 3 {
			n, at := len(s.groups), r.clock()
			r.restart(back, true)
			r.run(13 * time.Second)
			s.wantResumed(t, n, at+9*time.Second)
		}
	})
}

// Its word is for one connection, and does not make a later one's lateness pass.
func TestASourceIsLateAgainAfterItHasCountedAfresh(t *testing.T) {
	forEachRestart(t, func(t *testing.T, r *restarting, s *screen, back int) {
		r.restart(back, true)
		r.run(30 * time.Second)
		n := len(s.groups)
		r.restart(3, false)
		if r.run(15 * time.Second); len(s.groups) > n+1 {
			t.Errorf("groups that are 6 s late came at %v", s.times[n:])
		}
	})
}

func TestAStandbyWhoseTimesGoBackDisturbsNobody(t *testing.T) {
	forEachRestart(t, func(t *testing.T, r *restarting, s *screen, back int) {
		standby := r.airVideo("in2", "third", 200, programme{declared: r.declared})
		r.run(10 * time.Second)
		standby.recounts = true
		standby.leave(false)
		r.run(3 * time.Second)
		r.airVideo("in2", "third", 200, programme{declared: r.declared, ahead: -back})
		r.run(40 * time.Second)
		s.wantUnbroken(t, 0)
	})
}

// Nor does it hold at the relay that heard it, once the source has carried on at another.
func TestASourceThatHasCarriedOnElsewhereIsLateAtTheRelayThatHeardItsWord(t *testing.T) {
	for name, declared := range declarations {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			main := m.airVideo("in1", "main", 0, programme{declared: declared})
			s := m.view("video", media.DefaultBudget)
			m.run(11 * time.Second)
			main.recounts = true
			main.leave(false)
			m.run(time.Second / 2)
			main = m.airVideo("in2", "main", 0, programme{declared: declared})
			m.run(3 * time.Second)
			main.leave(false)
			m.run(4 * time.Second)
			n := len(s.groups)
			m.airVideo("in1", "main", 0, programme{declared: declared, ahead: -3})
			if m.run(12 * time.Second); len(s.groups) > n {
				t.Errorf("groups that are 6 s late came at %v; signals: %v", s.times[n:], s.signals)
			}
		})
	}
}
