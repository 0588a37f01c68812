package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/media"
)

// The standby counts in milliseconds. Its last group is fetched after it has gone.
func TestAGroupOfASourceThatHasLeftKeepsItsTimescale(t *testing.T) {
	for _, leaves := range []bool{false, true} {
		t.Run(fmt.Sprint("leaves=", leaves), func(t *testing.T) {
			m := pair(t)
			main := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}})
			backup := m.encode("in2", "news", "backup", 100, map[string]*encoded{"video": {declared: true, timescale: 1000}})
			s := m.watch("edge", "news", "video")
			m.run(11930 * time.Millisecond)
			main.gone = true // it stalls before the group's last frame
			if m.run(40 * time.Millisecond); leaves {
				backup.leave(true)
			}
			m.run(time.Second)
			last := len(s.groups) - 1
			if g := s.groups[last]; g.Source != "backup" || s.scales[last] != 1000 {
				t.Errorf("group %d of %s is given with timescale %d", g.Seq, g.Source, s.scales[last])
			}
		})
	}
}

// An encoder counts from 0. It runs for 19 s, crashes, runs for 7 s and crashes.
func TestTheRunBeforeASourcesLastIsNotReplayed(t *testing.T) {
	m := pair(t)
	e := m.airVideo("in1", "main", 0, programme{declared: byLibrary, ahead: -1012})
	s := m.view("video", 16*time.Second)
	m.run(21 * time.Second)
	e.leave(false)
	e = m.airVideo("in1", "main", 0, programme{declared: byLibrary, ahead: -1022})
	m.run(8 * time.Second)
	e.leave(false)
	before := len(s.groups)
	if m.run(10 * time.Second); len(s.groups) > before || s.groups[before-1].Seq != 2 {
		t.Errorf("group %d was followed by %d more", s.groups[before-1].Seq, len(s.groups)-before)
	}
}

// A publisher whose ingress dies sends its open group again, to a relay that no edge has asked yet.
func TestALongGroupSurvivesItsSourcesMove(t *testing.T) {
	const period = 6 * time.Second
	m := newMesh(t, "edge", "in1", "in2")
	m.link("edge", "in1")
	m.run(22 * time.Second)
	p := programme{declared: media.Declaration{Period: period, Whole: true}, period: period}
	e := m.airVideo("in1", "main", 0, p)
	s := m.view("video", 10*time.Second)
	m.run(18 * time.Second) // 4 s into group 1006
	e.leave(false)
	e = m.airVideo("in2", "main", 0, p)
	m.run(1200 * time.Millisecond)
	e.Info("video", media.Info{Timescale: 1000})
	e.Begin(m.now, "video", 1006)
	e.Born("video", 1006, m.start.Add(6*period))
	for i := range 150 {
		if i == 130 {
			m.link("edge", "in2")
			m.run(760 * time.Millisecond)
		}
		e.Frame(m.now, "video", 1006, media.AppendFrame(nil, 40, nil))
	}
	e.End(m.now, "video", 1006)
	if m.run(7 * time.Second); s.skipped() > 0 || s.groups[len(s.groups)-1].Seq != 1007 {
		t.Errorf("%d groups were skipped on the way to %d", s.skipped(), s.groups[len(s.groups)-1].Seq)
	}
}

