package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/media"
)

var withCues = lineup.Entry{Tracks: []lineup.Track{{Name: "video", Kind: lineup.Video}, {Name: "cues", Kind: lineup.Events}}}

// cues come half a minute apart or more, from 40 s on, and each is numbered by its time in ticks.
func cues(skew time.Duration) programme {
	at := func(n int) time.Duration { return 40*time.Second + time.Duration(30*n+n*n)*time.Second }
	return programme{
		frames: oneFrame, begins: at, sent: stepAt(0, skew),
		number: func(n int) media.Seq { return media.Seq(at(n).Seconds() * 90000) },
	}
}

func TestCuesComeAtOnceFromEitherSourceAndTheirRestsRaiseNoSignal(t *testing.T) {
	for _, skew := range []time.Duration{-400 * time.Millisecond, 400 * time.Millisecond} {
		for _, dies := range []time.Duration{30 * time.Second, 80 * time.Second, 200 * time.Second} {
			t.Run(fmt.Sprintf("skew %v/main dies at %v", skew, dies), func(t *testing.T) {
				m := pair(t)
				m.giveEntry(withCues)
				main := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
				main.air("cues", cues(0))
				m.airVideo("in2", "backup", 100, programme{declared: byLibrary, sent: stepAt(0, skew)}).air("cues", cues(skew))
				s := m.view("cues", media.DefaultBudget)
				m.run(dies - m.clock())
				main.leave(false)
				joiner := m.watch("in2", "news", "cues")
				m.run(210*time.Second - m.clock())
				if len(s.groups) != 5 || len(s.signals)+len(joiner.signals) > 0 {
					t.Fatalf("%d cues came; signals: %v and %v", len(s.groups), s.signals, joiner.signals)
				}
				for _, change := range m.at("edge").switches {
					if change.Hit > 150*time.Millisecond {
						t.Errorf("a switch had a hit of %v", change.Hit)
					}
				}
				for n, at := range s.times {
					if late := at - cues(0).begins(n) - max(skew, 0); late > 150*time.Millisecond {
						t.Errorf("cue %d came %v late", n, late)
					}
				}
			})
		}
	}
}

func TestATrackThatMayRestIsUnavailableOnceItsSourceStalls(t *testing.T) {
	m := pair(t)
	m.giveEntry(withCues)
	m.airVideo("in1", "main", 0, programme{declared: byLibrary, sent: heldUp(60*time.Second, time.Hour)}).air("cues", cues(0))
	s := m.view("cues", media.DefaultBudget)
	if m.run(60*time.Second - m.clock()); len(s.signals) > 0 {
		t.Fatalf("signals: %v", s.signals)
	}
	if m.run(9 * time.Second); s.now != contract.Unavailable {
		t.Errorf("signals: %v", s.signals)
	}
}
