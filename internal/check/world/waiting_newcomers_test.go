package world_test

import "testing"

// Those who wait for a seat, and are then refused, must not get in on a spare.
func TestARushOfNewcomersLeavesAPairItsReserve(t *testing.T) {
	t.Parallel()
	rush := crowd{
		edges: 2, seconds: 30, viewers: []string{newsViewers + "count: 250, join: 4s..10s"},
		faults: []string{"do: kill, relays: [r0-1], at: 22s"},
	}
	r := run(t, rush.run(t))
	if before, after := playingBy(r, 22), playingBy(r, 28); before < fullPair || after < before {
		t.Fatalf("%d played before the crash, and %d after:\n%v", before, after, r)
	}
	keepsPromises(t, r, breaches{})
}
