package move_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/policy/move"
)

// parked has a viewer of a, in a site of three that is short of open files, with one relay listed elsewhere.
func parked(t *testing.T, viewers int) *world {
	t.Helper()
	w := newWorld(t, "abcz", "az", inOrder)
	w.site("abc")
	w.each("abc", func(r *relay) {
		r.viewers, r.crowded, r.parks = viewers, viewers >= 500, true
		for i := range r.near {
			r.near[i].Borrow = true
		}
	})
	w.watch()
	return w
}

// everyPosition runs test for small and large audiences, with a fault at each position in a group.
func everyPosition(t *testing.T, name string, test func(w *world)) {
	t.Helper()
	for _, viewers := range []int{10, 25_000} {
		for position := move.Time(20); position < period; position += 100 {
			w := parked(t, viewers)
			w.until(8000 + position)
			w.expect("dials", w.dials, "a b:spare:quic")
			w.dials, w.worst = nil, 0
			if test(w); t.Failed() {
				t.Fatalf("%s: with %d viewers, at %d", name, viewers, position)
			}
			if position == 1020 {
				w.share(fmt.Sprint("successor-", name, "-", viewers))
			}
		}
	}
}

func (w *world) after(d move.Time) { w.until(w.now - joinsAt + d) }

func TestAMoveToTheSuccessorTakesNoHandshake(t *testing.T) {
	for name, c := range map[string]struct {
		strike func(*world)
		hit    move.Time
	}{
		"crash": {func(w *world) { w.relay("a").refuses = move.Gone }, 0},
		"drain": {func(w *world) { w.relay("a").draining = true }, 0},
		"pause": {func(w *world) {
			w.pause("a", forever)
			w.pause("b", 350) // until the site has noticed
		}, 350},
	} {
		everyPosition(t, name, func(w *world) {
			w.relay("b").parks = false
			c.strike(w)
			if w.after(6000); w.relay("a").crowded || name != "pause" { // a few viewers don't wait for the alarm past their group's time
				w.expect("dials", w.dials, "")
			}
			w.expectPlaying("b", c.hit)
		})
	}
}

func TestAViewerWhoseOwnPathFailsLeavesInTimeWithNoAlarm(t *testing.T) {
	everyPosition(t, "own-path", func(w *world) {
		w.conns[1].standby = ""
		w.pause("a", forever)
		if took := w.resumed(); took > 3000 {
			t.Errorf("took %d ms", took)
		}
		if w.expectPlaying("b", 700); w.relay("a").crowded {
			w.expect("dials", w.dials, "")
		}
	})
}

func TestAViewerWhoseSuccessorFailsTooResumesInTime(t *testing.T) {
	for name, strike := range map[string]func(*world){
		"silent-site":  func(w *world) { w.pause("abc", forever) },
		"cut-off-site": func(w *world) { w.each("abc", func(r *relay) { r.cutOff = true }) },
		"both-crash":   func(w *world) { w.each("ab", func(r *relay) { r.refuses = move.Gone }) },
		"full":         func(w *world) { w.pause("a", forever); w.relay("b").verdict = move.Full },
	} {
		everyPosition(t, name, func(w *world) {
			strike(w)
			if took := w.resumed(); took > 3000 || len(w.story) != int(w.last) {
				t.Errorf("took %d ms, and got %v", took, w.story)
			}
		})
	}
}

func TestLatenessAloneStartsNoHandshakeInACrowd(t *testing.T) {
	for name, strike := range map[string]func(*relay){
		"holds":    func(r *relay) { r.holds = 1200 },
		"stutters": func(r *relay) { r.stutter = 600 },
	} {
		w := parked(t, 25_000)
		w.until(9000)
		w.each("abc", strike)
		w.relay("b").parks = false
		w.until(19_500)
		w.expect("dials", w.dials, "a b:spare:quic")
		if len(w.story) != 10 || w.worst > 1200 {
			t.Errorf("%s: got %v, up to %d ms late", name, w.story, w.worst)
		}
		w.share("successor-late-" + name)
	}
}

