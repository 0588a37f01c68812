package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// streamed is a screen that also notes which groups are opened.
type streamed struct {
	screen
	opened []media.Seq
	source string // of the last
}

func (s *streamed) From(source string) { s.source = source }

func (s *streamed) Open(seq media.Seq, _ time.Time) { s.opened = append(s.opened, seq) }

// A viewer who has had frames of a group is never sent an earlier one.
func TestAMoverIsStreamedNothingBeyondTheGroupThatItWaitsFor(t *testing.T) {
	m := pair(t)
	m.airVideo("in2", "backup", 100, programme{declared: byLibrary, sent: stepAt(0, 300*time.Millisecond)})
	m.watch("in2", "news", "video")
	m.run(31*time.Second - m.clock())
	m.airVideo("in1", "main", 0, programme{declared: byLibrary}) // its first group is 1016
	m.run(750 * time.Millisecond)
	s := &streamed{screen: screen{m: m}}
	watch, err := m.at("edge").Watch(m.now, "news", "video", media.DefaultBudget, s)
	if err != nil {
		t.Fatal(err)
	}
	watch.ResumeAt(1015)
	if m.run(4 * time.Second); !slices.IsSorted(s.opened) {
		t.Errorf("groups were opened in the order %v", s.opened)
	}
}

func TestASinkIsToldOfAFailbackBeforeItsFirstGroupIsWhole(t *testing.T) {
	m := pair(t)
	m.airVideo("in2", "backup", 100, programme{declared: byLibrary})
	s := &streamed{screen: screen{m: m}}
	if _, err := m.at("edge").Watch(m.now, "news", "video", media.DefaultBudget, s); err != nil {
		t.Fatal(err)
	}
	m.run(10 * time.Second)
	m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	for s.source == "backup" && m.clock() < time.Minute {
		m.run(100 * time.Millisecond)
	}
	if last := s.groups[len(s.groups)-1]; s.source != "main" || last.Source != "backup" {
		t.Errorf("it was told of %q after a group from %q", s.source, last.Source)
	}
}
