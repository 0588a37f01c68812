package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// expectWhole wants a relay to have had each group within a quarter of a second after its end, or after a time.
func (w *world) expectWhole(relay int, first, last int, after time.Duration) {
	w.t.Helper()
	for seq := first; seq <= last; seq++ {
		w.until(max(time.Duration(seq+1)*groupLength-groupLength/groupFrames, after) + 250*time.Millisecond)
		if got := w.relays[relay].received(); !strings.Contains(got, fmt.Sprint(seq, ":4")) {
			w.t.Errorf("relay %d lacks group %d: %q", relay, seq, got)
		}
	}
}

// The first relay still runs, as it does while HLS players and transit traffic leave.
func TestADrainingRelayTakesBackASourceThatHasNowhereElse(t *testing.T) {
	for name, fail := range map[string]func(*relay){"crash": (*relay).crash, "pause": func(r *relay) { r.freeze(time.Minute) }} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				_, track := w.publisher()
				go w.encode(track, 12)
				w.until(5 * time.Second)
				go w.relays[0].server.Drain(w.ctx)
				w.until(13200 * time.Millisecond)
				fail(w.relays[1])
				w.expectWhole(0, 6, 14, 14*time.Second)
				if lives := len(w.relays[0].lives); lives != 2 {
					t.Errorf("it connected to the draining relay %d times", lives)
				}
			})
		})
	}
}

func TestANewSourceUsesADrainingRelayOnlyWhileItHasNoOther(t *testing.T) {
	for _, hasOther := range []bool{true, false} {
		inWorld(t, 2, func(w *world) {
			w.relays[0].server.Drain(w.ctx)
			if !hasOther {
				w.relays[1].crash()
			}
			_, track := w.publisher()
			go w.encode(track, 12)
			if hasOther {
				w.expectWhole(1, 0, 4, 0)
				w.expectReceived(0, "")
				return
			}
			w.expectWhole(0, 0, 4, 0)
			w.relays[1].restart()
			w.expectWhole(1, 6, 7, 0)
			if w.relays[0].server.Await(w.ctx); time.Since(w.start) > 20*time.Second {
				t.Errorf("it held the drain until %v", time.Since(w.start))
			}
		})
	}
}

func TestASourceThatABalancerSendsBackKeepsItsConnectionToADrainingRelay(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		_, track := w.publisherThrough(w.behindBalancer(time.Hour))
		go w.encode(track, 12)
		w.until(3 * time.Second)
		go w.relays[0].server.Drain(w.ctx)
		w.until(11900 * time.Millisecond)
		w.expectReceived(0, "0:4 1:4 2:4 3:4 4:4 5:4")
		if lives := len(w.relays[0].lives); lives != 1 {
			t.Errorf("it connected %d times", lives)
		}
	})
}

func TestASourceStaysAtItsDrainingRelayWhileItsOtherDrainsToo(t *testing.T) {
	for name, fail := range map[string]func(*relay){"crash": (*relay).crash, "pause": func(r *relay) { r.freeze(time.Minute) }} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				_, track := w.publisher()
				go w.encode(track, 14)
				w.until(3 * time.Second)
				w.relays[1].server.Drain(w.ctx)
				go w.relays[0].server.Drain(w.ctx)
				w.expectWhole(0, 0, 8, 0)
				if first, other := len(w.relays[0].lives), len(w.relays[1].lives); first != 1 || other != 0 {
					t.Errorf("it connected to its relays %d and %d times", first, other)
				}
				fail(w.relays[0])
				w.expectWhole(1, 9, 12, 21*time.Second)
			})
		})
	}
}

// The first relay is cut off from the rest of the mesh, where the source's only other relay drains.
func TestADrainingRelayServesItsSideOfACut(t *testing.T) {
	for name, c := range map[string]struct {
		drains         int
		drainAt, cutAt time.Duration
		knows          bool // the draining relay counts as cut off too
	}{
		"the other drains first":               {1, 3 * time.Second, 5 * time.Second, true},
		"the other drains first, and is whole": {1, 3 * time.Second, 5 * time.Second, false},
		"the other drains during the cut":      {1, 9 * time.Second, 5 * time.Second, true},
		"its own drains during the cut":        {0, 9 * time.Second, 5 * time.Second, true},
		"its own drains just before the cut":   {0, 3 * time.Second, 5 * time.Second, true},
		"its own has been left before the cut": {0, time.Second, 9 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				_, track := w.publisher()
				go w.encode(track, 30)
				draining, other := w.relays[c.drains], w.relays[1-c.drains]
				time.AfterFunc(c.drainAt, func() { draining.server.Drain(w.ctx) })
				w.until(c.cutAt)
				other.hub.SetSide("1-west", true)
				draining.hub.SetSide("3-east", c.knows)
				w.expectWhole(c.drains, int(c.cutAt/groupLength), 14, c.cutAt+time.Second)
				w.expectWhole(1-c.drains, int(c.cutAt/groupLength), 14, c.cutAt+time.Second)
				if lives := len(draining.lives); lives > 2 {
					t.Errorf("it connected to the draining relay %d times", lives)
				}

				w.all(func(r *relay) { r.hub.SetSide("4-all", false) })
				if draining.server.Await(w.ctx); time.Since(w.start) > 38*time.Second {
					t.Errorf("it held the drain until %v, though the cut had healed at 30 s", time.Since(w.start))
				}
				w.expectWhole(1-c.drains, 15, 21, 0)
			})
		})
	}
}

func TestASourceLeavesADrainingRelayForAnotherOnItsSideOfACut(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.relays[2].crash()
		w.relays[1].server.Drain(w.ctx)
		_, track := w.publisher()
		go w.encode(track, 20)
		w.until(5 * time.Second)
		w.relays[0].hub.SetSide("1-west", true)
		w.relays[1].hub.SetSide("3-east", true)
		w.expectWhole(1, 2, 6, 6*time.Second)
		w.relays[2].restart()
		w.relays[2].hub.SetSide("3-east", true)
		if w.relays[1].server.Await(w.ctx); time.Since(w.start) > 24*time.Second {
			t.Errorf("it held the drain until %v", time.Since(w.start))
		}
		w.expectWhole(2, 8, 14, 0)
		w.expectWhole(0, 0, 14, 0)
	})
}

// A relay also counts as cut off while any other is dead.
func TestTwoDrainingRelaysAreBothUsedOnlyAcrossACut(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.all(func(r *relay) { r.hub.SetSide("4-most", true) })
		_, track := w.publisher()
		go w.encode(track, 30)
		w.until(3 * time.Second)
		w.relays[1].server.Drain(w.ctx)
		go w.relays[0].server.Drain(w.ctx)
		w.until(17 * time.Second)
		w.expectReceived(1, "")
		w.relays[0].hub.SetSide("1-west", true)
		w.relays[1].hub.SetSide("3-east", true)
		w.expectWhole(1, 8, 20, 18500*time.Millisecond)
		w.expectWhole(0, 0, 20, 0)
		if first, other := len(w.relays[0].lives), len(w.relays[1].lives); first != 1 || other != 1 {
			t.Errorf("it connected to its relays %d and %d times", first, other)
		}
	})
}
