package move_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/policy/move"
)

// resumed runs until the next group, and returns how long that took.
func (w *world) resumed() move.Time {
	from, had := w.now, w.last
	for w.last == had && w.now < from+60_000 {
		w.until(w.now - joinsAt + step)
	}
	return w.now - from
}

// crowded has a site of three relays and one elsewhere, each with so many viewers.
func crowded(t *testing.T, viewers int, seed uint32) *world {
	t.Helper()
	w := newWorld(t, "abcz", "az", move.Config{InOrder: true, Spare: move.SpareNever, Seed: 1 + seed*40_503})
	w.site("abc")
	w.each("abcz", func(r *relay) { r.viewers = viewers })
	w.watch()
	return w
}

// The relays that live answer at once here, so only the policy's own waits count.
func TestACrowdResumesInTimeWhateverItsFirstDialMeets(t *testing.T) {
	for name, strike := range map[string]func(w *world){
		"pause":           func(w *world) { w.pause("a", forever) },
		"silent-site":     func(w *world) { w.pause("abc", forever) },
		"full-neighbours": func(w *world) { w.pause("a", forever); w.each("bc", func(r *relay) { r.refuses = move.Full }) },
	} {
		for _, viewers := range []int{400, 25_000} {
			for position := move.Time(20); position < period; position += 100 {
				for seed := range uint32(10) {
					w := crowded(t, viewers, seed)
					w.until(20_000 + position)
					strike(w)
					if took := w.resumed(); took > 3000 {
						t.Fatalf("%s, %d viewers, at %d: took %d ms", name, viewers, position, took)
					}
					if viewers > 400 && position == 20 && seed == 0 {
						w.share("crowd-" + name)
					}
				}
			}
		}
	}
}

func TestTheThirdWaveComesInTime(t *testing.T) {
	for position := move.Time(20); position < period; position += 100 {
		w := newWorld(t, "abcdz", "abcdz", inOrder)
		w.watch()
		w.until(6000 + position)
		w.pause("abcd", forever)
		if took := w.resumed(); took > 3000 {
			t.Errorf("at %d: took %d ms", position, took)
		}
	}
}

func TestTheOneGoodRelayOfALongListIsFoundInTime(t *testing.T) {
	const listed = "abcdefghijkz"
	for _, browser := range []bool{false, true} {
		for position := move.Time(20); position < period; position += 100 {
			w := newWorld(t, listed, listed, inOrder)
			w.browser = browser
			w.watch()
			w.until(6000 + position)
			w.each(strings.TrimSuffix(listed, "z"), func(r *relay) { r.cutOff = true })
			if took := w.resumed(); took > 3000 {
				t.Errorf("browser %v, at %d: took %d ms", browser, position, took)
			}
			if browser && position == 20 {
				w.share("long-list")
			}
		}
	}
}

// Each channel searches for itself, and keeps open the connections that the others have given up.
func TestSeveralChannelsFindTheOneGoodRelayOfALongListInTime(t *testing.T) {
	for _, listed := range []string{"abcdefghiz", "abcdefghijkz"} {
		for _, channels := range []int{2, 4} {
			for _, browser := range []bool{false, true} {
				for position := move.Time(20); position < period; position += 100 {
					w := newWorld(t, listed, listed, inOrder)
					w.browser = browser
					w.watch()
					for i := 1; i < channels; i++ {
						w.tell(move.Event{Kind: move.Watch, Sub: catalog + i, Channel: fmt.Sprint("tv", i), Budget: 4000})
					}
					w.until(6000 + position)
					w.each(strings.TrimSuffix(listed, "z"), func(r *relay) { r.cutOff = true })
					others := len(w.others)
					if took := w.resumed(); took > 3000 {
						t.Errorf("%s, %d channels, browser %v, at %d: took %d ms", listed, channels, browser, position, took)
					}
					if w.until(9000 + position); len(w.others)-others < channels-1 || slices.Contains(w.others, "unavailable") {
						t.Errorf("%s, %d channels, browser %v, at %d: the others got %v", listed, channels, browser, position, w.others[others:])
					}
					if browser && position == 20 && channels == 2 && len(listed) == 10 {
						w.share("long-list-two-channels")
					}
				}
			}
		}
	}
}