func TestAViewerReturnsToItsOwnTransportAndKeepsItsNewSuccessor(t *testing.T) {
	w := parked(t, 25_000)
	w.ahead = true
	w.until(9000)
	w.relay("a").refuses = move.Gone
	w.relay("b").near = w.relay("b").near[1:]
	w.worst = 0
	w.until(50_000)
	w.expect("dials", w.dials, "a b:spare:quic c:spare:quic b")
	w.expectPlaying("b", 0)
	if slices.ContainsFunc(w.conns, func(c *conn) bool { return c.borrowed && c.relay.name == "b" }) {
		t.Error("it has kept the borrowed connection")
	}
	w.pause("b", forever)
	w.until(54_500)
	w.expectPlaying("c", 100)
	w.share("successor-given-back")
}

func TestAViewerWithNoUDPParksOnItsOwnTransport(t *testing.T) {
	w := parked(t, 25_000)
	w.noUDP = true
	w.until(60_000)
	w.expect("dials", w.dials, "a b:spare:quic b:spare")
	w.share("successor-no-udp")
}

func TestASpareCostsAQuestionIn25Seconds(t *testing.T) {
	w := parked(t, 25_000)
	w.until(5000)
	w.questions = 0
	if w.until(305_000); w.questions != 300/25+300/30 {
		t.Errorf("%d questions to its relay and its successor in five minutes", w.questions)
	}
}

func TestAViewerThatIsRefusedOnABorrowedTransportTriesItsOwn(t *testing.T) {
	w := parked(t, 25_000)
	w.tell(move.Event{Kind: move.Watch, Sub: catalog, Channel: "tv", Budget: 4000})
	w.until(8500)
	w.each("acz", func(r *relay) { r.refuses = move.Gone })
	w.relay("b").noQUIC = true
	w.until(15_000)
	w.expectPlaying("b", 100)
	w.share("successor-refuses-quic")
}

// A crowd's questions would come just as its relay has to send everybody a second copy.
func TestAStalledSourceDrawsNoQuestionFromAViewerWithASuccessor(t *testing.T) {
	w := parked(t, 25_000)
	w.size, w.ahead = 750_000, true
	w.until(8300)
	w.relay("a").stalled, w.questions = true, 0
	if w.until(10_000); w.questions > 0 {
		t.Errorf("%d questions", w.questions)
	}
	w.share("successor-stall")
}

func TestACrowdWhoseWholeSiteIsCutOffForAMomentHardlyDialsThere(t *testing.T) {
	const site, viewers = "abcdefghijkl", 100
	dials := 0
	for seed := range uint32(viewers) {
		w := newWorld(t, site, site, move.Config{InOrder: true, Seed: 1 + seed*40_503})
		w.site(site)
		w.each(site, func(r *relay) { r.viewers, r.parks = 25_000, r.name == "a" })
		w.watch()
		w.until(9000)
		w.dials = nil
		w.each(site, func(r *relay) { r.cutOff = true })
		w.until(12_000)
		w.each(site, func(r *relay) { r.cutOff = false })
		if took := w.resumed(); took > 100 {
			t.Fatalf("took %d ms", took)
		}
		if dials += len(w.dials); seed < 2 {
			w.share(fmt.Sprint("successor-site-late-", seed))
		}
	}
	if dials > viewers/4 {
		t.Errorf("%d viewers made %d dials", viewers, dials)
	}
}

func TestACrowdsSpareOutlastsItsRelaysPause(t *testing.T) {
	w := parked(t, 25_000)
	w.until(24_000)
	w.pause("b", 10_000)
	w.until(60_000)
	w.expect("dials", w.dials, "a b:spare:quic")
	w.share("successor-pauses")
}

func TestASpareThatANATHasForgottenCostsASmallAudienceLittleTime(t *testing.T) {
	with, without := parked(t, 10), parked(t, 10)
	without.relay("a").parks = false
	for _, w := range []*world{with, without} {
		w.until(9000)
		w.pause("a", forever)
	}
	with.pause("b", forever)
	with.after(2000)
	without.after(2000)
	with.expectPlaying("z", without.worst+handshake+2*step) // its next request waits for the time that the first's answer would take
	with.share("successor-forgotten")
}

func TestACrowdLeavesAFullSiteAloneForAsLongAsItsSuccessorSays(t *testing.T) {
	w := parked(t, 25_000)
	w.until(8020)
	w.dials = nil
	w.relay("b").retry, w.relay("b").parks, w.relay("z").refuses = 6000, false, move.Gone
	w.pause("a", forever)
	if w.after(5900); len(w.dials) == 0 || slices.ContainsFunc(w.dials, func(dial string) bool { return dial[0] != 'z' }) {
		t.Errorf("it dialled %v, and should have tried only the other site", w.dials)
	}
	w.share("full-site")
}

