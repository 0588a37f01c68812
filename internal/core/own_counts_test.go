package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

func TestAStandbyThatCountsEventsALittleLowerLosesNone(t *testing.T) {
	m := eventful(t)
	s := m.view("captions", media.DefaultBudget)
	main, backup := m.airPair(0)
	for n, text := range strings.Fields("a b c d e f") {
		if n < 3 {
			main.caption(media.Seq(n+2), text)
		}
		backup.caption(media.Seq(n), text)
		if m.run(time.Second); n == 2 {
			main.leave(false)
		}
		m.run(time.Second)
	}
	s.wantStory(t, "a b c d e f")
}

func TestAStandbyThatCountsEventsOneHigherRepeatsNone(t *testing.T) {
	m := eventful(t)
	s := m.view("captions", media.DefaultBudget)
	main, backup := m.airPair(0)
	for n, text := range strings.Fields("a b c") {
		main.caption(media.Seq(n), text)
		backup.caption(media.Seq(n+1), text)
		m.run(2 * time.Second)
	}
	s.wantStory(t, "a b c")
}

func TestEventsFromASourceOfTheirOwnMayRest(t *testing.T) {
	knownbug.Always(t, `signals: .* unavailable `)
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	captioner := m.encode("in2", "news", "captioner", 0, nil)
	captioner.library = true
	m.run(5 * time.Second)
	s := m.view("captions", media.DefaultBudget)
	m.run(time.Second)
	captioner.caption(0, "a")
	m.run(12 * time.Second)
	if s.wantStory(t, "a"); len(s.signals) > 0 {
		t.Errorf("signals: %v", s.signals)
	}
}

// rester is a screen that hears when its track may rest, as a session must if it is to give no signal of its own.
type rester struct {
	screen
	rests bool
}

func (r *rester) Rests(rests bool) { r.rests = rests }

func TestEventsFromASourceOfTheirOwnMayRestBesideWatchedVideo(t *testing.T) { ownEventsRest(t, true) }

func TestEventsFromASourceOfTheirOwnMayRestBesideALibrarysUnwatchedVideo(t *testing.T) {
	ownEventsRest(t, false)
}

func ownEventsRest(t *testing.T, watched bool) {
	t.Helper()
	m := pair(t)
	main, captioner := m.airVideo("in1", "main", 0, programme{declared: byLibrary}), m.encode("in2", "news", "captioner", 0, nil)
	main.library, captioner.library = true, true
	if watched {
		m.view("video", media.DefaultBudget)
	}
	m.run(5 * time.Second)
	s := &rester{screen: screen{m: m}}
	var err error
	if s.watch, err = m.at("edge").Watch(m.now, "news", "captions", media.DefaultBudget, s); err != nil {
		t.Fatal(err)
	}
	m.run(time.Second)
	captioner.caption(0, "a")
	m.run(12 * time.Second)
	if s.wantStory(t, "a"); len(s.signals) > 0 || !s.rests {
		t.Errorf("it may rest: %v; signals: %v", s.rests, s.signals)
	}
	captioner.leave(false)
	if m.run(time.Second); s.rests {
		t.Error("it may still rest, with its source gone")
	}
}

func TestAStandbyThatCountsOtherwiseSuppliesWhatTheLeadLeavesOut(t *testing.T) {
	const story = "a b c d e f g h i j k l"
	for _, first := range []media.Seq{9, 11, 110} {
		for _, lag := range []time.Duration{-100 * time.Millisecond, 300 * time.Millisecond} {
			m := eventful(t)
			s := m.view("captions", media.DefaultBudget)
			main, backup := m.airPair(0)
			for n, text := range strings.Fields(story) {
				if lag < 0 {
					backup.caption(first+media.Seq(n), text)
					m.run(-lag)
				}
				if !strings.ContainsAny(text, "dgh") {
					main.caption(10+media.Seq(n), text)
				}
				if lag > 0 {
					m.run(lag)
					backup.caption(first+media.Seq(n), text)
				}
				m.run(100 * time.Millisecond)
			}
			m.run(time.Second)
			s.wantStory(t, story)
			main.leave(false)
			m.run(time.Second)
			backup.caption(first+12, "m")
			m.run(5 * time.Second)
			backup.caption(first+13, "n")
			m.run(time.Second)
			s.wantStory(t, story+" m n")
		}
	}
}