// Tries grow far apart in a long outage, so only a request that is already waiting finds the relay in time.
func TestAnyRelayOfALongListIsFoundInTimeWhenItHeals(t *testing.T) {
	const listed = "abcdefghijkl"
	for _, healed := range listed {
		for _, browser := range []bool{false, true} {
			for _, outage := range []move.Time{8000, 25_000, 60_000} {
				w := newWorld(t, listed, listed, inOrder)
				w.browser = browser
				w.watch()
				w.until(6000)
				w.each(listed, func(r *relay) { r.cutOff = true })
				w.until(6000 + outage)
				w.relay(string(healed)).cutOff, w.story = false, nil
				if w.until(9000 + outage); !slices.ContainsFunc(w.story, func(e string) bool { return strings.Contains(e, "@") }) {
					t.Errorf("after %d ms, browser %v: nothing came from %c", outage, browser, healed)
				}
				if healed == 'e' && browser && outage == 25_000 {
					w.share("long-list-heals")
				}
			}
		}
	}
}

func TestTheOneGoodRelayAmongSilentAndCutOffOnesIsFoundInTime(t *testing.T) {
	const listed = "abcdefghijkz"
	for _, silent := range []string{"bdfhj", "bcde", "a", "acegik", "efgh"} {
		for position := move.Time(20); position < period; position += 200 {
			w := newWorld(t, listed, listed, inOrder)
			w.browser, w.tellsBrowsers = true, true
			w.watch()
			w.until(6000 + position)
			w.each(strings.TrimSuffix(listed, "z"), func(r *relay) { r.cutOff = true })
			w.pause(silent, forever)
			if took := w.resumed(); took > 3000 {
				t.Fatalf("%s silent, at %d: took %d ms", silent, position, took)
			}
		}
	}
}

func TestOneOfManySilentRelaysIsFoundInTimeWhenItWakes(t *testing.T) {
	const listed = "abcdefghijklmn"
	for _, wakes := range listed {
		for outage := move.Time(6000); outage <= 30_000; outage += 4000 {
			w := newWorld(t, listed, listed, inOrder)
			w.watch()
			w.until(6000)
			w.pause(listed, forever)
			w.until(6000 + outage)
			w.relay(string(wakes)).thaw = 0
			if took := w.resumed(); took > 6000 {
				t.Fatalf("%c wakes after %d ms: took %d ms", wakes, outage, took)
			}
			if wakes == 'j' && outage == 10_000 {
				w.share("one-of-many-wakes")
			}
		}
	}
}

// A path counts from 3 s after it heals, and playback has 3 s more.
func expectReturn(t *testing.T, name string, during func(*world), back func(*world)) {
	t.Helper()
	for _, viewers := range []int{400, 3000, 25_000} {
		for outage := move.Time(5000); outage <= 60_000; outage += 5000 {
			for seed := range uint32(5) {
				w := crowded(t, viewers, seed)
				w.until(4500)
				w.pause("abcz", forever)
				for w.now < joinsAt+4500+outage {
					w.until(w.now - joinsAt + 100)
					during(w)
				}
				back(w)
				if took := w.resumed(); took > 6000 {
					t.Fatalf("%d viewers, after %d ms: took %d ms", viewers, outage, took)
				}
				if name != "" && viewers == 25_000 && outage == 40_000 && seed == 0 {
					w.share("crowd-" + name)
				}
			}
		}
	}
}

// drop ends the connections that match.
func (w *world) drop(cause move.Cause, match func(*conn) bool) {
	for _, c := range slices.Clone(w.conns) {
		if match(c) {
			w.tell(move.Event{Kind: move.Down, Conn: c.id, Cause: cause})
		}
	}
}

func TestACrowdFindsARelayThatWakes(t *testing.T) {
	expectReturn(t, "wakes", func(*world) {}, func(w *world) { w.relay("a").thaw = 0 })
}

