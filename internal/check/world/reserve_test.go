package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestACrowdThatWaitedLeavesRoomForANeighboursViewers(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `\d+ were admitted, and only \d+ kept their picture`)
	waiting := crowd{edges: 2, viewers: []string{"count: 110, at: [r0], channels: [news], join: 6s..24s"}, faults: []string{
		"do: kill, sources: {role: both, channels: [news]}, at: 2s, for: 26s", "do: kill, relays: [r0-1], at: 56s, position: 50%",
	}}
	r := run(t, waiting.run(t))
	if before, after := playingBy(r, 56), playingBy(r, 68); after < before {
		t.Fatalf("%d were admitted, and only %d kept their picture", before, after)
	}
}
