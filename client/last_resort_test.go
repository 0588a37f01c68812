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
