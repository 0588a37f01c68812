package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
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
	if m.run(4 * time.Second); s.now == contract.Ended {
		t.Error("the viewer was told that it had ended")
	}
	e.leave(true)
	if m.run(4 * time.Second); s.now != contract.Ended {
		t.Errorf("after the source's clean exit the signals are %v", s.signals)
	}
}

func TestATrackThatIsFinishedAgainAfterAReconnectHasEnded(t *testing.T) {
	m := pair(t)
	e := m.airVideo("in1", "main", 0, programme{frames: func(n int) int { return map[bool]int{true: 50}[n < 15 || n > 1000] }})
	s := m.view("video", media.DefaultBudget)
	m.run(8 * time.Second)
	e.TrackOver(m.now, "video", true)
	m.run(2 * time.Second)
	e.leave(true)
	e = m.encode("in1", "news", "main", 0, nil)
	e.air("video", programme{begins: func(n int) time.Duration { return time.Hour + time.Duration(n)*2*time.Second }})
	m.run(time.Second)
	e.TrackOver(m.now, "video", true)
	if m.run(8 * time.Second); s.now != contract.Ended {
		t.Errorf("the signals are %v", s.signals)
	}
}
