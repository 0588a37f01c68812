package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestARelayThatHasJustStartedLeavesRoomForANeighboursViewers(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `\d+ played after the restart, and only \d+ kept their picture`)
	restarted := crowd{
		edges: 2, seconds: 60,
		viewers: []string{"count: 90, at: [r0], channels: [news], join: 1s..22s", "count: 300, at: [r0], channels: [news], join: 24s..28s, spare: false"},
		faults:  []string{"do: kill, relays: [r0-0], at: 30s, for: 1s", "do: kill, relays: [r0-1], at: 48s, position: 50%"},
	}
	r := run(t, restarted.run(t))
	if first, before, after := playingBy(r, 30), playingBy(r, 48), playingBy(r, 58); first <= after && after < before {
		t.Fatalf("%d played after the restart, and only %d kept their picture", before, after)
	}
}
