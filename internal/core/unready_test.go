package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/media"
)

// moq's browser publisher finishes a subscription to a track that it has yet to start.
func TestATrackThatIsFinishedBeforeItsFirstGroupHasNotEnded(t *testing.T) {
	m := pair(t)
	e := m.encode("in1", "news", "main", 0, nil)
	e.air("video", programme{begins: func(n int) time.Duration { return time.Hour + time.Duration(n)*2*time.Second }})
	s := m.view("video", media.DefaultBudget)
	m.run(time.Second)
	e.TrackOver(m.now, "video", true)
	if m.run(4 * time.Second); s.now == port.Ended {
		t.Error("the viewer was told that it had ended")
	}
	e.leave(true)
	if m.run(4 * time.Second); s.now != port.Ended {
		t.Errorf("after the source's clean exit the signals are %v", s.signals)
	}
}
