package move_test

import (
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/clients/move"
)

// A relay that is asked for a channel with no source says that it is cut off, before it says unavailable.
func TestAViewerOfAChannelWithNoSourceLeavesADrainingRelay(t *testing.T) {
	w := newWorld(t, "ab", "ab", inOrder)
	w.watch()
	w.until(5000)
	w.relay("a").verdict, w.relay("b").cutOff = move.Unavailable, true
	w.until(11_000)
	w.relay("b").verdict = move.Unavailable
	w.until(20_000)
	w.relay("a").draining = true
	if w.until(20_100); slices.ContainsFunc(w.conns, func(c *conn) bool { return c.relay.name == "a" }) {
		t.Error("it is still connected to the relay that drains")
	}
	w.share("drain-with-no-source")
}
