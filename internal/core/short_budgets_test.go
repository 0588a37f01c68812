package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// viewWithin watches video for two viewers, and tells the core of the shortest budget that it is to serve.
func (m *mesh) viewWithin(least time.Duration) *screen {
	s := m.view("video", media.DefaultBudget)
	s.watch.Set(2, least, media.DefaultBudget)
	return s
}

// wantWithin fails unless every group from some time on came within a budget, and none was skipped.
func (s *screen) wantWithin(t *testing.T, from, budget time.Duration) {
	t.Helper()
	s.wantUnbroken(t, 0)
	for i, g := range s.groups {
		if age := s.m.start.Add(s.times[i]).Sub(g.Born); s.times[i] > from && age > budget {
			t.Errorf("the group that came from %s at %v was %v old", g.Source, s.times[i], age)
		}
	}
}

func TestAShortBudgetIsServedAsSoonAsMainIsBack(t *testing.T) {
	wantServedAsMainReturns(t, 2500*time.Millisecond, 2500*time.Millisecond)
}

// Beside a viewer with the default budget, the track moves only at a group's end, and not at once to a source that keeps failing.
func TestAShortBudgetAmongLongerOnesIsServedAsSoonAsMainIsBack(t *testing.T) {
	knownbug.Always(t, `the group that came from backup at \S+ was 2\.6\d*s old`)
	wantServedAsMainReturns(t, 2500*time.Millisecond, media.DefaultBudget)
}

func wantServedAsMainReturns(t *testing.T, budget, told time.Duration) {
	t.Helper()
	m := pair(t)
	main := m.airVideo("in1", "main", 0, paced(byLibrary, fullRate, 0))
	m.airVideo("in2", "backup", 100, paced(byLibrary, fullRate, 600*time.Millisecond))
	viewer := m.viewWithin(told)
	if budget < told {
		viewer.watch.SetShortBudgets([]time.Duration{budget})
	}
	m.run(15 * time.Second)
	for range 3 { // each failure doubles the ordinary hold
		main.leave(false)
		m.run(8 * time.Second)
		main = m.airVideo("in1", "main", 0, paced(byLibrary, fullRate, 0))
		back := m.clock()
		m.run(10 * time.Second)
		viewer.wantWithin(t, back+2500*time.Millisecond, budget)
	}
}

func TestMainIsLeftOnlyWhileItTrailsTooFarForAViewer(t *testing.T) {
	const budget = 2400 * time.Millisecond
	m := pair(t)
	m.airVideo("in1", "main", 0, paced(byLibrary, fullRate, 450*time.Millisecond))
	m.airVideo("in2", "backup", 100, paced(byLibrary, fullRate, 0))
	viewer := m.viewWithin(3 * time.Second)
	wantSource := func(want string) {
		t.Helper()
		if got := viewer.groups[len(viewer.groups)-1].Source; got != want {
			t.Errorf("at %v groups come from %s, want %s", m.clock(), got, want)
		}
	}
	m.run(20 * time.Second)
	wantSource("main")
	viewer.watch.Set(2, budget, media.DefaultBudget)
	joined := m.clock()
	m.run(60 * time.Second)
	viewer.wantWithin(t, joined+time.Second, budget)
	viewer.watch.Set(1, media.DefaultBudget, media.DefaultBudget)
	m.run(20 * time.Second)
	wantSource("main")
}

func TestAStandbyThatIsTooLateForAViewerIsNoStandby(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		period, lag, budget time.Duration
		want                bool
	}{
		{3000 * ms, 1200 * ms, 4000 * ms, true},
		{2000 * ms, 500 * ms, 2500 * ms, true},
		{1000 * ms, 1200 * ms, 2000 * ms, true},
		{3000 * ms, 300 * ms, 4000 * ms, false},
		{2000 * ms, 500 * ms, 4000 * ms, false},
		{2000 * ms, 500 * ms, 1000 * ms, false}, // no source could serve it
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			m := pair(t)
			for i, name := range []string{"main", "backup"} {
				p := paced(media.Declaration{Period: c.period, Whole: true}, fullRate, time.Duration(i)*c.lag)
				p.period = c.period
				m.airVideo(fmt.Sprint("in", i+1), name, uint32(100*i), p)
			}
			m.viewWithin(c.budget)
			m.run(15 * time.Second)
			for range 20 {
				m.run(300 * ms)
				if got := m.at("edge").Tracks()[0]; got.NoStandby != c.want || (got.LateStandby == "backup") != c.want {
					t.Fatalf("at %v: %+v", m.clock(), got)
				}
			}
		})
	}
}

