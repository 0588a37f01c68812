package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// outlive has the earlier source die at 32 s, and the standby come late from 70 s on. The viewer joins before that death, or after.
func outlive(t *testing.T, sawBoth bool, budget, skew, late time.Duration) (s *screen, p programme) {
	m, p := pair(t), cutBy(func(int) int { return 50 })
	p.declared = byLibrary
	main := m.airVideo("in1", "main", 0, p)
	p.sent = func(at time.Duration) time.Duration { return stepAt(70*time.Second, late)(at) + skew }
	if m.airVideo("in2", "backup", 100, p); sawBoth {
		s = m.view("video", budget)
	}
	m.run(10 * time.Second)
	main.leave(false)
	if m.run(5 * time.Second); !sawBoth {
		s = m.view("video", budget)
	}
	m.run(88*time.Second - m.clock())
	return s, p
}

// The standby's groups are 3.7 s old by its own time.
func TestASurvivorsLateGroupsAreServedIfTheyAreWithinTheBudget(t *testing.T) {
	for _, skew := range []time.Duration{0, 200 * time.Millisecond, 450 * time.Millisecond} {
		for _, sawBoth := range []bool{true, false} {
			t.Run(fmt.Sprintf("skew %v/saw both=%v", skew, sawBoth), func(t *testing.T) {
				fresh := skew < 300*time.Millisecond
				if fresh && !sawBoth {
					knownbug.Always(t, `groups came and \d+ were skipped`)
				}
				s, p := outlive(t, sawBoth, media.DefaultBudget, skew, 1700*time.Millisecond)
				if fresh {
					s.wantUnbroken(t, 0)
				}
				s.wantWithinBudget(t, p)
			})
		}
	}
}

// The standby trails by 0.45 s, and from 70 s on by 0.3 s more. The budget has room for the first, and not for both.
func TestAShortBudgetHoldsLongAfterTheEarlierSourceHasGone(t *testing.T) {
	const budget = 2600 * time.Millisecond
	for _, sawBoth := range []bool{true, false} {
		t.Run(fmt.Sprint("saw both=", sawBoth), func(t *testing.T) {
			s, p := outlive(t, sawBoth, budget, 450*time.Millisecond, 300*time.Millisecond)
			if s.wantNoOlderThan(t, p, budget); len(s.groups) < 15 {
				t.Errorf("only %d groups came", len(s.groups))
			}
		})
	}
}

// A library drops what its application is slow to read by these dates.
func TestASlowSourceKeepsItsLeadOverTheStandby(t *testing.T) {
	for name, p := range map[string]programme{"library": {declared: byLibrary}, "URL": {declared: byURL}, "media time": {captured: true}} {
		for _, slower := range []time.Duration{10, 19, 40} {
			t.Run(fmt.Sprintf("%s/by one part in %d", name, slower), func(t *testing.T) {
				m, p := pair(t), p
				p.sent = func(at time.Duration) time.Duration { return at + max(at-30*time.Second, 0)/slower }
				m.airVideo("in1", "main", 0, p)
				p.sent = stepAt(0, 300*time.Millisecond)
				m.airVideo("in2", "backup", 100, p)
				s := m.view("video", media.DefaultBudget)
				m.run(100 * time.Second)
				s.wantUnbroken(t, 0)
				for _, g := range s.groups {
					if young := g.Born.Sub(m.start) - g.Slip - time.Duration(g.Seq-1000)*2*time.Second; young > 0 {
						t.Fatalf("group %d of %s is dated %v too young", g.Seq, g.Source, young)
					}
				}
			})
		}
	}
}

// The edge has seen the standby only ahead of the main source, which says nothing of how the two began.
func TestASourceThatFellBehindUnwatchedMayHaveBeenTheEarlier(t *testing.T) {
	m, p := pair(t), withMediaTime()
	p.declared, p.sent = byLibrary, stepAt(24*time.Second, 3*time.Second)
	m.airVideo("in1", "main", 0, p)
	p.sent = func(at time.Duration) time.Duration {
		return stepAt(36*time.Second, 1700*time.Millisecond)(at) + 450*time.Millisecond
	}
	m.airVideo("in2", "backup", 100, p)
	m.run(30*time.Second - m.clock())
	s := m.view("video", media.DefaultBudget)
	if m.run(13 * time.Second); len(s.groups) == 0 {
		t.Fatal("no group came")
	}
	s.wantNoOlderThan(t, p, media.DefaultBudget)
}

