package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// From 44 s on each group is one picture, which is sent when its time is over.
func TestAFallToOneFrameAGroupLosesNoGroup(t *testing.T) {
	knownbug.Always(t, `\d+ groups were skipped`)
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{sent: stepAt(44*time.Second, 1960*time.Millisecond), frames: func(n int) int {
		if n >= 22 {
			return 1
		}
		return 50
	}})
	s := m.view("video", media.DefaultBudget)
	if m.run(70*time.Second - m.clock()); s.skipped() > 0 {
		t.Errorf("%d groups were skipped", s.skipped())
	}
}
