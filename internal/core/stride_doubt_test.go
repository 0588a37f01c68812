package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// skipsAhead makes p start so many groups late, and leave those out after its first. Its timestamps are times of sending.
func skipsAhead(m *mesh, p programme, groups int) programme {
	first := int(m.clock()/p.period) + 1
	p.frames = func(n int) int {
		if n > first && n <= first+groups {
			return 0
		}
		return int(p.period / p.gap)
	}
	p.sent = func(at time.Duration) time.Duration {
		if int(at/p.period) <= first {
			at += time.Duration(groups) * p.period
		}
		return at
	}
	p.stamp = p.sent
	return p
}

func (s *screen) wantNoneOlder(t *testing.T, period, limit time.Duration) {
	t.Helper()
	for i, g := range s.groups {
		if age := s.times[i] - time.Duration(g.Seq-1000)*period; age > limit {
			t.Fatalf("group %d came %v old", g.Seq, age)
		}
	}
}

func TestASourceThatSkipsAheadOnceHasNoStride(t *testing.T) {
	for _, unstamped := range []bool{false, true} {
		t.Run(fmt.Sprint("unstamped ", unstamped), func(t *testing.T) {
			m, p := pair(t), programme{period: 2 * time.Second, gap: 100 * time.Millisecond, unstamped: unstamped}
			m.airVideo("in1", "main", 0, skipsAhead(m, p, 3))
			p.sent = stepAt(0, 8*time.Second)
			m.airVideo("in2", "backup", 100, p)
			s := m.view("video", media.DefaultBudget)
			m.run(25 * time.Second)
			if slices.ContainsFunc(s.groups, func(g *media.Group) bool { return g.Stride > 0 }) || len(s.groups) < 7 {
				t.Errorf("%d groups came, or one had a stride", len(s.groups))
			}
			s.wantNoneOlder(t, p.period, media.DefaultBudget)
		})
	}
}

func TestSingleFramesThatAreThinnedOutHideNoStandbysLateness(t *testing.T) {
	m, p := pair(t), programme{period: 100 * time.Millisecond, gap: 100 * time.Millisecond, unstamped: true}
	thinned := p
	thinned.frames = func(n int) int { return max(1-n%4, 0) }
	main := m.airVideo("in1", "main", 0, thinned)
	p.sent = stepAt(0, 8*time.Second)
	m.airVideo("in2", "backup", 100, p)
	s := m.view("video", media.DefaultBudget)
	m.run(6 * time.Second)
	main.leave(false)
	if m.run(15 * time.Second); len(s.groups) < 10 {
		t.Errorf("%d groups came", len(s.groups))
	}
	s.wantNoneOlder(t, p.period, media.DefaultBudget)
}

func TestASmallStrideWithoutTimestampsIsLearntOnceItHasRecurred(t *testing.T) {
	for _, name := range []string{"Unix seconds", "tenths"} {
		t.Run(name, func(t *testing.T) {
			m, p := pair(t), strides()[name]
			p.unstamped = true
			m.airVideo("in1", "main", 0, p)
			s := m.view("video", media.DefaultBudget)
			m.run(20 * time.Second)
			s.groups, s.times = nil, nil
			m.run(20 * time.Second)
			s.wantAll(t, p, 100*time.Millisecond)
		})
	}
}

func TestSingleFramesWhoseNumbersRiseByAFewFailOver(t *testing.T) {
	knownbug.Always(t, "renumbered")
	m := pair(t)
	p := programme{period: 100 * time.Millisecond, gap: 100 * time.Millisecond, number: func(n int) media.Seq { return media.Seq(1_000_000_000 + 5*n) }}
	main := m.airVideo("in1", "main", 0, p)
	m.airVideo("in2", "backup", 100, p)
	s := m.view("video", media.DefaultBudget)
	m.run(15 * time.Second)
	main.leave(false)
	m.run(15 * time.Second)
	s.wantAll(t, p, time.Second)
}
