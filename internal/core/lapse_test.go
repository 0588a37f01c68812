package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
)

func TestANewcomerToAnEndedTrackIsToldWhatItsFirstViewerWouldBe(t *testing.T) {
	for name, c := range map[string]struct {
		leaves, cut bool
		after       time.Duration
		ended       bool
	}{
		"a mover":                                {leaves: true, after: 3 * time.Second, ended: true},
		"one who waits for the return":           {leaves: true, after: 6 * time.Second},
		"one at an edge that was cut off since":  {leaves: true, cut: true, after: 6 * time.Second},
		"the source is still connected":          {after: 20 * time.Second, ended: true},
		"it was connected when the edge was cut": {cut: true, after: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, "watched", "unwatched", "in")
			m.link("watched", "in")
			m.link("unwatched", "in")
			m.run(22 * time.Second)
			video := &encoded{}
			e := m.encode("in", "news", "main", 0, map[string]*encoded{"video": video})
			earlier := m.watch("watched", "news", "video")
			m.run(10 * time.Second)
			e.TrackOver(m.now, "video", true)
			if e.gone = true; c.leaves {
				e.leave(true)
			}
			m.run(time.Second)
			signals := len(earlier.signals)
			if c.cut {
				for _, edge := range []string{"watched", "unwatched"} {
					m.at(edge).LinkDown(m.now, "in")
					m.at("in").LinkDown(m.now, edge)
				}
				m.flight = nil
			}
			m.run(c.after - time.Second)
			if earlier.now != contract.Ended || len(earlier.signals) != signals || earlier.lapsed == c.ended {
				t.Errorf("the earlier viewer had %v, and the end has lapsed: %v", earlier.signals, earlier.lapsed)
			}
			first := m.watch("unwatched", "news", "video")
			if m.run(8 * time.Second); (first.now == contract.Ended) != c.ended {
				t.Errorf("a first viewer had %v", first.signals)
			}
		})
	}
}
