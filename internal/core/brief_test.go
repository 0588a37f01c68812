package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// The round trip to the far edge takes ten ticks.
func TestAFarEdgeGetsTheGroupsOfASourceThatFinishedBeforeItCouldAsk(t *testing.T) {
	for ticks := 1; ticks <= 13; ticks += 2 {
		names := []string{"in", "t1", "t2", "t3", "t4", "edge"}
		m := newMesh(t, names...)
		for i, name := range names[1:] {
			m.link(names[i], name)
		}
		m.run(22 * time.Second)
		viewers := map[string]*screen{"near": m.watch("in", "news", "captions"), "far": m.watch("edge", "news", "captions")}
		m.run(time.Second)
		e := m.encode("in", "news", "main", 0, nil)
		m.run(core.TickEvery)
		e.Info("captions", media.Info{Timescale: 1000})
		for seq := media.Seq(1); seq <= 3; seq++ {
			e.Begin(m.now, "captions", seq)
			e.Frame(m.now, "captions", seq, media.AppendFrame(nil, int64(seq), []byte("a")))
			e.End(m.now, "captions", seq)
		}
		m.run(time.Duration(ticks-1) * core.TickEvery)
		e.TrackOver(m.now, "captions", true)
		e.leave(true)
		m.run(3 * time.Second)
		for name, s := range viewers {
			if len(s.groups) != 3 || s.now != contract.Ended {
				t.Errorf("the source stayed for %d ticks, and the %s viewer had %d groups and %v", ticks, name, len(s.groups), s.signals)
			}
		}
	}
}

func TestAFinishedTracksLastGroupIsServedOnlyWithinTheBudget(t *testing.T) {
	for after, want := range map[time.Duration]int{500 * time.Millisecond: 1, 2500 * time.Millisecond: 0} {
		for _, declared := range []bool{false, true} {
			m := pair(t)
			e := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: declared}})
			m.watch("in1", "news", "video").watch.Set(1, media.DefaultBudget, 10*time.Second)
			m.run(12*time.Second - core.TickEvery)
			e.TrackOver(m.now, "video", true)
			e.gone = true
			m.run(after)
			s := m.watch("edge", "news", "video")
			if m.run(2 * time.Second); len(s.groups) != want || s.now != contract.Ended {
				t.Errorf("declared %v: a viewer who came %v after the end had %d groups and %v", declared, after, len(s.groups), s.signals)
			}
		}
	}
}