// A viewer that asks for 1 ms, which no source can meet, hides nobody.
func shortAmongLonger(budget time.Duration) []time.Duration {
	return []time.Duration{time.Millisecond, budget}
}

func TestAShortBudgetAmongLongerOnesIsServedByTheEarlierSource(t *testing.T) {
	const budget = 2400 * time.Millisecond
	m := pair(t)
	m.airVideo("in1", "main", 0, paced(byLibrary, fullRate, 450*time.Millisecond))
	m.airVideo("in2", "backup", 100, paced(byLibrary, fullRate, 0))
	viewer := m.viewWithin(media.DefaultBudget)
	m.run(20 * time.Second)
	joined, before := m.clock(), len(m.at("edge").switches)
	viewer.groups, viewer.times = nil, nil
	for range 5 { // it comes and goes
		viewer.watch.SetShortBudgets(shortAmongLonger(budget))
		m.run(20 * time.Second)
		viewer.watch.SetShortBudgets(nil)
		m.run(20 * time.Second)
	}
	viewer.wantWithin(t, joined+2*time.Second, budget)
	if switches := m.at("edge").switches[before:]; len(switches) != 1 || viewer.longestGap() > 2100*time.Millisecond {
		t.Errorf("the longest gap was %v, and the switches were %+v", viewer.longestGap(), switches)
	}
	if m.run(11 * time.Minute); viewer.groups[len(viewer.groups)-1].Source != "main" {
		t.Error("the track stayed on the dearer source")
	}
}

func TestAShortBudgetAmongLongerOnesIsServedTwoGroupsAfterMainIsBack(t *testing.T) {
	const budget = 2500 * time.Millisecond
	m := pair(t)
	main := m.airVideo("in1", "main", 0, paced(byLibrary, fullRate, 0))
	m.airVideo("in2", "backup", 100, paced(byLibrary, fullRate, 600*time.Millisecond))
	viewer := m.viewWithin(media.DefaultBudget)
	viewer.watch.SetShortBudgets(shortAmongLonger(budget))
	m.run(15 * time.Second)
	main.leave(false)
	m.run(8 * time.Second)
	m.airVideo("in1", "main", 0, paced(byLibrary, fullRate, 0))
	back := m.clock()
	m.run(30 * time.Second)
	viewer.wantWithin(t, back+4*time.Second, budget)
}

func TestAShortBudgetAmongLongerOnesFollowsAFlappingSourceOnlyOnce(t *testing.T) {
	m := pair(t)
	m.airVideo("in2", "backup", 100, paced(byLibrary, fullRate, 600*time.Millisecond))
	viewer := m.viewWithin(media.DefaultBudget)
	viewer.watch.SetShortBudgets(shortAmongLonger(2500 * time.Millisecond))
	for range 6 {
		main := m.airVideo("in1", "main", 0, paced(byLibrary, fullRate, 0))
		m.run(11 * time.Second)
		main.leave(false)
		m.run(4 * time.Second)
	}
	if viewer.wantUnbroken(t, 0); len(m.at("edge").switches) > 4 {
		t.Errorf("there were %d switches", len(m.at("edge").switches))
	}
}

// The main source stalls briefly at the ends of two groups, and the standby then hangs at the end of one.
func TestBriefStallsAreNotWaitedOutAtTheCostOfAShortBudget(t *testing.T) {
	const budget, ms = 2600 * time.Millisecond, time.Millisecond
	m, p := pair(t), withMediaTime()
	p.declared = byLibrary
	p.sent = func(at time.Duration) time.Duration {
		return heldUp(61750*ms, 62650*ms)(heldUp(31750*ms, 32650*ms)(at))
	}
	m.airVideo("in1", "main", 0, p)
	p.sent = heldUp(81750*ms, time.Hour)
	m.airVideo("in2", "backup", 100, p)
	s := m.view("video", media.DefaultBudget)
	m.run(70*time.Second - m.clock())
	s.watch.SetShortBudgets(shortAmongLonger(budget))
	s.groups, s.times = nil, nil
	m.run(20 * time.Second)
	s.wantUnbroken(t, 0)
	s.wantNoOlderThan(t, p, budget)
}
