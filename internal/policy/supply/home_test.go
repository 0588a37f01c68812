package supply_test

import (
	"errors"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/policy/supply"
)

// away returns a pair's source whose first relay has drained at 10 s.
func away(copies float64) *world {
	w := newWorld(copies)
	w.paired = true
	w.until(10*time.Second, false)
	w.relays[0].conn.Draining(w.now)
	return w
}

func (w *world) crash(r *relay) {
	r.conn.Down(w.now, supply.Failure{Err: errors.New("crashed")})
}

func (w *world) expectAt(t *testing.T, relay string) {
	t.Helper()
	if c := w.policy.Current(); c == nil || c.Relay != relay {
		t.Errorf("at %v the source is not at %s, having dialled %v", w.now.Sub(w.start), relay, w.dials)
	}
}

func TestAPairsSourceGoesHomeWithNoLateGroup(t *testing.T) {
	w := away(2.5)
	w.until(10*time.Minute, false)
	w.expect(t, "a b a", 1)
	w.expectAt(t, "a")
	left := int(w.relays[1].hungUp.Sub(w.start) / period)
	w.relays[1].expectTimely(t, 7, left-1, 150*time.Millisecond)
	w.relays[2].expectTimely(t, left-4, 290, 150*time.Millisecond)
}

func TestALoneSourceStaysWhereItIs(t *testing.T) {
	w := away(4)
	w.paired = false
	w.until(10*time.Minute, false)
	w.expect(t, "a b", 1)
}

func TestALineWithNoRoomForTwoCopiesKeepsItsSourceAwayAndUnharmed(t *testing.T) {
	for _, copies := range []float64{1.2, 1.5, 1.9} {
		w := away(copies)
		w.until(time.Hour, false)
		w.expectAt(t, "b")
		w.relays[1].expectTimely(t, 7, 1790, 150*time.Millisecond)
		if len(w.dials) > 11 {
			t.Errorf("a line of %v copies was tried %d times in an hour", copies, len(w.dials)-2)
		}
	}
}

func TestAHomeThatKeepsFailingIsSeldomTried(t *testing.T) {
	w, crashes := away(4), 0
	for at := 20 * time.Second; at < time.Hour; at += 20 * time.Second {
		if w.until(at, false); w.policy.Current().Relay == "a" {
			crashes++
			w.crash(w.relays[len(w.relays)-1])
		}
	}
	if crashes < 2 || crashes > 9 {
		t.Errorf("the source went back %d times in an hour", crashes)
	}
}

func TestTheCopyOnItsWayHomeTakesOverFromARelayThatCrashes(t *testing.T) {
	w := away(4)
	w.until(25*time.Second, false)
	w.expect(t, "a b a", 2)
	w.crash(w.relays[1])
	w.until(time.Minute, false)
	w.expect(t, "a b a", 1)
	w.relays[2].expectTimely(t, 11, 28, 150*time.Millisecond)
}

func TestAHomeThatFailsWhileItIsTriedCostsNothing(t *testing.T) {
	for name, fail := range map[string]func(*world, *relay){
		"crash": (*world).crash,
		"pause": func(_ *world, r *relay) { r.paused = true },
		"cut":   func(w *world, r *relay) { r.misses = w.now.Add(time.Minute) },
		"drain": func(w *world, r *relay) { r.conn.Draining(w.now) },
	} {
		t.Run(name, func(t *testing.T) {
			w := away(4)
			w.until(25*time.Second, false)
			fail(w, w.relays[2])
			w.until(40*time.Second, false)
			w.expect(t, "a b a", 1)
			w.expectAt(t, "b")
			w.relays[1].expectTimely(t, 7, 18, 150*time.Millisecond)
		})
	}
}

func TestASourceWhoseHomeFailsJustAfterTheMoveKeepsTheRelayThatWorks(t *testing.T) {
	for name, fail := range map[string]func(*world, *relay){
		"crash": (*world).crash,
		"pause": func(_ *world, r *relay) { r.paused = true },
		"drain": func(w *world, r *relay) { r.conn.Draining(w.now) },
	} {
		t.Run(name, func(t *testing.T) {
			w, at := away(4), 20*time.Second
			for w.until(at, false); w.policy.Current().Relay != "a"; at += time.Second {
				w.until(at, false)
			}
			fail(w, w.relays[2])
			w.until(at+15*time.Second, false)
			if w.expectAt(t, "b"); !w.relays[1].hungUp.IsZero() {
				t.Errorf("it hung up on the relay that works, and dialled %v", w.dials)
			}
		})
	}
}
