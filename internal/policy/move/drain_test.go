package move_test

import (
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/policy/move"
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

func TestAViewerWhomItsSuccessorRefusesLeavesADrainingRelayForAnother(t *testing.T) {
	for _, away := range []move.Time{0, 3000} {
		w := newWorld(t, "abc", "abc", inOrder)
		w.site("abc")
		w.relay("a").parks = true
		w.watch()
		w.until(9000)
		w.relay("b").verdict, w.relay("b").retry, w.relay("c").refuses = move.Full, 500, move.Gone
		w.relay("a").draining = true
		w.until(9000 + away)
		w.relay("c").refuses = ""
		w.until(25_000)
		w.expectPlaying("c", 100)
		if away > 0 {
			w.share("drain-past-a-full-successor")
		}
	}
}

func TestAViewerWithOneAddressDialsItAgainWhenItsRelayDrains(t *testing.T) {
	w := newWorld(t, "a", "a", inOrder)
	w.watch()
	w.until(5000)
	w.relay("a").draining = true
	w.relays[0] = &relay{name: "a", refuses: move.Gone} // until the balancer has noticed
	w.until(8000)
	w.relay("a").refuses = ""
	w.until(15_000)
	if w.expectPlaying("a", 100); len(w.conns) != 1 || w.conns[0].relay.draining || len(w.dials) > 7 {
		t.Errorf("after %d dials it has %d connections, and the first is to %+v", len(w.dials), len(w.conns), w.conns[0].relay)
	}
	w.share("drain-behind-a-balancer")
}
