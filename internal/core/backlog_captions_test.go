package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/media"
)

// A source that was paused sends each track's backlog in turn.
func TestCaptionsThatFollowTheVideosBacklogKeepTheirAge(t *testing.T) {
	knownbug.Always(t, `came at the age of`)
	lines := unevenCaptions(1, 0, 0)
	m := listed(t, everyTwoSeconds, captions)
	late := lines
	late.sent = heldUp(40*time.Second, 55500*time.Millisecond)
	e := m.encode("in1", "news", "main", 0, nil)
	e.air("captions", late)
	e.air("video", programme{sent: heldUp(40*time.Second, 55*time.Second)})
	s := m.view("captions", media.DefaultBudget)
	m.run(70*time.Second - m.clock())
	s.wantNoOlderThan(t, lines, media.DefaultBudget)
}
