package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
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

// An earlier viewer has stayed subscribed since the end.
func TestAnEdgeThatIsCutOffTellsNoNewcomerThatAChannelHasEnded(t *testing.T) {
	knownbug.Always(t, `the newcomer was told that it had ended`)
	m := pair(t)
	e := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	m.view("video", media.DefaultBudget)
	m.run(10 * time.Second)
	e.leave(true)
	m.run(8 * time.Second)
	m.flight = nil
	for _, ingress := range []string{"in1", "in2"} {
		m.at("edge").LinkDown(m.now, ingress)
		m.at(ingress).LinkDown(m.now, "edge")
	}
	m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	m.run(2 * time.Second)
	newcomer := m.view("video", media.DefaultBudget)
	if m.run(time.Second); newcomer.now == port.Ended {
		t.Error("the newcomer was told that it had ended")
	}
}