// Another edge watched both sources, until the viewer's came: soon after the earlier one had died, or long after.
func TestAnEdgeThatHeardOnlyTheSurvivorIsToldItsLag(t *testing.T) {
	const ms = time.Millisecond
	for _, comes := range []time.Duration{37 * time.Second, 64 * time.Second} {
		for _, c := range []struct{ budget, skew, late time.Duration }{
			{4000 * ms, 0, 1700 * ms}, {4000 * ms, 150 * ms, 1700 * ms}, {4000 * ms, 450 * ms, 1700 * ms}, {2600 * ms, 450 * ms, 300 * ms},
		} {
			t.Run(fmt.Sprint(comes, c), func(t *testing.T) {
				m, p := pair(t), cutBy(func(int) int { return 50 })
				p.declared = byLibrary
				main := m.airVideo("in1", "main", 0, p)
				p.sent = func(at time.Duration) time.Duration { return stepAt(70*time.Second, c.late)(at) + c.skew }
				m.airVideo("in2", "backup", 100, p)
				other := m.watch("in1", "news", "video")
				m.run(10 * time.Second)
				main.leave(false)
				m.run(comes - 2*time.Second - m.clock())
				other.watch.Close(m.now)
				m.run(2 * time.Second)
				s := m.view("video", c.budget)
				if m.run(88*time.Second - m.clock()); 2*time.Second+c.skew+c.late < c.budget && (s.skipped() > 0 || s.longestGap() > c.budget) {
					t.Errorf("groups came at %v", s.times)
				}
				if s.wantNoOlderThan(t, p, c.budget); len(s.groups) < int((68*time.Second-comes)/(2*time.Second)) {
					t.Errorf("only %d groups came", len(s.groups))
				}
			})
		}
	}
}

// The edge holds a source's first groups until its partner has ended them too. A library counts their doubt against its budget.
func TestAShortBudgetHasRoomForTheFirstGroupsOfASkewedPair(t *testing.T) {
	const budget, way = 3 * time.Second, 150 * time.Millisecond
	for name, p := range sentBy(unchanged) {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			m.airVideo("in1", "main", 0, p)
			m.airVideo("in2", "backup", 100, sentBy(stepAt(0, 400*time.Millisecond))[name])
			s := m.view("video", media.DefaultBudget)
			m.run(11 * time.Second)
			s.wantUnbroken(t, 0)
			for i, g := range s.groups {
				if age := s.times[i] - g.Born.Sub(m.start); age+media.Margin(g.Doubt, budget, 2*time.Second)+way > budget {
					t.Errorf("group %d came at the age of %v, with %v of doubt", g.Seq, age, g.Doubt)
				}
			}
		})
	}
}

// Nobody has watched the pair, and its earlier source has gone. The survivor's last group may be half a second older than it seems.
func TestAJoinerWithAShortBudgetAllowsForTheWholeSkew(t *testing.T) {
	for _, budget := range []time.Duration{2400 * time.Millisecond, 2600 * time.Millisecond, 2800 * time.Millisecond} {
		for into := 460 * time.Millisecond; into < time.Second; into += 100 * time.Millisecond {
			m, p := pair(t), cutBy(func(int) int { return 50 })
			p.declared = byLibrary
			early := m.airVideo("in1", "backup", 100, p)
			p.sent = stepAt(0, 450*time.Millisecond)
			m.airVideo("in2", "main", 0, p)
			m.run(8 * time.Second)
			early.leave(false)
			m.run(4*time.Second + into)
			s := m.view("video", budget)
			m.run(8 * time.Second)
			if s.wantNoOlderThan(t, p, budget); budget > 2500*time.Millisecond && len(s.groups) < 3 {
				t.Errorf("with a budget of %v only %d groups came", budget, len(s.groups))
			}
		}
	}
}

// The earlier source has sent only one group, so its ingress can't yet say that each frame covers a second.
func TestAJoinerAllowsForTheSkewOfSourcesWithLongFramesThatHaveJustBegun(t *testing.T) {
	for name, declared := range map[string]media.Declaration{"media time": {}, "period": {Period: 2 * time.Second}, "library": byLibrary} {
		for joins := 3 * time.Second; joins < 7*time.Second; joins += 200 * time.Millisecond {
			m := pair(t)
			p := programme{declared: declared, captured: true, awaited: true, gap: time.Second, sent: stepAt(0, 1450*time.Millisecond)}
			m.airVideo("in1", "main", 0, p)
			p.sent, p.frames = stepAt(0, time.Second), func(n int) int { return 2 * min(n-12, 1) }
			m.airVideo("in2", "backup", 100, p)
			m.run(joins)
			s := m.view("video", media.DefaultBudget)
			m.run(6 * time.Second)
			for _, g := range s.groups {
				if young := g.Born.Sub(m.start) - g.Doubt - time.Duration(g.Seq-1000)*2*time.Second; young > 50*time.Millisecond {
					t.Errorf("%s, after %v: group %d is dated %v too young", name, joins, g.Seq, young)
				}
			}
		}
	}
}
