package core_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/media"
)

// twoSites has a channel playing at e1 from i1, whose link to i2 has been down for 10 s. Beyond i2 is e2, if it is named.
func twoSites(t *testing.T, far ...string) (*mesh, *encoder, *screen) {
	m := newMesh(t, append([]string{"e1", "i1", "i2"}, far...)...)
	m.link("e1", "i1")
	m.link("i1", "i2")
	for _, name := range far {
		m.link(name, "i2")
	}
	m.run(22 * time.Second)
	main := m.encode("i1", "news", "main", 0, map[string]*encoded{"video": {}})
	s := m.watch("e1", "news", "video")
	m.run(6 * time.Second)
	m.sever("i1", "i2")
	m.run(10 * time.Second)
	return m, main, s
}

func (m *mesh) sever(a, b string) {
	m.at(a).LinkDown(m.now, b)
	m.at(b).LinkDown(m.now, a)
	m.flight = slices.DeleteFunc(m.flight, func(p parcel) bool { return p.from == a && p.to == b || p.from == b && p.to == a })
}

func (e *encoder) exit(clean bool) {
	e.TrackOver(e.m.now, "video", clean)
	e.leave(clean)
}

func (s *screen) wasTold(word string) bool {
	return slices.ContainsFunc(s.signals, func(signal string) bool { return strings.Contains(signal, "s "+word+" (") })
}

func TestAChannelDoesNotEndWhileASourceMayHaveStartedBeyondACut(t *testing.T) {
	for name, far := range map[string][]string{"a site": {"e2"}, "one relay": nil} {
		t.Run(name, func(t *testing.T) {
			m, main, s := twoSites(t, far...)
			m.encode("i2", "news", "backup", 1, map[string]*encoded{"video": {}})
			m.run(6 * time.Second)
			main.exit(true)
			m.run(10 * time.Second)
			groups := len(s.groups)
			m.link("i1", "i2")
			if m.run(5 * time.Second); s.wasTold("ended") || !s.wasTold("unavailable") || len(s.groups) == groups {
				t.Errorf("a source is live, and the viewer had %v, with %d groups since the heal", s.signals, len(s.groups)-groups)
			}
		})
	}
}

func TestAnEndDuringACutIsToldWhenItHeals(t *testing.T) {
	m, main, s := twoSites(t, "e2")
	main.exit(true)
	if m.run(90 * time.Second); s.now != contract.Unavailable {
		t.Errorf("during the cut: %v", s.signals)
	}
	m.link("i1", "i2")
	if m.run(2 * time.Second); s.now != contract.Ended {
		t.Errorf("after it: %v", s.signals)
	}
}

func TestAnEndWaitsForARelayThatDrainedThoughNobodyLooksForIt(t *testing.T) {
	m := pair(t)
	main := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {}})
	s := m.watch("edge", "news", "video")
	m.at("in2").Routes.SetDraining(m.now)
	m.run(6 * time.Second)
	m.sever("edge", "in2")
	m.run(10 * time.Second)
	main.exit(true)
	if m.run(10 * time.Second); s.now != contract.Unavailable || s.wasTold("ended") || s.wasTold("cut off") {
		t.Errorf("while it was away, the viewer had %v", s.signals)
	}
	m.link("edge", "in2")
	if m.run(time.Second); s.now != contract.Ended {
		t.Errorf("once it was back, the viewer had %v", s.signals)
	}
}

func TestAListedChannelEndsWhileARelayThatCannotTakeItsSourcesHasDrained(t *testing.T) {
	m := pair(t)
	m.listNews(lineup.Entry{Sources: []lineup.Source{{Name: "main", Relays: []string{"in1"}}}}, "edge", "in1", "in2")
	main, s := m.startSource("in1", "main", 0), m.watch("edge", "news", "video")
	m.at("in2").Routes.SetDraining(m.now)
	m.run(6 * time.Second)
	m.sever("edge", "in2")
	m.run(10 * time.Second)
	main.exit(true)
	if m.run(time.Second); s.now != contract.Ended || s.wasTold("cut off") {
		t.Errorf("the viewer had %v", s.signals)
	}
}

func TestAChannelDoesNotEndWhileARelayThatDrainedIsBackBeyondACut(t *testing.T) {
	m := pair(t)
	main, s := m.startSource("in1", "main", 0), m.watch("edge", "news", "video")
	m.at("in2").Routes.SetDraining(m.now)
	m.run(6 * time.Second)
	m.sever("edge", "in2")
	m.startSource("in2", "backup", 100) // nothing crosses the cut, so this life stands for its next
	m.run(10 * time.Second)
	main.exit(true)
	if m.run(3 * time.Second); s.now == contract.Ended {
		t.Errorf("it has ended while the standby is live: %v", s.signals)
	}
}

