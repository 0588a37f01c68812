package move_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/policy/move"
)

// Every relay but one is cut off, and that one is silent for a while: with the viewer's whole line, or alone.
func TestTheOnlyRelayWithAPathIsFoundAgainAfterASilence(t *testing.T) {
	fromF := func(event string) bool { return strings.HasSuffix(event, "@f") }
	for _, silent := range []string{"abcdef", "f"} {
		for _, browser := range []bool{false, true} {
			for lasts := move.Time(3000); lasts < 40_000; lasts += 300 {
				w := newWorld(t, "abcdef", "abcdef", inOrder)
				w.browser = browser
				w.tell(move.Event{Kind: move.Watch, Sub: catalog, Channel: "tv", Budget: 4000})
				w.tell(move.Event{Kind: move.Watch, Sub: 3, Channel: "tv", Budget: 4000})
				w.watch()
				w.until(4000)
				w.each("abcde", func(r *relay) { r.cutOff = true })
				w.until(12_500)
				w.pause(silent, lasts)
				w.until(12_500 + lasts)
				w.story, w.others = nil, nil
				if w.until(15_500 + lasts); !slices.ContainsFunc(w.story, fromF) || !slices.ContainsFunc(w.others, fromF) {
					t.Errorf("%s silent for %d ms, browser %v: got %v and %v", silent, lasts, browser, w.story, w.others)
				}
				if silent != "f" && !browser && lasts == 9000 {
					w.share("line-freezes-among-cut-off-relays")
				}
			}
		}
	}
}

// Every relay is cut off, the viewer's line freezes meanwhile, and later one of them heals.
func TestARelayThatHealsIsFoundThoughTheLineFrozeInTheOutage(t *testing.T) {
	for _, healed := range []string{"a", "c", "f"} {
		for _, browser := range []bool{false, true} {
			for lasts := move.Time(3000); lasts < 12_000; lasts += 1000 {
				w := newWorld(t, "abcdef", "abcdef", inOrder)
				w.browser = browser
				w.tell(move.Event{Kind: move.Watch, Sub: catalog, Channel: "tv", Budget: 4000})
				w.watch()
				w.until(4000)
				w.each("abcdef", func(r *relay) { r.cutOff = true })
				w.until(14_000)
				w.pause("abcdef", lasts)
				w.until(40_000)
				w.relay(healed).cutOff, w.story = false, nil
				if w.until(43_000); len(w.story) == 0 {
					t.Errorf("frozen for %d ms, browser %v: nothing came from %s", lasts, browser, healed)
				}
				if healed == "c" && !browser && lasts == 7000 {
					w.share("relay-heals-after-the-line-froze")
				}
			}
		}
	}
}

const longList = "abcdefghijklmnop"

// Once the viewer's relay has said that there is no source, with no word of a cut, a silence hides nothing.
func TestAPauseInAnOutageCostsNoConnectionsAfterwards(t *testing.T) {
	for _, listed := range []string{longList[:8], longList} {
		for _, viewers := range []int{0, 5000} {
			for _, pause := range []struct{ from, lasts move.Time }{{5000, 4000}, {20_000, 30_000}} {
				w := newWorld(t, listed, listed, inOrder)
				w.each(listed, func(r *relay) { r.viewers = viewers })
				w.tell(move.Event{Kind: move.Watch, Sub: catalog, Channel: "tv", Budget: 4000})
				w.watch()
				w.until(5000)
				w.each(listed, func(r *relay) { r.verdict = move.Unavailable })
				w.until(pause.from)
				w.pause("a", pause.lasts)
				if w.until(30_000); len(listed) == 8 && viewers == 0 && pause.from == 5000 && pause.lasts == 4000 {
					w.share("pause-in-an-outage")
				}
				w.until(150_000)
				held := len(w.conns)
				w.each(listed, func(r *relay) { r.verdict = "" })
				if took := w.resumed(); held > 5 || took > 3000 {
					t.Errorf("%d relays of %d viewers, %+v: held %d connections, and took %d ms", len(listed), viewers, pause, held, took)
				}
			}
		}
	}
}

