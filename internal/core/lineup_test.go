package core_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/pattern"
)

// enteringAt returns an entry with a main source at one relay, and a backup at the others if there are any.
func enteringAt(main string, backup ...string) lineup.Entry {
	e := lineup.Entry{Sources: []lineup.Source{{Name: "main", Relays: []string{main}}}}
	if backup != nil {
		e.Sources = append(e.Sources, lineup.Source{Name: "backup", Relays: backup})
	}
	return e
}

// giveEntry gives the channel news an entry at some relays, or else at all, and lets the sources' records follow.
func (m *mesh) giveEntry(e lineup.Entry, relays ...string) {
	l := lineup.New(lineup.Unstated, lineup.Rule{Match: pattern.MustParse("news"), Entry: e})
	for _, name := range relays {
		m.at(name).SetLineup(l)
	}
	for _, n := range m.relays {
		if relays == nil {
			n.SetLineup(l)
		}
	}
	m.run(2 * time.Second)
}

func TestAnIngressAdmitsOnlyTheListedSourcesAtTheirRelays(t *testing.T) {
	m := pair(t)
	m.giveEntry(enteringAt("in1", "in2"))
	for _, c := range []struct {
		relay, channel, source string
		want                   error
	}{
		{"in1", "news", "main", nil}, {"in2", "news", "main", lineup.ErrWrongRelay}, {"in1", "news", "mian", lineup.ErrWrongName},
		{"in1", "news", "", lineup.ErrWrongName}, {"edge", "sport", "", nil},
	} {
		if _, err := m.at(c.relay).Sources.Attach(m.now, c.channel, c.source, 0, &encoder{}); !errors.Is(err, c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestAnEdgeGoesByTheEntryOfTheIngress(t *testing.T) {
	m := pair(t)
	own, theirs := enteringAt("in1"), enteringAt("in1", "in2")
	theirs.Period, theirs.Tracks = 2*time.Second, []lineup.Track{{Name: "video", Kind: lineup.Video, Codec: "h264", Period: 2 * time.Second}}
	expect := func(when string, want lineup.Entry) {
		t.Helper()
		if m.run(2 * time.Second); !reflect.DeepEqual(m.at("edge").Entry("news"), want) {
			t.Errorf("%s: the edge has %+v, want %+v", when, m.at("edge").Entry("news"), want)
		}
	}
	m.giveEntry(own, "edge")
	m.giveEntry(theirs, "in1")
	s := m.watch("edge", "news", "video")
	expect("with no source", own)
	main := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {}})
	main.sendCatalog(0, onlyVideo)
	expect("with one", theirs)
	theirs = enteringAt("in1", "edge", "in2")
	m.giveEntry(theirs, "in1")
	expect("after a reload at the ingress", theirs)
	main.exit(true)
	m.giveEntry(own, "edge")
	expect("after the source has left", theirs)
	s.watch.Close(m.now)
	expect("after the viewer has", own)
}

func TestAListedChannelDoesNotEndWhileOneOfItsRelaysIsOutOfReach(t *testing.T) {
	for name, standbyStarts := range map[string]bool{"a standby starts beyond the cut": true, "none does": false} {
		m, main, s := twoSites(t)
		m.giveEntry(enteringAt("i1", "i2"), "i1", "i2") // the edge's file is older
		if standbyStarts {
			m.encode("i2", "news", "backup", 1, map[string]*encoded{"video": {}})
		}
		main.exit(true)
		if m.run(90 * time.Second); s.wasTold("ended") || !s.wasTold("cut off") || s.now != contract.Unavailable {
			t.Errorf("%s: during the cut the viewer had %v", name, s.signals)
		}
		m.link("i1", "i2")
		if m.run(5 * time.Second); s.wasTold("ended") == standbyStarts || (s.now == contract.Flowing) != standbyStarts {
			t.Errorf("%s: after the heal the viewer had %v", name, s.signals)
		}
	}
}

func TestAListedChannelEndsOnceItsDeadRelayIsDroppedFromItsEntry(t *testing.T) {
	m, main, s := twoSites(t)
	m.giveEntry(enteringAt("i1", "i2"))
	main.exit(true)
	m.run(10 * time.Second)
	if m.giveEntry(enteringAt("i1")); s.now != contract.Ended {
		t.Errorf("the viewer had %v", s.signals)
	}
}

func TestADeadSiteElsewhereIsNothingToAListedChannel(t *testing.T) {
	for clean, want := range map[bool]contract.Condition{true: contract.Ended, false: contract.Unavailable} {
		m, main, s := twoSites(t, "e2")
		m.giveEntry(enteringAt("i1", "e1"))
		main.exit(clean)
		if m.run(10 * time.Second); s.now != want || len(s.signals) != 1 {
			t.Errorf("clean %v: the viewer had %v", clean, s.signals)
		}
	}
}

func TestARelayThatSeesAllOfAChannelsRelaysSpeaksOfNoCut(t *testing.T) {
	m := pair(t)
	m.giveEntry(enteringAt("in1"))
	early := m.watch("edge", "news", "video")
	m.run(10 * time.Second)
	main := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {}})
	m.run(6 * time.Second)
	main.exit(false)
	m.run(4 * time.Second)
	late := m.watch("in2", "news", "video")
	m.run(10 * time.Second)
	for _, s := range []*screen{early, late} {
		if s.wasTold("cut off") || s.now != contract.Unavailable {
			t.Errorf("a viewer had %v", s.signals)
		}
	}
}