func TestAnUndeclaredStandbyBeyondACutHasGroupsReadyForViewers(t *testing.T) {
	m := pair(t)
	m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {}})
	m.encode("in2", "news", "backup", 1, map[string]*encoded{"video": {}})
	m.watch("edge", "news", "video")
	m.run(6 * time.Second)
	m.sever("edge", "in2")
	m.run(40 * time.Second)
	mover := m.watch("in2", "news", "video")
	if m.run(400 * time.Millisecond); len(mover.groups) == 0 {
		t.Errorf("a viewer who crossed the cut has had no group, and %v", mover.signals)
	}
}

func TestViewersLookBeyondACutWhenTheirSourceFails(t *testing.T) {
	for name, far := range map[string][]string{"a site": {"e2"}, "one relay": nil} {
		for how, fail := range map[string]func(*encoder){"crash": func(e *encoder) { e.exit(false) }, "stall": func(e *encoder) { e.gone = true }} {
			m, main, s := twoSites(t, far...)
			if s.wasTold("cut off") {
				t.Errorf("%s: while the source was well: %v", name, s.signals)
			}
			fail(main)
			if m.run(2 * time.Second); !s.wasTold("cut off") {
				t.Errorf("%s, after a %s: %v", name, how, s.signals)
			}
		}
	}
}

func TestTheNextProgrammeMayCountAfreshThoughTheEndIsHeldBack(t *testing.T) {
	for _, pause := range []time.Duration{2 * time.Second, 12 * time.Second} {
		m, main, s := twoSites(t, "e2")
		main.exit(true)
		m.run(pause)
		groups := len(s.groups)
		m.encode("i1", "news", "next", 0, map[string]*encoded{"video": {back: 10 + media.Seq(pause/(2*time.Second))}})
		if m.run(5 * time.Second); len(s.groups) == groups || !s.wasTold("renumbered") || s.wasTold("ended") {
			t.Errorf("after %v, the viewer had %v, and %d groups of the new count", pause, s.signals, len(s.groups)-groups)
		}
	}
}

// A library that hears of a cut waits at every relay that it lists, for as long as the channel is off the air.
func TestAWholeMeshSpeaksOfNoCutWhenTheOnlySourceCrashes(t *testing.T) {
	m := pair(t)
	main := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {}})
	own := m.watch("edge", "news", "video")
	m.run(6 * time.Second)
	main.exit(false)
	m.run(4 * time.Second)
	other := m.watch("in2", "news", "video")
	m.run(10 * time.Second)
	if own.wasTold("cut off") || !own.wasTold("unavailable") || !other.wasTold("unavailable") {
		t.Fatalf("the viewer's relay said %v, and the next that it asked %v", own.signals, other.signals)
	}
	if other.wasTold("cut off") {
		t.Errorf("a relay that was not playing the channel said %v", other.signals)
	}
}

func TestAnEdgeThatIsCutOffJustAfterAnEndDoesNotRepeatIt(t *testing.T) {
	m := pair(t)
	first := m.startSource("in1", "main", 0)
	m.run(6 * time.Second)
	first.exit(true)
	m.run(time.Second)
	m.sever("edge", "in1")
	m.startSource("in1", "main", 0)
	s := m.watch("edge", "news", "video")
	if m.run(2 * time.Second); s.wasTold("ended") {
		t.Errorf("the channel is back, and a newcomer had %v", s.signals)
	}
	if !s.over {
		t.Error("a viewer who comes from the missing relay would not hear of the end")
	}
}

// To the relays, this is a standby that started just before the first source crashed.
func TestASourceThatIsBackElsewhereUnderANewNameBeforeItIsMissedEndsTheChannel(t *testing.T) {
	knownbug.Always(t, `viewer 0 has had \[[^ ]* unavailable`)
	m := pair(t)
	first := m.startSource("in1", "", 0)
	s := m.watch("edge", "news", "video")
	m.run(6 * time.Second)
	first.gone = true
	second := m.startSource("in2", "", 0)
	m.run(3 * time.Second)
	first.exit(false)
	m.run(6 * time.Second)
	second.exit(true)
	m.run(10 * time.Second)
	wantCondition(t, contract.Ended, s)
}
