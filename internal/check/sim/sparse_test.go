package sim

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// skipsNothingOfFewFrames plays a pair with four frames a group over one link of 1.6 copies, and stalls the main source.
func skipsNothingOfFewFrames(t *testing.T, socket int, stall string) {
	t.Helper()
	w, err := newWorld("scenario", fmt.Sprintf(`
duration: 40s
mesh: {links: [{between: [edge, near, a], rtt: 20ms}, {between: [near, b], rtt: 20ms}]}
channels:
  - {path: news/one, bitrate: 500kbit, frames: 4, keyframe: 1, sources: [{name: main, at: [a]}, {name: spare, at: [b], cost: 100, skew: 184ms}]}
viewers: [{at: [edge], join: 1s}]
faults:
  - {do: slow, links: [[edge, near]], rate: 800kbit, at: 6s}
  - {do: stall, sources: {name: main}, %s}`, stall), nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, l := range w.Links {
		l.Socket = socket
	}
	var got []media.Seq
	w.tamper = func(v *viewer) contract.Sink {
		if v.track > 0 {
			return v
		}
		return tampered{v, func(v *viewer, g *media.Group) {
			got = append(got, g.Seq)
			play(v, g)
		}}
	}
	w.play()
	if len(got) == 0 {
		t.Fatal("no group came")
	}
	if int(got[len(got)-1]-got[0]) >= len(got) {
		t.Fatalf("groups were skipped: %v", got)
	}
	if w.result.Breach != nil {
		t.Fatal(w.result.Breach)
	}
}

// The last frame never comes. The link could just bring the other copy in time, if that were asked for at once.
func TestAStallBeforeTheLastOfFewFramesCostsNoGroupOnANarrowLink(t *testing.T) {
	skipsNothingOfFewFrames(t, 0, "at: 15.3s")
}

// The frame comes just after the other copy has been asked for.
func TestALongHiccupOfFewFramesCostsNoGroupOnANarrowLink(t *testing.T) {
	skipsNothingOfFewFrames(t, 0, "at: 15.49s, for: 600ms")
}

// These are what asking for the other copy sooner would break.
func TestAShortHiccupOfFewFramesCostsNoGroupOnANarrowLink(t *testing.T) {
	for _, stall := range []string{"at: 14.99s, for: 100ms", "at: 15.49s, for: 100ms", "at: 15.49s, for: 330ms"} {
		t.Run(stall, func(t *testing.T) {
			t.Parallel()
			skipsNothingOfFewFrames(t, 256<<10, stall)
		})
	}
}
