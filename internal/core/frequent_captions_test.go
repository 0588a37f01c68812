package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func TestFrequentCaptionsLeaveASourceThatHasStalled(t *testing.T) {
	m := pair(t)
	m.giveEntry(withCues)
	air := func(relay, name string, cost uint32, sent func(time.Duration) time.Duration) {
		source := m.airVideo(relay, name, cost, programme{declared: byLibrary, sent: sent})
		source.air("cues", programme{frames: oneFrame, period: 500 * time.Millisecond, sent: sent})
	}
	air("in1", "main", 0, heldUp(35200*time.Millisecond, time.Hour))
	air("in2", "backup", 100, stepAt(0, 100*time.Millisecond))
	m.run(5 * time.Second)
	picture, captions := m.view("video", media.DefaultBudget), m.view("cues", media.DefaultBudget)
	m.run(time.Minute)
	if picture.wantUnbroken(t, 0); captions.sources() != picture.sources() {
		t.Errorf("the captions came from %q, and the picture from %q", captions.sources(), picture.sources())
	}
	captions.wantUnbroken(t, 0)
}