// Each case ends 30 s after its last event, when nothing tells the earlier time any more.
func TestGroupsSayHowMuchEarlierTheyMayHaveBegun(t *testing.T) {
	const skew = 450 * time.Millisecond
	last := func(m *mesh, s *screen) *media.Group {
		m.run(30 * time.Second)
		return s.groups[len(s.groups)-1]
	}
	for _, joins := range []string{"before", "after"} {
		t.Run("a viewer joins "+joins+" the earlier source has gone", func(t *testing.T) {
			m := pair(t)
			m.link("in1", "in2")
			main := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
			m.airVideo("in2", "backup", 100, programme{declared: byLibrary, sent: stepAt(0, skew)})
			s := m.watch("in1", "news", "video")
			m.run(10 * time.Second)
			if main.leave(false); joins == "after" {
				m.run(30 * time.Second)
				s = m.view("video", media.DefaultBudget)
			}
			if g := last(m, s); g.Slip < skew-20*time.Millisecond {
				t.Errorf("the slip is %v, and the doubt %v", g.Slip, g.Doubt)
			}
		})
	}
	for name, c := range map[string]struct {
		entry  lineup.Entry
		cost   uint32
		paired bool
		want   time.Duration
	}{
		"nothing says that there is a partner": {},
		"the line-up names a partner":          {entry: enteringAt("in1", "in2"), want: media.MaxSkew},
		"the source has a standby's cost":      {cost: 100, want: media.MaxSkew},
		"the source remembers a partner":       {paired: true, want: media.MaxSkew},
		"the line-up says that it is alone":    {entry: enteringAt("in1"), cost: 100, paired: true},
	} {
		wantDoubt := func(t *testing.T, g *media.Group) {
			t.Helper()
			if g.Doubt != c.want || g.Slip > 0 {
				t.Errorf("the slip is %v, and the doubt %v; want a doubt of %v", g.Slip, g.Doubt, c.want)
			}
		}
		air := func(m *mesh, sent func(time.Duration) time.Duration) *encoder {
			e := m.airVideo("in1", "main", c.cost, programme{declared: byLibrary, sent: sent})
			e.paired = c.paired
			return e
		}
		for when, sent := range map[string]func(time.Duration) time.Duration{"on time": unchanged, "late": stepAt(45*time.Second, time.Second)} {
			t.Run(name+"/"+when, func(t *testing.T) {
				m := pair(t)
				m.giveEntry(c.entry)
				air(m, sent)
				wantDoubt(t, last(m, m.view("video", media.DefaultBudget)))
			})
		}
		t.Run(name+"/back late", func(t *testing.T) {
			m := pair(t)
			m.giveEntry(c.entry)
			e := air(m, unchanged)
			s := m.view("video", media.DefaultBudget)
			m.run(31 * time.Second)
			e.leave(false)
			air(m, stepAt(0, time.Second))
			m.run(8 * time.Second)
			wantDoubt(t, s.groups[len(s.groups)-1])
		})
	}
	t.Run("a lone source that is late for good becomes the live edge", func(t *testing.T) {
		m := pair(t)
		m.airVideo("in1", "main", 0, programme{declared: byLibrary, sent: stepAt(30*time.Second, skew)})
		s := m.view("video", media.DefaultBudget)
		m.run(8 * time.Second)
		if g := last(m, s); g.Slip > 0 {
			t.Errorf("the slip is %v", g.Slip)
		}
	})
	t.Run("a pair in step leaves no doubt", func(t *testing.T) {
		m := pair(t)
		m.airVideo("in1", "main", 0, programme{declared: byLibrary})
		m.airVideo("in2", "backup", 100, programme{declared: byLibrary})
		if g := last(m, m.view("video", media.DefaultBudget)); g.Doubt > 0 {
			t.Errorf("the doubt is %v", g.Doubt)
		}
	})
}

// Its groups are within the budget by the time that it kept before, until it is called live again.
func TestALoneSourceThatReturnsLateLosesNoMoreGroups(t *testing.T) {
	for _, late := range []time.Duration{300 * time.Millisecond, 1550 * time.Millisecond, 1750 * time.Millisecond} {
		for _, dies := range []time.Duration{11 * time.Second, 11990 * time.Millisecond} {
			t.Run(fmt.Sprintf("by %v, after %v", late, dies), func(t *testing.T) {
				m := pair(t)
				e := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
				s := m.view("video", media.DefaultBudget)
				m.run(dies)
				e.leave(false)
				m.airVideo("in1", "main", 0, programme{declared: byLibrary, sent: stepAt(0, late)})
				m.run(8 * time.Second)
				s.groups, s.times, s.signals = nil, nil, nil
				m.run(40 * time.Second)
				s.wantUnbroken(t, 0)
				for i, g := range s.groups { // or else a viewer's session would drop it
					if age := s.times[i] - m.clock() + m.now.Sub(g.Born) + g.Doubt; age > media.DefaultBudget {
						t.Fatalf("group %d is %v old with its doubt", g.Seq, age)
					}
				}
			})
		}
	}
}

func TestALoneSourceThatFallsBehindWithinTheBudgetLosesNoGroups(t *testing.T) {
	for period, late := range map[time.Duration]time.Duration{2 * time.Second: 1750 * time.Millisecond, 3 * time.Second: 700 * time.Millisecond} {
		t.Run(fmt.Sprint(period), func(t *testing.T) {
			m := pair(t)
			m.airVideo("in1", "main", 0, programme{declared: media.Declaration{Period: period, Whole: true}, period: period, sent: stepAt(60*time.Second, late)})
			s := m.view("video", media.DefaultBudget)
			m.run(80 * time.Second)
			lost := s.skipped()
			for i, g := range s.groups { // a viewer's session drops those
				if s.times[i]-g.Born.Sub(m.start)+media.Margin(g.Doubt, media.DefaultBudget, period) > media.DefaultBudget {
					lost++
				}
			}
			if lost > 0 {
				t.Errorf("%d groups are over the budget with their doubt", lost)
			}
		})
	}
}
