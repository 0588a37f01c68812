package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestACrowdThatWaitedLeavesRoomForANeighboursViewers(t *testing.T) {
	t.Parallel()
	waiting := crowd{edges: 2, viewers: []string{"count: 110, at: [r0], channels: [news], join: 6s..24s"}, faults: []string{
		"do: kill, sources: {role: both, channels: [news]}, at: 2s, for: 26s", "do: kill, relays: [r0-1], at: 56s, position: 50%",
	}}
	r := run(t, waiting.run(t))
	if before, after := playingBy(r, 56), playingBy(r, 68); after < before {
		t.Fatalf("%d were admitted, and only %d kept their picture", before, after)
	}
}

func TestALullInTheBitrateLetsNobodyIntoANeighboursRoom(t *testing.T) {
	t.Parallel()
	const fans = "at: [r0], channels: [sport], "
	lull := crowd{
		edges: 2, seconds: 52, quiet: []string{"during: 10s..32s, share: 50%"},
		viewers: []string{fans + "count: 10, join: 1s..2s", fans + "count: 50, join: 20s..28s"}, faults: []string{"do: kill, relays: [r0-1], at: 42s, position: 50%"},
	}
	r := run(t, lull.run(t))
	if before, after := playingBy(r, 42), playingBy(r, 50); after < before || before < fullPair/2 {
		t.Fatalf("%d played, and %d kept their picture", before, after)
	}
}

func TestARisenBitrateLeavesRoomForANeighboursViewers(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `\d+ played, and only \d+ kept their picture`)
	risen := crowd{
		edges: 2, seconds: 44, quiet: []string{"during: 0s..12s, share: 60%"},
		viewers: []string{"count: 60, at: [r0], channels: [sport], join: 1s..8s"}, faults: []string{"do: kill, relays: [r0-1], at: 32s, position: 50%"},
	}
	r := run(t, risen.run(t))
	if before, after := playingBy(r, 32), playingBy(r, 42); after < before {
		t.Fatalf("%d played, and only %d kept their picture", before, after)
	}
}
