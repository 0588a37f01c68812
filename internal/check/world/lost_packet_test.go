package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/check/world"
)

// The line brings each group in time, but with less than a round trip to spare.
func TestALostPacketCostsAStockViewerNoLaterGroup(t *testing.T) {
	t.Parallel()
	const scenario = `
duration: 36s
mesh:
  relays: [a]
channels: [{name: tv, bitrate: 1Mbit, sources: [{at: [a]}]}]
viewers: [{name: v, count: 8, at: [a], join: 5s..9s, stock: 100%, line: {rate: 1600kbit, rtt: 200ms, loss: 0.1%}}]
`
	file := saved(t, scenario)
	t.Run("seed 1", func(t *testing.T) {
		if r := run(t, world.Run{Scenario: file, Seed: 1}); r.Missed+harmOf(r).p3 > 0 || r.Groups == 0 {
			t.Fatalf("%d groups were missed, and %d were stale:\n%v", r.Missed, harmOf(r).p3, r)
		}
	})
	t.Run("16 seeds", func(t *testing.T) { missesNothing(t, file, 16) })
}

func TestLossAloneCostsNoGroupOnTheWorstLineOfTheTargets(t *testing.T) {
	t.Parallel()
	missesNothing(t, scenarios+"lines/early-fault.yaml", 8)
}

// missesNothing runs so many seeds. Two losses in turn still cost a group in about one run of 40, so the mark allows one in eight.
func missesNothing(t *testing.T, scenario string, seeds uint64) {
	knownbug.Sometimes(t, withinKnownHarm)
	var missed []uint64
	for seed := *firstSeed + 1; seed <= *firstSeed+seeds; seed++ {
		r := run(t, world.Run{Scenario: scenario, Seed: seed})
		if h := harmOf(r); h.p1+h.p3+h.p4 > 0 || r.Groups == 0 {
			t.Fatalf("seed %d: %v", seed, r)
		}
		if r.Missed > 0 {
			missed = append(missed, seed)
		}
	}
	switch {
	case uint64(len(missed)) > seeds/8:
		t.Fatalf("seeds %v missed groups", missed)
	case len(missed) > 0:
		t.Fatalf("no more harm than is known: seeds %v missed groups", missed)
	}
}
