package move_test

import (
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/policy/move"
)

// cost is what one viewer asks of its relays in a minute.
type cost struct{ dials, requests, questions float64 }

// troubles are what a region of twelve relays, with 25,000 viewers each, may do for a minute.
var troubles = []struct {
	name   string
	strike func(w *world, r *relay)
	most   cost
}{
	{"nothing", func(*world, *relay) {}, cost{0, 0, 2}},
	{"groups 1.2 s late", func(_ *world, r *relay) { r.holds = 1200 }, cost{0, 0, 30}},
	{"everything 0.5 s late", func(_ *world, r *relay) { r.stutter = 500 }, cost{0, 0, 30}},
	{"silence", func(_ *world, r *relay) { r.thaw = forever }, cost{7, 0, 1}},
	{"subscriptions refused", func(_ *world, r *relay) { r.verdict, r.mediaOnly = move.Full, true }, cost{7, 20, 5}},
	{"subscriptions refused for 10 s", func(_ *world, r *relay) { r.verdict, r.mediaOnly, r.retry = move.Full, true, 10_000 }, cost{7, 24, 6}},
	{"no source", func(_ *world, r *relay) { r.verdict = move.Unavailable }, cost{6, 310, 30}},
}

func TestACrowdInTroubleAsksLittleOfItsRelays(t *testing.T) {
	const site, viewers = "abcdefghijkl", 20
	for _, trouble := range troubles {
		var sum cost
		for seed := range uint32(viewers) {
			w := newWorld(t, site, site, move.Config{Spare: move.SpareNever, Seed: 1 + seed*40_503})
			w.site(site)
			w.each(site, func(r *relay) { r.viewers = 25_000 })
			w.ahead = true
			w.watch()
			w.tell(move.Event{Kind: move.Watch, Sub: catalog, Channel: "tv", Budget: 4000})
			w.watchMore(1)
			w.until(9000 + move.Time(seed)*100)
			w.dials, w.requests, w.questions = nil, 0, 0
			w.each(site, func(r *relay) { trouble.strike(w, r) })
			if w.until(69_000); trouble.most.dials == 0 {
				w.expectPlaying("a", 1300)
			}
			if seed == 0 && trouble.most.requests < 100 {
				w.share("trouble-" + strings.ReplaceAll(trouble.name, " ", "-"))
			}
			sum = cost{sum.dials + float64(len(w.dials))/viewers, sum.requests + float64(w.requests)/viewers, sum.questions + float64(w.questions)/viewers}
		}
		if t.Logf("%s: %.1f", trouble.name, sum); sum.dials > trouble.most.dials+0.01 || sum.requests > trouble.most.requests+0.01 || sum.questions > trouble.most.questions+0.01 {
			t.Errorf("%s: a viewer made %.1f dials, requests and questions, and may make %v", trouble.name, sum, trouble.most)
		}
	}
}

func TestARefusedViewerComesBackWhenItIsToldTo(t *testing.T) {
	for name, refuse := range map[string]func(*relay, move.Cause){
		"dial":         func(r *relay, cause move.Cause) { r.refuses = cause },
		"subscription": func(r *relay, cause move.Cause) { r.verdict = cause },
	} {
		for _, retry := range []move.Time{1500, 40_000} {
			w := newWorld(t, "a", "a", inOrder)
			a := w.relay("a")
			a.viewers, a.retry = 25_000, retry
			refuse(a, move.Full)
			w.watch()
			w.until(60_000)
			for asked := len(w.dials) + w.requests; len(w.dials)+w.requests == asked; {
				w.until(w.now - joinsAt + step)
			}
			w.until(w.now - joinsAt + 200)
			refuse(a, "")
			if took := w.resumed(); took < retry-200 || took > retry*11/10+200 {
				t.Errorf("its %s was refused for %d ms, and it was back after %d", name, retry, took)
			}
			if retry == 40_000 {
				w.share("told-" + name)
			}
		}
	}
}

// A relay keeps room for movers, so what it told a newcomer no longer holds.
func TestAViewerThatGotInMayMoveToARelayThatRefusedIt(t *testing.T) {
	w := newWorld(t, "ab", "ab", inOrder)
	w.each("a", func(r *relay) { r.refuses, r.retry = move.Full, 60_000 })
	w.watch()
	w.until(3000)
	w.relay("a").refuses, w.relay("b").refuses = "", move.Gone
	w.until(7000)
	w.expectPlaying("a", 200)
}

func TestACrowdLeavesARelayThatSitsOnAGroupBeforeItIsLost(t *testing.T) {
	w := crowded(t, 25_000, 0)
	w.until(5000)
	w.relay("a").holds = period
	w.until(12_000)
	w.expectPlaying("b", 1900)
	w.share("crowd-last-chance")
}

// Each relay's wait holds only for that relay, so a long list would multiply the dials.
func TestANewcomerWhomAWholeSiteRefusesDialsAsSeldomAsItIsTold(t *testing.T) {
	const site = "abcdefghijkl"
	w := newWorld(t, site, site, move.Config{})
	w.each(site, func(r *relay) { r.refuses, r.retry = move.Full, 30_000 })
	w.watch()
	w.until(60_000)
	w.dials = nil
	if w.until(360_000); len(w.dials) > 20 {
		t.Errorf("%d dials in five minutes", len(w.dials))
	}
	w.share("told-by-all")
}
