package move_test

import (
	"testing"

	"github.com/hitless/hitless/internal/clients/move"
)

func TestTheFirstOfManySilentRelaysToWakeIsFoundWithinThreeSeconds(t *testing.T) {
	const listed = "abcdefgh"
	var slowest move.Time
	for _, wakes := range listed {
		w := newWorld(t, listed, listed, inOrder)
		w.watch()
		w.until(6000)
		w.pause(listed, forever)
		w.until(16_000)
		w.relay(string(wakes)).thaw = 0
		slowest = max(slowest, w.resumed())
	}
	if slowest > 3000 {
		t.Errorf("the slowest took %d ms", slowest)
	}
}
