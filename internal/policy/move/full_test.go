package move_test

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/policy/move"
)

func TestACrowdAsksNothingOfNeighboursThatItsRelayCallsFull(t *testing.T) {
	for name, strike := range map[string]func(*world){
		"late":   func(w *world) { w.relay("a").holds = 1500 },
		"silent": func(w *world) { w.pause("a", 1990) }, // too short for an alarm
	} {
		w := parked(t, 25_000)
		w.relay("z").refuses = move.Gone
		w.until(7000)
		w.relay("a").siteFull = true
		w.until(9500)
		w.requests = 0
		strike(w)
		if w.until(20_000); w.requests > 0 {
			t.Errorf("%s: %d requests", name, w.requests)
		}
		w.expectPlaying("a", 1500)
		w.share(fmt.Sprint("stays-", name))
	}
}

func TestAnAlarmOutweighsTheWordThatTheSiteIsFull(t *testing.T) {
	w := parked(t, 25_000)
	w.until(7000)
	w.relay("a").siteFull = true
	w.until(9000)
	w.pause("a", forever)
	w.until(13_000)
	w.expectPlaying("b", 100)
	w.share("stays-until-alarm")
}

func TestACrowdSitsOutTheLatenessThatItsRelayAllowsFor(t *testing.T) {
	w := parked(t, 25_000)
	w.relay("a").grace = 800
	w.until(9000)
	w.requests, w.relay("a").holds = 0, 800
	if w.until(20_000); w.requests > 0 {
		t.Errorf("%d requests", w.requests)
	}
	w.expectPlaying("a", 800)
	w.share("stays-for-grace")
}

func TestACrowdThatIsCutOffTriesNeighboursThatItsRelayCallsFull(t *testing.T) {
	w := parked(t, 25_000)
	w.relay("z").refuses = move.Gone
	w.until(9000)
	w.relay("a").siteFull, w.relay("a").cutOff = true, true
	if took := w.resumed(); took > 3000 {
		t.Errorf("took %d ms", took)
	}
	w.share("stays-not-for-a-cut")
}

func TestANewcomerPassesOverTheRelaysThatARefusalNames(t *testing.T) {
	w := newWorld(t, "abcz", "abcz", inOrder)
	w.each("abc", func(r *relay) { r.refuses, r.retry = move.Full, 20_000 })
	w.relay("a").alsoFull = []move.Neighbour{{Relay: "b"}, {Relay: "c"}}
	w.watch()
	w.until(3000)
	w.expect("dials", w.dials, "a z")
	w.share("also-full")
}

func TestANewcomerGivesUpAnUnansweredDialToARelayThatARefusalNames(t *testing.T) {
	w := newWorld(t, "ab", "ab", inOrder)
	w.pause("a", forever)
	w.each("b", func(r *relay) { r.refuses, r.retry, r.alsoFull = move.Full, 20_000, []move.Neighbour{{Relay: "a"}} })
	w.watch()
	if w.until(3000); len(w.conns) > 0 {
		t.Errorf("after dialling %v it still has %d connections", w.dials, len(w.conns))
	}
	w.share("also-deaf")
}

func TestAViewerWhoStoppedWatchingComesBackAsANewcomer(t *testing.T) {
	for pause, mover := range map[move.Time]bool{100: true, 8000: false} {
		w := newWorld(t, "ab", "ab", inOrder)
		w.watch()
		w.until(9000)
		w.tell(move.Event{Kind: move.Unwatch, Sub: 1})
		w.relay("a").refuses = move.Gone
		w.until(9000 + pause)
		w.last = 0
		w.watch()
		if w.until(10_000 + pause); len(w.conns) != 1 || w.conns[0].mover != mover {
			t.Errorf("after %d ms it dialled %v, and the last is %+v", pause, w.dials, w.conns[0])
		}
		w.share(fmt.Sprint("back-after-", pause))
	}
}
