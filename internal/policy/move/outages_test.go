package move_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/policy/move"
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

func TestACrowdFindsTheFirstOfManySilentRelaysToWakeWithinThreeSeconds(t *testing.T) {
	knownbug.Always(t, `the slowest took \d+ ms`)
	const listed = "abcdefgh"
	var slowest move.Time
	for _, wakes := range listed {
		w := newWorld(t, listed, listed, inOrder)
		w.each(listed, func(r *relay) { r.viewers = 10_000 })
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

func TestAViewerOfEventsDoesNotBounceBetweenRelaysThatAreCutOff(t *testing.T) {
	w := newWorld(t, "ab", "ab", inOrder)
	w.each("ab", func(r *relay) { r.stalled, r.findsCut = true, 1000 })
	w.tell(move.Event{Kind: move.Watch, Sub: 1, Channel: "tv", Budget: 4000, Sparse: true})
	w.until(3000)
	w.each("ab", func(r *relay) { r.cutOff = true })
	if w.until(9000); w.requests != 2 {
		t.Errorf("%d requests", w.requests)
	}
	w.relay("b").cutOff = false
	if w.until(10_000); len(w.conns) != 1 || w.conns[0].relay.name != "b" || len(w.story) > 0 {
		t.Errorf("it holds %d connections, and said %v", len(w.conns), w.story)
	}
	w.share("events-cut-off")
}

func TestACrowdThatSharesAnOrderSpreadsOverOtherSites(t *testing.T) {
	for viewers, want := range map[int]int{400: 1, 600: 2, 25_000: 4} {
		reached := map[string]bool{}
		for seed := range uint32(30) {
			w := newWorld(t, "abwxyz", "abwxyz", move.Config{InOrder: true, Spare: move.SpareNever, Seed: 1 + seed*40_503})
			w.site("ab")
			w.each("ab", func(r *relay) { r.viewers = viewers })
			w.watch()
			w.until(3000)
			w.each("ab", func(r *relay) { r.cutOff = true })
			w.resumed()
			_, relay, _ := strings.Cut(w.story[len(w.story)-1], "@")
			if relay == "y" && !reached[relay] {
				w.share("crowd-spreads")
			}
			reached[relay] = true
		}
		if len(reached) != want {
			t.Errorf("a crowd of %d went to %v", viewers, reached)
		}
	}
}

func TestACrowdsOwnRelayTakesNoPlaceInTheSpread(t *testing.T) {
	const viewers = 300
	reached := map[string]int{}
	for seed := range uint32(viewers) {
		w := newWorld(t, "abxy", "abxy", move.Config{InOrder: true, Spare: move.SpareNever, Seed: 1 + seed*40_503})
		w.site("ab")
		w.each("ab", func(r *relay) { r.viewers = 25_000 })
		w.watch()
		w.until(3000)
		w.each("ab", func(r *relay) { r.cutOff = true })
		w.resumed()
		_, relay, _ := strings.Cut(w.story[len(w.story)-1], "@")
		reached[relay]++
	}
	if min(reached["x"], reached["y"]) < viewers*42/100 {
		t.Errorf("they went to %v", reached)
	}
}

func TestAHandshakeThatEndsJustInTimeIsKept(t *testing.T) {
	for queued := move.Time(2000); queued < 2400; queued += step {
		w := newWorld(t, "ab", "ab", inOrder)
		w.watch()
		w.until(3000)
		w.relay("a").refuses = move.Gone
		w.pause("b", queued)
		w.until(3000 + queued + step)
		shaken := slices.DeleteFunc(slices.Clone(w.conns), func(c *conn) bool { return !c.up })
		if w.until(6000); len(shaken) > 0 && !slices.Contains(w.conns, shaken[0]) {
			t.Errorf("it was closed after a wait of %d ms", queued)
		}
	}
}
