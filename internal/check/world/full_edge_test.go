package world_test

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/check/world"
)

// More are offered than fit. The port would carry 95.
func TestAFullEdgeHarmsNobodyAtAnyPhaseOrSkew(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		group        string
		skew, served int
	}{{"2s", 0, fullEdge}, {"2s", -150, fullEdge}, {"2s", -480, 48}, {"2s", 250, 72}, {"2s", 450, 72}, {"1500ms", -480, 78}} {
		for position, fault := range map[int]string{1: "kill", 90: "stall", 95: "stall", 99: "kill"} {
			edge := brief(c.skew, fault, position, newsViewers+"count: 90, join: 1s..8s")
			edge.edits = []string{"frames: 20", "frames: 20, group: " + c.group}
			sweep(t, fmt.Sprint(c.group, "/", c.skew, "/", position), edge.run(t), 1, "", servesUnharmed(c.served, 14))
		}
	}
}

func TestASurvivorTakesAllTheLighterMoversWhoFit(t *testing.T) {
	t.Parallel()
	site := crowd{
		edges: 3, seconds: 24, edits: []string{"20Mbit", "80Mbit", "12kbit", "110kbit"},
		viewers: []string{"count: 205, at: [r0-0], channels: [news], join: 1s..6s", "count: 150, at: [r0-1, r0-2], channels: [radio], join: 1s..6s"},
		faults:  []string{"do: pause, relays: [r0-1, r0-2], at: 12s"},
	}
	sweep(t, "pause", site.run(t), 1, "", servesUnharmed(355, 22))
}

func TestAnEdgeThatMoversHaveFilledOutlastsAFaultAtTheLastFrame(t *testing.T) {
	t.Parallel()
	drained := crowd{
		edges: 2, seconds: 34, viewers: []string{newsViewers + "count: 78, join: 1s..12s"},
		faults: []string{"do: drain, relays: [r0-1], at: 16s", "do: stall, sources: {role: active}, at: 26s, position: 95%"},
	}
	sweep(t, "drain", drained.run(t), 1, withinKnownHarm, harmsNobody(harm{breaches{p2: 25}, 35, 40}))
}

// The promise to resume rests on the next group, from the standby's end and not from the stalled source's last frame.
func TestAFullEdgeOutlastsAStallAtTheEndOfALeadingStandbysGroup(t *testing.T) {
	t.Parallel()
	for skew, position := range map[int]int{-210: 81, -226: 84, -323: 78, -338: 80} {
		sweep(t, fmt.Sprint(skew), brief(skew, "stall", position, newsViewers+"count: 90, join: 1s..8s").run(t), 1, "", servesUnharmed(55, 14))
	}
	paused := crowd{seconds: 26, skewMS: -244, viewers: []string{newsViewers + "count: 90, join: 1s..8s"}, faults: []string{"do: pause, relays: [a], at: 16s, position: 83%"}}
	sweep(t, "its relay pauses", paused.run(t), 1, "", servesUnharmed(55, 14))
}

func TestAFullCoreOutlastsTheStallOfEverySourceAtItsWorstSeed(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, withinKnownHarm) // any change in the order of events may bring it out or hide it
	harmsNobody(harm{skipped: 10, glitches: 10})(t, run(t, world.Run{Scenario: "testdata/full-core.yaml", Seed: 901}))
}

func TestAFullCoreOutlastsTheStallOfEverySource(t *testing.T) {
	t.Parallel()
	sweep(t, "full-core", world.Run{Scenario: "testdata/full-core.yaml"}, 1, "", func(t *testing.T, r *judge.Report) {
		if servesUnharmed(620, 14)(t, r); r.Refusals == 0 {
			t.Fatal("it was not full")
		}
	})
}

func TestAFullCoreOnQUICOutlastsThatWithMoversAndLossyLines(t *testing.T) {
	t.Parallel()
	sweep(t, "full-core", world.Run{Scenario: "testdata/full-core-quic.yaml"}, 1, "", func(t *testing.T, r *judge.Report) {
		if servesUnharmed(150, 20)(t, r); r.Refusals == 0 {
			t.Fatal("it was not full")
		}
	})
}

func TestHLSPlayersHoldTheirShareOfAFullEdge(t *testing.T) {
	t.Parallel()
	edge := crowd{
		seconds: 40, faults: []string{"do: stall, sources: {role: active}, at: 30s, position: 95%"},
		viewers: []string{newsViewers + "count: 40, hls: 100%, join: 6s..8s", newsViewers + "count: 74, join: 16s..20s"},
	}
	sweep(t, "stall", edge.run(t), 1, "", func(t *testing.T, r *judge.Report) {
		if servesUnharmed(70, 28)(t, r); playingBy(r, 28) > 86 {
			t.Fatalf("%d were admitted, where the port carries 95", playingBy(r, 28))
		}
	})
}

func TestHLSPlayersWhoAreSteeredFromADrainedEdgeKeepNewcomersOut(t *testing.T) {
	t.Parallel()
	site := crowd{
		edges: 2, seconds: 50, faults: []string{"do: drain, relays: [r0-1], at: 16s"},
		viewers: []string{"at: [r0-1], channels: [news], count: 40, hls: 100%, join: 6s..8s", "at: [r0-0], channels: [news], count: 74, join: 38s..42s"},
	}
	sweep(t, "drain", site.run(t), 1, "", func(t *testing.T, r *judge.Report) {
		if servesUnharmed(70, 48)(t, r); playingBy(r, 36) != 40 || playingBy(r, 48) > 86 {
			t.Fatalf("%d played after the drain, and %d at the end", playingBy(r, 36), playingBy(r, 48))
		}
	})
}