func TestACrowdWhoseWholeSiteIsSilentDialsOnlyOneMoreRelayThere(t *testing.T) {
	w := newWorld(t, "abcdef", "a", inOrder)
	w.site("abcdef")
	w.each("abcdef", func(r *relay) { r.viewers, r.crowded, r.parks = 25_000, true, true })
	w.watch()
	w.until(8020)
	w.dials = nil
	w.each("abcdef", func(r *relay) { w.pause(r.name, forever) })
	if w.after(8000); len(w.dials) != 1 {
		t.Errorf("it dialled %v", w.dials)
	}
	w.share("silent-site")
}

func TestANewcomerOfALargeRefusedCrowdDoesNotGoRoundItsList(t *testing.T) {
	w := newWorld(t, "abcdef", "abcdef", inOrder)
	w.each("abcdef", func(r *relay) { r.refuses, r.retry = move.Full, 24_000 })
	w.watch()
	if w.after(10_000); len(w.dials) != 2 {
		t.Errorf("it dialled %v", w.dials)
	}
	w.share("refused-crowd")
}

func TestACrowdTakesNoSilentNeighbourForAnotherSite(t *testing.T) {
	w := newWorld(t, "abcdef", "abcdef", inOrder)
	w.site("abcdef")
	w.each("abcdef", func(r *relay) { r.viewers, r.crowded, r.parks = 25_000, true, true })
	w.watch()
	w.until(8020)
	w.tell(move.Event{Kind: move.Referral, Conn: w.conns[0].id, Name: "a", Near: w.relay("a").near[:2]})
	w.dials = nil
	w.each("abcdef", func(r *relay) { w.pause(r.name, forever) })
	if w.after(8000); len(w.dials) != 1 {
		t.Errorf("it dialled %v", w.dials)
	}
	w.share("shrunken-site")
}

func TestACrowdAsksNothingOfASiteWhoseFeedsAreAllLateForASecond(t *testing.T) {
	w := parked(t, 25_000)
	w.relay("z").refuses = move.Gone
	w.until(9800)
	w.requests, w.questions = 0, 0
	w.each("abc", func(r *relay) { r.cutOff = true })
	w.until(11_000)
	w.each("abc", func(r *relay) { r.cutOff = false })
	if w.until(13_000); w.requests+w.questions > 0 {
		t.Errorf("%d requests and %d questions", w.requests, w.questions)
	}
	w.expectPlaying("a", 1000)
	w.share("successor-shares-cut")
}

func TestACrowdLeavesAtOnceARelayThatTheSiteHasLost(t *testing.T) {
	w := parked(t, 25_000)
	w.until(9800)
	w.relay("a").cutOff = true
	w.until(9900)
	w.notice(w.conns[1], move.Event{Kind: move.Alarm})
	w.until(10_050)
	w.expectPlaying("b", 60)
	w.expect("dials", w.dials, "a b:spare:quic")
	w.share("successor-isolated")
}

// A relay that is filling may take seconds to name a successor.
func TestASpareRaisesTheAlarmForTheRelayThatAPlannedMoveLedTo(t *testing.T) {
	w := parked(t, 25_000)
	w.until(9000)
	w.relay("c").parks = false
	near := w.relay("a").near
	w.notice(w.conns[0], move.Event{Kind: move.Referral, Name: "a", Near: []move.Neighbour{near[1], near[0]}, Shed: true})
	w.until(12_500)
	w.expectPlaying("c", 100)
	w.pause("c", forever)
	w.until(16_500)
	w.expectPlaying("b", 100)
	w.share("successor-redirected")
}

func TestACrowdWaitsForNoAlarmIfItsRelayHearsItsSite(t *testing.T) {
	var took [2]move.Time
	for i, hearsSite := range []bool{false, true} {
		w := parked(t, 25_000)
		w.until(9000)
		w.each("abc", func(r *relay) { r.cutOff, r.hearsSite = true, hearsSite })
		for w.dials = nil; len(w.dials) == 0 && took[i] < 1000; took[i] += step {
			w.until(9000 + took[i] + step)
		}
		w.resumed()
		w.expect("dials", w.dials, "z")
		if hearsSite {
			w.share("site-cut")
		}
	}
	if took[0] < 200 || took[1] > 2*step {
		t.Errorf("it dialled another site after %d ms, and after %d if it was told", took[0], took[1])
	}
}
