package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// strides are programmes whose numbers rise by more than one.
func strides() map[string]programme {
	by := func(period time.Duration, step int, jitter ...int) programme {
		return programme{period: period, gap: period / 20, number: func(n int) media.Seq {
			return media.Seq(1_800_000_000 + n*step + append(jitter, 0)[n%(len(jitter)+1)])
		}}
	}
	unstamped := by(2*time.Second, 2000)
	unstamped.unstamped = true
	frames, pairs := by(100*time.Millisecond, 100, 1), by(time.Second/2, 500)
	frames.gap, pairs.gap = frames.period, pairs.period/2
	return map[string]programme{
		"single frames":              frames,
		"two frames":                 pairs,
		"Unix seconds":               by(2*time.Second, 2),
		"tenths":                     by(time.Second/2, 5),
		"milliseconds":               by(time.Second, 1000),
		"milliseconds, short groups": by(time.Second/2, 500),
		"milliseconds that wander":   by(2*time.Second, 2000, 3, -11, 7, 20),
		"a multiple of 256":          by(2*time.Second, 96000*256),
		"milliseconds on lite-04":    unstamped,
	}
}

// wantAll fails unless every group of p from the first delivered has come, each soon after its end.
func (s *screen) wantAll(t *testing.T, p programme, within time.Duration) {
	t.Helper()
	if len(s.groups) == 0 || len(s.signals) > 0 {
		t.Fatalf("%d groups came; signals: %v", len(s.groups), s.signals)
	}
	n := 0
	for p.number(n) < s.groups[0].Seq {
		n++
	}
	for i, g := range s.groups {
		if late := s.times[i] - time.Duration(n+i+1)*p.period; g.Seq != p.number(n+i) || i > 0 && late > within {
			t.Fatalf("group %d came %v after the end of %d, which was due", g.Seq, late, p.number(n+i))
		}
	}
	if gap := s.longestGap(); gap > p.period+within {
		t.Errorf("no group came for %v", gap)
	}
}

func TestNumbersMayRiseByMoreThanOne(t *testing.T) {
	for name, p := range strides() {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			m.airVideo("in1", "main", 0, p)
			s := m.view("video", media.DefaultBudget)
			m.run(40 * time.Second)
			s.wantAll(t, p, 100*time.Millisecond)
		})
	}
}

func TestAPairWhoseNumbersRiseByMoreThanOneFailsOverAndBack(t *testing.T) {
	faults := map[string]func(*mesh, *encoder){
		"crash":   func(_ *mesh, e *encoder) { e.leave(false) },
		"silence": func(_ *mesh, e *encoder) { e.gone = true },
		"link":    func(m *mesh, _ *encoder) { m.heldUp[[2]string{"in1", "edge"}] = m.now.Add(10 * time.Second) },
	}
	for name, p := range strides() {
		for fault, do := range faults {
			for _, phase := range []time.Duration{0, 330 * time.Millisecond, 1800 * time.Millisecond} {
				t.Run(fmt.Sprintf("%s/%s/%v", name, fault, phase), func(t *testing.T) {
					m, trailing := pair(t), p
					trailing.sent = stepAt(0, 200*time.Millisecond)
					main := m.airVideo("in1", "main", 0, p)
					m.airVideo("in2", "backup", 100, trailing)
					s := m.view("video", media.DefaultBudget)
					m.run(12*time.Second + phase)
					do(m, main)
					if m.run(10 * time.Second); main.gone {
						m.airVideo("in1", "main", 0, p)
					}
					m.run(40 * time.Second)
					s.wantAll(t, p, 800*time.Millisecond)
					if last := s.groups[len(s.groups)-1]; last.Source != "main" || !slices.ContainsFunc(s.groups, func(g *media.Group) bool { return g.Source == "backup" }) {
						t.Errorf("the last group is from %s, or none is from the standby", last.Source)
					}
				})
			}
		}
	}
}

func TestALateSourceWhoseNumbersRiseByMoreThanOneIsNotServed(t *testing.T) {
	for name, p := range strides() {
		t.Run(name, func(t *testing.T) {
			m, late := pair(t), p
			late.sent = stepAt(0, 6*time.Second)
			main := m.airVideo("in1", "main", 0, p)
			m.airVideo("in2", "backup", 100, late)
			s := m.view("video", media.DefaultBudget)
			m.run(20 * time.Second)
			main.leave(false)
			n := len(s.groups)
			if m.run(15 * time.Second); len(s.groups) > n+1 {
				t.Errorf("groups that are 6 s late came at %v; signals: %v", s.times[n:], s.signals)
			}
		})
	}
}

func TestASourceThatLeavesOutEveryOtherGroupHasNoStride(t *testing.T) {
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{frames: func(n int) int { return 50 * (n % 2) }})
	s := m.view("video", media.DefaultBudget)
	if m.run(40 * time.Second); s.info.Stride != 0 || len(s.groups) < 9 {
		t.Errorf("the stride is %d, and %d groups came", s.info.Stride, len(s.groups))
	}
}

func TestNumbersThatRiseFasterThanADeclaredPeriodContradictIt(t *testing.T) {
	m, p := pair(t), strides()["Unix seconds"]
	p.declared = byLibrary
	m.airVideo("in1", "main", 0, p)
	s := m.view("video", media.DefaultBudget)
	m.run(40 * time.Second)
	if s.wantAll(t, p, 100*time.Millisecond); s.info.Basis != media.Contradicted {
		t.Errorf("its timing is %v", s.info.Basis)
	}
}
