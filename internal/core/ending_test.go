package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
)

// The relay t has stopped hearing from the ingress, so its last word is out of date.
func TestOldWordFromAPathThatIsHeldUpDoesNotUndoAFinish(t *testing.T) {
	for _, finishedAlone := range []bool{false, true} {
		m := newMesh(t, "edge", "t", "in")
		m.link("edge", "in")
		m.link("edge", "t")
		m.link("t", "in")
		m.run(22 * time.Second)
		e := m.encode("in", "news", "main", 0, map[string]*encoded{"video": {declared: true}, "audio": {declared: true}})
		m.run(100 * time.Millisecond)
		m.heldUp[[2]string{"t", "edge"}] = m.now.Add(8300 * time.Millisecond)
		m.watch("edge", "news", "video")
		s := m.watch("edge", "news", "audio")
		if m.run(7880 * time.Millisecond); finishedAlone {
			e.TrackOver(m.now, "audio", true)
			m.run(100 * time.Millisecond)
		}
		m.heldUp[[2]string{"in", "t"}] = m.now.Add(time.Minute)
		e.leave(true)
		if m.run(9 * time.Second); s.now != contract.Ended || len(s.signals) != 1 {
			t.Errorf("finished alone first: %v; signals: %v", finishedAlone, s.signals)
		}
	}
}