func TestACrowdFindsARelayThatRestarts(t *testing.T) {
	expectReturn(t, "restarts", func(*world) {}, func(w *world) {
		w.each("abcz", func(r *relay) { r.thaw = 0 })
		w.drop(move.Lost, func(*conn) bool { return true })
	})
}

// expectReturnOnQUIC has the connections that match end when they have had no answer for some seconds.
func expectReturnOnQUIC(t *testing.T, name string, ends func(*conn) bool) {
	t.Helper()
	seen := map[*conn]move.Time{}
	expectReturn(t, name, func(w *world) {
		w.drop(move.Silent, func(c *conn) bool {
			if seen[c] == 0 {
				seen[c] = w.now
			}
			return ends(c) && w.now-seen[c] > 5000
		})
	}, func(w *world) { w.relay("a").thaw = 0 })
}

// The Go library's dials wait for a relay that is absent.
func TestACrowdOnQUICFindsARelayThatWakes(t *testing.T) {
	expectReturnOnQUIC(t, "wakes-on-quic", func(c *conn) bool { return c.up })
}

// A browser ends its dials too, so none can wait for the relay.
func TestACrowdOfBrowsersFindsARelayThatWakes(t *testing.T) {
	knownbug.Always(t, `\d+ viewers, after \d+ ms: took`)
	expectReturnOnQUIC(t, "", func(*conn) bool { return true })
}

func TestAViewerThatWasWatchingIsBackSoonAfterALongOverload(t *testing.T) {
	for full := move.Time(10_000); full < 120_000; full += 7000 {
		w := newWorld(t, "ab", "ab", inOrder)
		w.watch()
		w.until(3000)
		w.each("ab", func(r *relay) { r.refuses = move.Full })
		w.drop(move.Lost, func(*conn) bool { return true })
		w.until(full)
		w.relay("b").refuses = ""
		if took := w.resumed(); took > 6000 {
			t.Errorf("after %d ms: took %d ms", full, took)
		}
		if full == 17_000 {
			w.share("overload")
		}
	}
}

func TestARefusedNewcomerIsLetInSoonAfterThereIsRoom(t *testing.T) {
	for full := move.Time(10_000); full < 120_000; full += 7000 {
		w := newWorld(t, "a", "a", inOrder)
		w.relay("a").refuses, w.relay("a").retry = move.Full, 5000
		w.watch()
		w.until(full)
		w.relay("a").refuses = ""
		if took := w.resumed(); took > 10_000 {
			t.Fatalf("after %d ms: took %d ms", full, took)
		}
	}
}

func TestOneRelayWithOldKeysDoesNotEndAWatchWhoseRelayRestarts(t *testing.T) {
	w := newWorld(t, "ab", "ab", inOrder)
	w.relay("b").refuses = move.Rejected
	w.watch()
	w.until(3000)
	w.relay("a").refuses = move.Gone
	w.until(15_000)
	w.relay("a").refuses = ""
	w.until(17_000)
	w.expect("events", w.story, "1@a 2@a unavailable 8@a 9@a")
	w.share("old-keys")
}

func TestAJammedLineIsAskedForFewerCopies(t *testing.T) {
	w := newWorld(t, "abcd", "abcd", inOrder)
	w.size, w.line = 1_500_000, 2500
	w.watch()
	w.until(30_000)
	if n := strings.Count(w.trace.String(), `"kind":"subscribe"`); n > 9 {
		t.Errorf("%d requests in 30 s", n)
	}
	w.share("jam")
}

// watchMore adds media tracks to the channel.
func (w *world) watchMore(tracks int) {
	for i := range tracks {
		w.tell(move.Event{Kind: move.Watch, Sub: catalog + 1 + i, Channel: "tv", Budget: 4000})
	}
}

// Each track has a contest when it moves, on any line.
func TestAViewerOfManyTracksTakesNoMoveForAJam(t *testing.T) {
	for _, tracks := range []int{1, 3, 8} {
		for position := move.Time(20); position < period; position += 100 {
			w := newWorld(t, "abcdef", "abcdef", inOrder)
			w.ahead, w.size, w.line = true, 400_000, 24_000*tracks
			w.watch()
			w.watchMore(tracks - 1)
			w.until(6000 + position)
			w.pause("ab", forever)
			w.until(14_000 + position)
			w.each("cd", func(r *relay) { r.cutOff = true })
			w.until(25_000)
			if got := len(w.story) + len(w.others); got != 13*tracks {
				t.Errorf("%d tracks, at %d: %d groups of %d", tracks, position, got, 13*tracks)
			}
			if tracks == 3 && position == 1020 {
				w.share("no-jam")
			}
		}
	}
}

