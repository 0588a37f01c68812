package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

func (m *mesh) startSource(relay, name string, cost uint32) *encoder {
	return m.encode(relay, "news", name, cost, map[string]*encoded{"video": {declared: true}})
}

func wantCondition(t *testing.T, want contract.Condition, screens ...*screen) {
	t.Helper()
	for i, s := range screens {
		if s.now != want {
			t.Fatalf("at %v, viewer %d has had %v", s.m.clock(), i, s.signals)
		}
	}
}

func TestAFinishEndsTheChannelHoweverManyRunsCameJustBefore(t *testing.T) {
	for _, earlierAreClean := range []bool{true, false} {
		for earlier := range 5 {
			m := pair(t)
			s := m.watch("edge", "news", "video")
			for run := range earlier + 1 {
				e := m.startSource("in1", "main", 0)
				m.run(5 * time.Second)
				e.exit(earlierAreClean || run == earlier)
				m.run(time.Second)
			}
			wantCondition(t, contract.Ended, s)
		}
	}
}

func TestWhatASourceDoesBeyondACutCountsAtEveryRelayOnceItHeals(t *testing.T) {
	for want, clean := range map[contract.Condition]bool{contract.Ended: true, contract.Unavailable: false} {
		for _, cut := range []time.Duration{2 * time.Second, 80 * time.Second} {
			m := pair(t)
			main, backup := m.startSource("in1", "main", 0), m.startSource("in2", "backup", 100)
			near, far := m.watch("edge", "news", "video"), m.watch("in2", "news", "video")
			if m.run(5 * time.Second); !clean {
				backup.exit(true)
				m.run(time.Second)
			}
			if m.sever("edge", "in2"); !clean {
				backup = m.startSource("in2", "backup", 100)
			}
			m.run(4 * time.Second)
			backup.exit(clean)
			m.run(cut)
			m.link("edge", "in2")
			m.run(10 * time.Second)
			main.exit(true)
			m.run(10 * time.Second)
			wantCondition(t, want, near, far)
		}
	}
}

func TestASourceBeyondACutIsNeverForgotten(t *testing.T) {
	m := pair(t)
	m.startSource("in2", "main", 0)
	s := m.watch("edge", "news", "video")
	m.run(5 * time.Second)
	m.sever("edge", "in2")
	m.run(70 * time.Second)
	backup := m.startSource("in1", "backup", 100)
	m.run(6 * time.Second)
	backup.exit(true)
	m.run(10 * time.Second)
	if wantCondition(t, contract.Unavailable, s); !m.at("edge").Routes.Lost("news") {
		t.Error("no source counts as lost")
	}
}

// The relays have all just restarted, and the standby has yet to reconnect.
func TestAChannelWaitsForAPartnerThatOnlyItsSourceRemembers(t *testing.T) {
	m := pair(t)
	s := m.watch("edge", "news", "video")
	m.paired = true
	finish := func(name string) {
		e := m.startSource("in1", name, 0)
		m.run(6 * time.Second)
		e.leave(true)
		m.run(10 * time.Second)
	}
	finish("main")
	wantCondition(t, contract.Unavailable, s)
	finish("backup")
	wantCondition(t, contract.Ended, s)
}

func TestARelayKnowsOfAnEndThatItMissedForViewersWhoReturn(t *testing.T) {
	m := pair(t)
	e := m.startSource("in1", "main", 0)
	m.run(5 * time.Second)
	e.exit(true)
	m.run(5 * time.Minute)
	m.add("new")
	m.link("new", "edge")
	s := m.watch("new", "news", "video")
	expect := func(when string, over bool) {
		t.Helper()
		if m.run(3 * time.Second); s.over != over || s.wasTold("ended") {
			t.Fatalf("%s, over is %v, and a newcomer has had %v", when, s.over, s.signals)
		}
	}
	expect("at first", true)
	m.sever("edge", "in2")
	expect("while the channel may be back beyond a cut", false)
	m.link("edge", "in2")
	expect("after the heal", true)
	e = m.startSource("in2", "next", 0)
	expect("in the next programme", false)
	e.exit(false)
	m.run(2 * time.Minute)
	expect("after its crash", false)
}

func TestAGroupThatIsLostWhileItWaitsDoesNotHoldBackTheEnd(t *testing.T) {
	m := pair(t)
	e := m.startSource("in1", "main", 0)
	s := m.watch("edge", "news", "video")
	m.run(11 * time.Second)
	e.Abort(m.now, "video", 1016)
	m.run(time.Second)
	e.gone = true
	for range 49 {
		e.Frame(m.now, "video", 1017, media.AppendFrame(nil, 3600, nil))
	}
	e.End(m.now, "video", 1017)
	m.run(50 * time.Millisecond)
	e.leave(true)
	m.now = m.now.Add(5 * time.Second) // the relays are paused
	m.run(3 * time.Second)
	wantCondition(t, contract.Ended, s)
}

func TestOnlyAnEditOfTheLineupRetiresALostSource(t *testing.T) {
	for name, c := range map[string]struct {
		before, after []string // the relays that get a file without the standby, before and after its crash
		want          contract.Condition
	}{
		"it crashes first":        {after: []string{"in1"}, want: contract.Ended},
		"it is taken out first":   {before: []string{"in2"}, want: contract.Ended},
		"an edge's file is older": {before: []string{"edge"}, after: []string{"edge"}, want: contract.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			m.giveEntry(enteringAt("in1", "in2"))
			main, backup := m.startSource("in1", "main", 0), m.startSource("in2", "backup", 100)
			s := m.watch("edge", "news", "video")
			edit := func(relays []string) {
				if m.run(3 * time.Second); relays != nil {
					m.giveEntry(enteringAt("in1"), relays...)
				}
			}
			edit(c.before)
			backup.exit(false)
			edit(c.after)
			main.exit(true)
			m.run(10 * time.Second)
			wantCondition(t, c.want, s)
		})
	}
}
