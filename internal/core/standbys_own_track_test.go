package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func TestCaptionsThatOnlyTheStandbyHasDoNotMoveThePictureToAndFro(t *testing.T) {
	m := pair(t)
	m.giveEntry(withCues)
	// Somebody speaks for 15 s in every 30.
	speech := func(n int) time.Duration { return time.Duration(n+n/15*15) * time.Second }
	m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	m.airVideo("in2", "backup", 100, programme{declared: byLibrary}).air("cues", programme{frames: oneFrame, begins: speech})
	m.run(5 * time.Second)
	picture := m.view("video", media.DefaultBudget)
	m.view("cues", media.DefaultBudget)
	m.run(3 * time.Minute)
	if picture.wantUnbroken(t, 0); len(strings.Fields(picture.sources())) > 2 {
		t.Errorf("with no fault, the picture came from %q", picture.sources())
	}
}

func TestARenditionThatOnlyTheStandbyHasDoesNotMoveTheOthers(t *testing.T) {
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	m.airVideo("in2", "backup", 100, programme{declared: byLibrary}).air("video1", programme{declared: byLibrary})
	m.run(5 * time.Second)
	picture, small := m.view("video", media.DefaultBudget), m.view("video1", media.DefaultBudget)
	m.run(time.Minute)
	small.wantUnbroken(t, 0)
	if picture.wantUnbroken(t, 0); strings.Contains(picture.sources(), "backup") {
		t.Errorf("with no fault, the picture came from %q", picture.sources())
	}
}