func TestNoticesThatWaitBehindOtherTracksDoNotDelayAMove(t *testing.T) {
	leaves := func(tracks int) move.Time {
		w := newWorld(t, "abcd", "abcd", inOrder)
		w.serial, w.size, w.line = true, 400_000/tracks, 10_000
		w.watch()
		w.watchMore(tracks - 1)
		w.until(9000)
		w.pause("a", forever)
		for at := move.Time(9000); len(w.dials) == 1 && at < 12_000; at += step {
			w.until(at)
		}
		left := w.now - joinsAt
		w.until(13_000)
		w.expectPlaying("b", 1000)
		if tracks == 4 {
			w.share("queued-notices")
		}
		return left
	}
	if one, four := leaves(1), leaves(4); four > one+2*step { // a notice comes a step after the last bytes, and slack is twice that
		t.Errorf("a viewer of four tracks dialled at %d ms, and one of a single track of the same bitrate at %d", four, one)
	}
}

func TestAllTracksLeaveASilentRelayTogetherAfterAJam(t *testing.T) {
	w := newWorld(t, "abcd", "abcd", inOrder)
	w.size, w.line = 1_500_000, 2500
	w.watch()
	w.until(22_000)
	w.line = 1e6
	w.watchMore(3)
	w.until(25_000)
	_, home, _ := strings.Cut(w.story[len(w.story)-1], "@")
	w.pause(home, forever)
	had := len(w.story) + len(w.others)
	if w.until(27_900); len(w.story)+len(w.others) != had+4 {
		t.Errorf("got %v and %v", w.story, w.others)
	}
	w.share("jam-tracks")
}

// A catalog needs no seat, so a full relay serves it to a newcomer whose picture it refuses.
func TestACatalogDoesNotMakeANewcomerAMover(t *testing.T) {
	w := newWorld(t, "ab", "ab", inOrder)
	w.tell(move.Event{Kind: move.Watch, Sub: catalog, Channel: "tv", Budget: 4000})
	w.until(500)
	w.relay("a").verdict = move.Full
	w.watch()
	w.until(6000)
	if trace := w.trace.String(); w.states == 0 || w.last == 0 || strings.Contains(trace, `"purpose":"move"`) {
		t.Errorf("it had %d catalogs and played %v:\n%s", w.states, w.story, trace)
	}
	w.share("catalog-first")
}

// Newcomers have been asking all along, and take what is open to them as soon as a relay returns.
func TestAViewerThatWasWatchingComesBeforeNewcomersAfterAnOutage(t *testing.T) {
	for outage := move.Time(5000); outage <= 65_000; outage += 15_000 {
		w := newWorld(t, "ab", "ab", inOrder)
		w.watch()
		w.until(3000)
		w.each("ab", func(r *relay) { r.refuses = move.Gone })
		w.until(3000 + outage)
		w.relay("b").refuses, w.relay("b").onlyMovers = "", true
		if took := w.resumed(); took > 3000 {
			t.Errorf("after %d ms: took %d ms", outage, took)
		}
		if outage == 20_000 {
			w.share("before-newcomers")
		}
	}
}

func TestAPauseInAnOutageKeepsNoViewerAtEveryRelayOfALongList(t *testing.T) {
	const listed = "abcdefghijklmnop"
	held := func(pause move.Time) int {
		w := newWorld(t, listed, listed, inOrder)
		w.watch()
		w.until(5000)
		w.each(listed, func(r *relay) { r.verdict = move.Unavailable })
		w.pause("a", pause)
		w.until(120_000)
		return len(w.conns)
	}
	if with, without := held(4000), held(0); with > without {
		t.Errorf("it holds %d connections, and %d with no pause", with, without)
	}
}