// A relay speaks of a cut only until it says unavailable, so a viewer that heard nothing then must allow for one.
func TestACutThatASilenceHidIsWaitedOutAtEveryRelay(t *testing.T) {
	for _, healed := range []string{"h", "p"} {
		for _, silence := range []move.Time{9000, 20_000} {
			w := newWorld(t, longList, longList, inOrder)
			w.watch()
			w.until(5000)
			w.pause(longList, silence)
			w.each(longList, func(r *relay) { r.verdict = move.Unavailable })
			w.until(150_000)
			w.relay(healed).verdict = ""
			if took := w.resumed(); took > 3000 {
				t.Errorf("after a silence of %d ms, %s was found in %d ms", silence, healed, took)
			}
		}
	}
}

// One that reaches the whole mesh has nothing to hide, so the viewer need wait only there.
func TestAnOutageThatBeganInASilenceIsWaitedOutAtFewRelays(t *testing.T) {
	for _, whole := range []string{longList, "h"} {
		for _, silence := range []move.Time{9000, 20_000} {
			w := newWorld(t, longList, longList, inOrder)
			w.each(whole, func(r *relay) { r.whole = true })
			w.watch()
			w.until(5000)
			w.pause(longList, silence)
			w.each(longList, func(r *relay) { r.verdict = move.Unavailable })
			if w.until(30_000); whole == "h" && silence == 9000 {
				w.share("outage-seen-whole")
			}
			w.until(150_000)
			held := len(w.conns)
			w.each(whole, func(r *relay) { r.verdict = "" })
			if took := w.resumed(); held > 5 || took > 3000 {
				t.Errorf("after a silence of %d ms, with %s whole: held %d connections, and took %d ms", silence, whole, held, took)
			}
		}
	}
}

// A browser that waits for a track's info is promised nothing, and so has to ask whether its relays live.
func TestACrowdWithNoPictureSeldomAsksWhetherItsRelaysLive(t *testing.T) {
	w := newWorld(t, "a", "a", inOrder)
	w.browser = true
	w.each("a", func(r *relay) { r.viewers, r.cutOff, r.verdict = 1000, true, move.Unavailable })
	w.watch()
	w.until(10_000)
	asks := func() int { return strings.Count(w.trace.String(), `"ask"`) }
	before := asks()
	if w.until(30_000); asks() == before || asks()-before > 6 {
		t.Errorf("it asked %d times in 20 s", asks()-before)
	}
	w.share("dark-crowd")
}

func TestACrowdWaitsOutAnOutageAtOneRelayOfItsSite(t *testing.T) {
	for _, viewers := range []int{100, 25_000} {
		w := parked(t, viewers)
		w.saysNoSource = true
		w.until(9000)
		w.each("abcz", func(r *relay) { r.verdict = move.Unavailable })
		w.until(60_000)
		waitsAt := 0
		for _, c := range w.conns {
			if c.relay.name != "z" && len(c.requests) > 0 {
				waitsAt++
			}
		}
		w.each("abcz", func(r *relay) { r.verdict = "" })
		if took := w.resumed(); (waitsAt == 1) != (viewers > 100) || took > 3000 {
			t.Errorf("among %d it waited at %d relays of its site, and took %d ms", viewers, waitsAt, took)
		}
		if viewers > 100 {
			w.share("crowd-in-an-outage")
		}
	}
}

// dialsAtADeadSite returns how many a viewer makes in 20 s, if it joined among so many and was later told of so many.
func dialsAtADeadSite(t *testing.T, joined, told int) (*world, int) {
	t.Helper()
	w := newWorld(t, "abc", "abc", inOrder)
	w.each("abc", func(r *relay) { r.viewers = joined })
	w.watch()
	w.until(5000)
	w.notice(w.conns[0], move.Event{Kind: move.Crowd, Viewers: told})
	w.until(9000)
	before := len(w.dials)
	w.each("abc", func(r *relay) { r.refuses = move.Gone })
	w.until(29_000)
	return w, len(w.dials) - before
}

func TestAViewerWhoCameEarlyLearnsOfItsCrowdAndSeldomDialsADeadSite(t *testing.T) {
	_, alone := dialsAtADeadSite(t, 10, 10)
	w, inCrowd := dialsAtADeadSite(t, 10, 25_000)
	w.each("abc", func(r *relay) { r.refuses = "" })
	if took := w.resumed(); inCrowd > 35 || alone < 2*inCrowd || took > 3000 {
		t.Errorf("it dialled %d times alone and %d in a crowd, and took %d ms", alone, inCrowd, took)
	}
	w.share("crowd-at-a-dead-site")
}
