package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func TestAStandbysLatePictureCostsNoneOfTheMainSourcesCaptions(t *testing.T) {
	m := pair(t)
	m.giveEntry(withCues)
	air := func(relay, name string, cost uint32, pictureLag, captionLag time.Duration) {
		source := m.airVideo(relay, name, cost, programme{declared: byLibrary, sent: stepAt(0, pictureLag)})
		source.air("cues", programme{frames: oneFrame, period: time.Second, sent: stepAt(0, captionLag)})
	}
	air("in1", "main", 0, 100*time.Millisecond, 100*time.Millisecond)
	air("in2", "backup", 100, 5*time.Second, 0)
	picture, captions := m.view("video", media.DefaultBudget), m.view("cues", media.DefaultBudget)
	m.run(15 * time.Second)
	before := len(captions.groups)
	m.run(time.Minute)
	picture.wantUnbroken(t, 0)
	if n := len(captions.groups) - before; n < 60 {
		t.Errorf("only %d of the main source's 60 captions came; signals: %v", n, captions.signals)
	}
}
