package world_test

import (
	"testing"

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
	r := run(t, world.Run{Scenario: saved(t, scenario), Seed: 1})
	if stale := harmOf(r).p3; r.Missed+stale > 0 || r.Groups == 0 {
		t.Fatalf("%d groups were missed, and %d were stale:\n%v", r.Missed, stale, r)
	}
}