// The far edge's request reaches the ingress eight ticks after the source has left.
func TestAFarViewerGetsTheOnlyGroupOfAListedTrackWhoseSourceLeavesAtOnce(t *testing.T) {
	wantTheOnlyGroupFromAfar(t, "main")
}

func TestAFarViewerGetsTheOnlyGroupOfAListedPairThatLeavesAtOnce(t *testing.T) {
	wantTheOnlyGroupFromAfar(t, "main", "backup")
}

func wantTheOnlyGroupFromAfar(t *testing.T, sources ...string) {
	t.Helper()
	names := []string{"in", "t1", "t2", "t3", "t4", "edge"}
	m := newMesh(t, names...)
	for i, name := range names[1:] {
		m.link(names[i], name)
	}
	m.run(22 * time.Second)
	m.giveEntry(lineup.Entry{Tracks: []lineup.Track{{Name: "captions", Kind: lineup.Events}}})
	s := m.watch("edge", "news", "captions")
	m.run(time.Second)
	var encoders []*encoder
	for _, name := range sources {
		e := m.encode("in", "news", name, 0, nil)
		e.tracks = map[string]*encoded{"captions": {}}
		if m.at("in").Settle(m.now); !e.tracks["captions"].pulled {
			t.Fatal("the source was not asked as it connected")
		}
		e.Info("captions", media.Info{Timescale: 1000})
		e.Begin(m.now, "captions", 1)
		e.Frame(m.now, "captions", 1, media.AppendFrame(nil, 0, []byte("a")))
		e.End(m.now, "captions", 1)
		encoders = append(encoders, e)
	}
	m.run(core.TickEvery)
	for _, e := range encoders {
		e.TrackOver(m.now, "captions", true)
		e.leave(true)
	}
	if m.run(3 * time.Second); len(s.groups) != 1 || s.now != contract.Ended {
		t.Errorf("the viewer had %d groups and %v", len(s.groups), s.signals)
	}
}

func TestWithAMeshFileOnlyAMissingRelayIsACut(t *testing.T) {
	for missing, relays := range map[bool][]string{false: {"edge", "in1", "in2"}, true: {"edge", "in1", "in2", "in3"}} {
		m := pair(t)
		m.at("in2").Routes.Expect(m.now, relays)
		main := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {}})
		m.run(6 * time.Second)
		main.exit(false)
		m.run(4 * time.Second)
		s := m.watch("in2", "news", "video")
		if m.run(10 * time.Second); s.wasTold("cut off") != missing || s.now != contract.Unavailable {
			t.Errorf("with %v the viewer had %v", relays, s.signals)
		}
	}
}

func TestViewersLookAtOnceForAListedStandbyBeyondACut(t *testing.T) {
	for standby, want := range map[string]bool{"i2": true, "e1": false} {
		m, main, s := twoSites(t, "e2")
		m.giveEntry(enteringAt("i1", standby))
		main.gone = true // it stalls
		if m.run(900 * time.Millisecond); s.wasTold("cut off") != want {
			t.Errorf("with the standby's place at %s: %v", standby, s.signals)
		}
	}
}

func TestAListedPairDoesNotEndBeforeASilentCutCouldShow(t *testing.T) {
	m := pair(t)
	m.giveEntry(enteringAt("in1", "in2"))
	main := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {}})
	s := m.watch("edge", "news", "video")
	m.run(6 * time.Second)
	m.encode("in2", "news", "backup", 1, map[string]*encoded{"video": {}})
	main.exit(true)
	for range 1100 * time.Millisecond / core.TickEvery { // until the link times out
		m.run(core.TickEvery)
		m.flight = slices.DeleteFunc(m.flight, func(p parcel) bool { return p.from == "in2" || p.to == "in2" })
	}
	m.at("edge").LinkDown(m.now, "in2")
	if m.run(10 * time.Second); s.wasTold("ended") || s.now != contract.Unavailable {
		t.Errorf("the viewer had %v", s.signals)
	}
}

func TestAListedPairEndsWithinTwoSecondsAndTheNextProgrammeMayCountAfreshSooner(t *testing.T) {
	for _, pause := range []time.Duration{700 * time.Millisecond, 2 * time.Second} {
		m := pair(t)
		m.giveEntry(enteringAt("in1", "in2"))
		m.run(24 * time.Second) // the standby has had its time to connect
		main := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {}})
		s := m.watch("edge", "news", "video")
		m.run(6 * time.Second)
		main.exit(true)
		m.run(pause)
		ended, groups := s.now == contract.Ended, len(s.groups)
		m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {back: 500}})
		if m.run(5 * time.Second); ended != (pause > time.Second) || len(s.groups) == groups {
			t.Errorf("after %v, the viewer had %v, and %d groups of the new count", pause, s.signals, len(s.groups)-groups)
		}
	}
}

func TestAListedSourceDoesNotTakeALostOnesPlace(t *testing.T) {
	m := pair(t)
	m.giveEntry(enteringAt("in1", "in2"))
	main := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {}})
	s := m.watch("edge", "news", "video")
	m.run(6 * time.Second)
	main.exit(false)
	m.run(time.Second)
	backup := m.encode("in2", "news", "backup", 1, map[string]*encoded{"video": {}})
	m.run(6 * time.Second)
	backup.exit(true)
	if m.run(10 * time.Second); s.wasTold("ended") || s.now != contract.Unavailable {
		t.Errorf("the main source never finished, and the viewer had %v", s.signals)
	}
}
