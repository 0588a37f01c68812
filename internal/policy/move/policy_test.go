package move_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/policy/move"
)

const forever = move.Never / 2

var inOrder = move.Config{InOrder: true}

// narrow gives a 6 Mbit/s channel a line of 10.
func (w *world) narrow() { w.size, w.line = 1_500_000, 12_500 }

func (w *world) pause(names string, d move.Time) {
	w.each(names, func(r *relay) { r.thaw = w.now + d })
}

func TestAFalseAlarmDoesNotFillANarrowLine(t *testing.T) {
	for _, ahead := range []bool{false, true} {
		for at := move.Time(6000); at < 8000; at += 100 {
			w := newWorld(t, "abcd", "abcd", inOrder)
			w.narrow()
			w.ahead = ahead
			w.watch()
			w.until(at)
			w.pause("a", 500)
			w.until(14_000)
			if len(w.story) < 6 || len(w.story) != int(w.last) {
				t.Errorf("ahead %v, paused at %d: got %v", ahead, at, w.story)
			}
			if at == 7900 {
				w.share(fmt.Sprint("narrow-line-ahead-", ahead))
			}
		}
	}
}

func TestOnlyOneOfAWaveSendsItsCopy(t *testing.T) {
	w := newWorld(t, "abcd", "abcd", inOrder)
	w.narrow()
	w.watch()
	w.until(3900)
	w.pause("ab", forever)
	w.until(10_000)
	w.expect("dials", w.dials, "a b c d")
	w.expectPlaying("c", 1900)
	w.share("wave")
}

func TestAJoinerLeavesARelayThatFreezesInMidGroup(t *testing.T) {
	w := newWorld(t, "ab", "ab", inOrder)
	w.size, w.line = 750_000, 25_000
	w.watch()
	w.until(200)
	w.pause("a", forever)
	w.until(1200)
	w.expect("groups", w.story, "1@b")
	w.share("joiner")
}

func TestBytesThatStopShowADeathBeforeTheGroupIsDue(t *testing.T) {
	w := newWorld(t, "ab", "ab", inOrder)
	w.size, w.line, w.ahead = 750_000, 25_000, true
	w.watch()
	w.until(4300)
	w.worst = 0
	w.pause("a", forever)
	w.until(8500)
	w.expectPlaying("b", 50)
	w.share("bytes-stop")
}

func TestAStalledSourceCostsAQuestionAndNoDial(t *testing.T) {
	w := newWorld(t, "ab", "ab", inOrder)
	w.size, w.ahead = 750_000, true
	w.watch()
	w.until(4300)
	w.relay("a").stalled = true
	w.until(7000)
	w.relay("a").stalled = false
	w.until(8500)
	w.expect("dials", w.dials, "a")
	w.share("stall")
}

func TestOnlyAPunctualRelayIsExcusedForLackingTheGroup(t *testing.T) {
	for lag, dials := range map[move.Time]string{20: "a", 160: "a b"} {
		w := newWorld(t, "ab", "ab", inOrder)
		w.watch()
		w.until(4500)
		w.each("a", func(r *relay) { r.stalled, r.lag = true, lag })
		w.until(6900)
		w.expect("dials", w.dials, dials)
		w.share(fmt.Sprint("excuse-", lag))
	}
}

func TestOneLateSignEndsTheExcusesOfARelayWithoutACrowd(t *testing.T) {
	for viewers, dials := range map[int]string{300: "a b", 25_000: "a"} {
		w := newWorld(t, "ab", "ab", move.Config{InOrder: true, Spare: move.SpareNever})
		w.relay("a").viewers = viewers
		w.watch()
		w.until(4500)
		w.relay("a").stalled = true
		w.until(6100) // one punctual sign has come
		w.relay("a").lag = 160
		w.until(6850)
		w.expect("dials", w.dials, dials)
		w.share(fmt.Sprint("tardy-", viewers))
	}
}

// A starved relay tells one track to leave, and has yet to get round to the other.
func TestAChannelsOtherTracksFollowOneThatWasFailed(t *testing.T) {
	const audio = 3
	w := newWorld(t, "ab", "ab", inOrder)
	w.watch()
	w.tell(move.Event{Kind: move.Watch, Sub: audio, Channel: "tv", Budget: 4000})
	w.until(3990)
	w.pause("a", forever)
	w.notice(w.conns[0], move.Event{Kind: move.CutOff, Sub: 1, Promise: w.now + 1000})
	w.until(4150)
	w.expect("video", w.story, "1@a 2@a 3@b")
	w.expect("audio", w.others, "1@a 2@a 3@b")
	w.share("follow")
}

func TestASecondRelaysVerdictDoesNotEndAHealthyWatch(t *testing.T) {
	for _, verdict := range []move.Cause{move.Renumbered, move.Ended, move.TooLong} {
		w := newWorld(t, "ab", "ab", inOrder)
		w.relay("b").verdict = verdict
		w.watch()
		w.until(3900)
		w.relay("a").draining = true
		w.until(9000)
		w.expectPlaying("a", 100)
		w.share("second-says-" + string(verdict))
	}
}

func TestRenumberingIsBelievedOnceNoRelayDisagrees(t *testing.T) {
	w := newWorld(t, "ab", "ab", inOrder)
	w.watch()
	w.until(3000)
	w.each("ab", func(r *relay) { r.verdict = move.Renumbered })
	w.until(7000)
	w.expect("events", w.story, "1@a 2@a renumbered")
	w.share("renumbered")
}

func TestAnotherSiteIsAskedBeforeUnavailable(t *testing.T) {
	for name, listed := range map[string]string{"unnamed": "abcdefgz", "named": "abcdefghijklz"} {
		site := strings.TrimSuffix(listed, "z")
		w := newWorld(t, listed, listed, inOrder)
		if name == "named" {
			w.site(site)
		}
		w.watch()
		w.until(2100)
		w.each(site, func(r *relay) { r.stalled = true })
		w.until(9700) // as late as a relay says it
		w.each(site, func(r *relay) { r.verdict = move.Unavailable })
		w.until(12_000)
		if slices.Contains(w.story, "unavailable") || !strings.HasSuffix(w.story[len(w.story)-1], "@z") {
			t.Errorf("with its neighbours %s: got %v", name, w.story)
		}
		w.share("island-" + name)
	}
}

func TestAnOutageSendsNobodyRoundTheSite(t *testing.T) {
	w := newWorld(t, "abcdefgh", "a", inOrder)
	w.site("abcdefgh")
	w.watch()
	w.until(3100)
	w.each("abcdefgh", func(r *relay) { r.verdict = move.Unavailable })
	w.until(11_500)
	w.expect("events", w.story, "1@a 2@a unavailable")
	if len(w.dials) > 4 {
		t.Errorf("dialled %v", w.dials)
	}
	w.share("outage")
}

func TestAStateTrackRestsThroughAnOutageAndSaysWhenItIsOver(t *testing.T) {
	w := newWorld(t, "abcd", "abcd", inOrder)
	w.tell(move.Event{Kind: move.Watch, Sub: catalog, Channel: "tv", Budget: 4000})
	w.until(1000)
	w.each("abcd", func(r *relay) { r.verdict = move.Unavailable })
	w.until(12_000)
	w.each("abcd", func(r *relay) { r.verdict = "" })
	w.until(15_000)
	if w.expect("signals", w.story, "unavailable"); w.states != 2 || len(w.dials) > 7 || len(w.conns) != 1 {
		t.Errorf("got the state %d times, dialled %v and kept %d", w.states, w.dials, len(w.conns))
	}
	w.share("state-outage")
}

func TestOneAddressIsEnoughAndAMoveStaysNear(t *testing.T) {
	w := newWorld(t, "abcz", "az", inOrder)
	w.site("abc")
	w.relay("a").near[0].Room = false
	w.watch()
	w.until(3900)
	w.relay("a").refuses = move.Gone
	w.until(7000)
	w.expect("dials", w.dials, "a c")
	w.expectPlaying("c", 100)
	w.share("near")
}

func TestARelayThatIsNotPublicIsUsedOnlyIfListed(t *testing.T) {
	w := newWorld(t, "abcz", "azc", move.Config{})
	w.relay("a").near = []move.Neighbour{{Relay: "b", Room: true}, {Relay: "c", Room: true}}
	w.watch()
	w.until(3900)
	w.relay("a").refuses = move.Gone
	w.until(5000)
	w.expect("dials", w.dials, "a c")
	w.share("private")
}

func TestASilentSiteIsLeftAtTheSecondWaveAndReturnedTo(t *testing.T) {
	w := newWorld(t, "abcdefghijz", "az", inOrder)
	w.site("abcdefghij")
	w.watch()
	w.until(3900)
	w.pause("abcdefghij", 20_000)
	w.until(30_000)
	w.expectPlaying("z", 550)
	w.worst = 0
	w.until(145_000)
	w.expectPlaying("a", 50)
	w.share("site-silent")
}

func TestAReturnToARelayThatIsStillCutOffCostsNothing(t *testing.T) {
	w := newWorld(t, "az", "az", inOrder)
	w.watch()
	w.until(3000)
	w.relay("a").cutOff = true
	w.until(10 * 60_000)
	w.expectPlaying("z", 100)
	if len(w.dials) < 3 || len(w.dials) > 5 || len(w.conns) != 1 {
		t.Errorf("dialled %v, and kept %d", w.dials, len(w.conns))
	}
}

func TestPlannedMovesCostANarrowLineNothing(t *testing.T) {
	for name, plan := range map[string]func(*relay){"drain": func(r *relay) { r.draining = true }, "shed": func(r *relay) { r.shed = true }} {
		for at := move.Time(28_000); at < 30_000; at += 250 {
			w := newWorld(t, "ab", "a", inOrder)
			w.narrow()
			w.ahead = true
			w.site("ab")
			w.watch()
			w.tell(move.Event{Kind: move.Watch, Sub: catalog, Channel: "tv", Budget: 4000})
			w.until(at)
			w.worst = 0
			w.each("a", plan)
			w.until(37_000)
			w.expectPlaying("b", 200)
			if len(w.conns) != 1 || len(w.conns[0].requests) != 2 {
				t.Errorf("after a %s at %d there are %d connections", name, at, len(w.conns))
			}
			if at == 29_000 {
				w.share(name)
			}
		}
	}
}

func TestASpareIsDialledOnlyWhereThereIsRoom(t *testing.T) {
	w := newWorld(t, "abc", "a", inOrder)
	w.site("abc")
	a := w.relay("a")
	a.parks, a.near[0].Spare, a.near[1].Spare = true, false, false
	w.watch()
	w.until(20_000)
	w.expect("dials", w.dials, "a")
	a.near[1].Spare = true
	w.until(45_000)
	w.expect("dials", w.dials, "a c:spare")
	w.share("spare-offered")
}

func TestAFalseAlarmDoesNotMoveTheSpareDownTheList(t *testing.T) {
	w := newWorld(t, "abc", "abc", inOrder)
	w.watch()
	w.until(1900)
	w.pause("a", 380)
	w.until(3000)
	w.relay("a").crowded = true
	w.until(17_000)
	w.expect("dials", w.dials, "a b b:spare")
	w.share("spare-in-order")
}

func TestASparesAlarmMovesAViewerBeforeItsGroupIsDue(t *testing.T) {
	w := newWorld(t, "ab", "a", inOrder)
	w.site("ab")
	w.relay("a").parks = true
	w.watch()
	w.until(15_800)
	w.worst = 0
	w.pause("a", forever)
	w.until(17_000)
	w.expectPlaying("b", 0)
	w.expect("dials", w.dials, "a b:spare")
	w.share("alarm")
}

func TestAFalseAlarmFromASpareCostsOneQuestion(t *testing.T) {
	w := newWorld(t, "ab", "a", inOrder)
	w.site("ab")
	w.relay("a").parks = true
	w.watch()
	w.until(15_000)
	w.tell(move.Event{Kind: move.Alarm, Conn: w.conns[1].id})
	w.until(15_500)
	if len(w.conns) != 2 || len(w.conns[1].requests) != 0 {
		t.Errorf("the spare was used or closed")
	}
	w.share("false-alarm")
}

func TestACrowdDialsInTheOrderInWhichItsGroupsAreDue(t *testing.T) {
	waiting := 0
	for seed := range uint32(100) {
		w := newWorld(t, "ab", "ab", move.Config{Seed: 1 + seed*40_503, Spare: move.SpareNever})
		w.relay("a").viewers = 500
		w.watch()
		w.until(4100)
		w.relay("a").refuses = move.Gone
		if w.until(4600); len(w.dials) == 1 {
			waiting++
		}
		w.until(6100)
		if w.expectPlaying("b", 100); seed == 1 {
			w.share("crowd")
		}
	}
	if waiting < 30 || waiting > 70 {
		t.Errorf("%d of 100 had not dialled half-way through their time to spare", waiting)
	}
}

// A site of twelve can answer about 12,000 handshakes a second. Its 300,000 viewers must come to ask for fewer, whatever it does.
func TestADarkCrowdDialsNoFasterThanItsSiteCanAnswer(t *testing.T) {
	const site = "abcdefghijkl"
	for name, swamp := range map[string]func(w *world, r *relay){
		"silent":   func(_ *world, r *relay) { r.thaw = forever },
		"refusing": func(_ *world, r *relay) { r.refuses, r.cutOff = move.Full, true },
		"flapping": func(w *world, r *relay) { r.thaw = w.now + 4900 },
	} {
		w := newWorld(t, site, site, move.Config{})
		w.site(site)
		w.each(site, func(r *relay) { r.viewers = 25_000 })
		w.watch()
		w.until(3900)
		var early int
		for at := move.Time(8900); at < 125_000; at += 5000 {
			w.each(site, func(r *relay) { swamp(w, r) })
			if w.until(at); at == 8900 {
				early = len(w.dials) - 1
			} else if at == 28_900 {
				w.share("swamped-" + name)
			}
		}
		if all := len(w.dials) - 1; early > 4 || all > 11 {
			t.Errorf("%s: %d dials in the first 5 s, and %d in two minutes", name, early, all)
		}
	}
}

func TestAHandshakeThatStallsAfterAPauseIsBegunAfresh(t *testing.T) {
	for pause := move.Time(8000); pause < 20_000; pause += 700 {
		w := newWorld(t, "a", "a", inOrder)
		w.watch()
		w.until(3000)
		w.pause("a", pause)
		w.until(3000 + pause)
		for _, c := range w.conns {
			c.answer = move.Never
		}
		if w.until(3000 + pause + 2500); w.last+1 < w.newest() {
			t.Errorf("2.5 s after a pause of %d ms: %v", pause, w.story)
		}
		if pause == 8000 {
			w.share("stalled-handshake")
		}
	}
}

func TestAViewersOwnPauseIsNoOutage(t *testing.T) {
	w := newWorld(t, "ab", "ab", inOrder)
	w.watch()
	w.until(3000)
	w.now += 9000
	w.tell(move.Event{Kind: move.Tick})
	w.until(13_000)
	w.expect("events", w.story, "1@a 2@a 7@a")
	w.expect("dials", w.dials, "a")
	w.share("own-pause")
}

func TestSilenceOnASparseTrackIsNoOutageButHavingNoRelayIs(t *testing.T) {
	w := newWorld(t, "a", "a", inOrder)
	w.relay("a").stalled = true
	w.tell(move.Event{Kind: move.Watch, Sub: 1, Channel: "tv", Budget: 4000, Sparse: true})
	w.until(10_000)
	w.expect("events", w.story, "")
	w.relay("a").refuses = move.Gone
	w.until(19_000)
	w.expect("events", w.story, "unavailable")
	w.share("sparse")
}

func TestATokenIsGivenUpOnlyWhenEveryRelayRejectsIt(t *testing.T) {
	for rejecters, want := range map[string]string{"ab": "1@c", "abc": "1@d", "abcd": "rejected"} {
		w := newWorld(t, "abcd", "abcd", inOrder)
		w.each(rejecters, func(r *relay) { r.refuses = move.Rejected })
		w.watch()
		w.until(1000)
		w.expect("events", w.story, want)
		w.share("rejected-by-" + rejecters)
	}
}

// faults strikes relays at random, and undoes each fault a few seconds later.
func (w *world) faults(random *rand.Rand, names string, until move.Time) {
	for w.now < joinsAt+until {
		r := w.relay(names[random.IntN(len(names)):])
		switch *r = (relay{name: r.name, near: r.near, crowded: r.crowded, parks: r.parks, viewers: r.viewers}); random.IntN(12) {
		case 0, 1:
			r.thaw = w.now + move.Time(random.IntN(6000))
		case 2:
			r.refuses = move.Gone
		case 3:
			r.refuses = move.Full
		case 4:
			r.cutOff = true
		case 5:
			r.draining = true
		case 6:
			r.shed = true
		}
		w.until(w.now - joinsAt + move.Time(random.IntN(1500)))
	}
}

// While one listed relay is sound, no run of faults of the others may cost a group.
func TestRandomFaultsCostNoGroup(t *testing.T) {
	for seed := range uint32(300) {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		w := newWorld(t, "abcd", "abcd", move.Config{Seed: seed + 1, Spare: []string{"", move.SpareAlways, ""}[seed%3]})
		if w.ahead, w.size = seed%2 == 0, 4000<<(seed%8); seed%5 < 3 {
			w.site("abc")
			w.each("abc", func(r *relay) { r.crowded, r.parks = true, true })
		}
		w.tell(move.Event{Kind: move.Connect})
		w.watch()
		w.tell(move.Event{Kind: move.Watch, Sub: catalog, Channel: "tv", Budget: 4000})
		w.until(100)
		w.faults(random, "abc", 45_000)
		if len(w.story) != int(w.last) || w.last+1 < w.newest() {
			t.Errorf("seed %d: got %v", seed, w.story)
		}
		if w.tell(move.Event{Kind: move.Quit}); len(w.conns) > 0 {
			t.Errorf("seed %d: %d connections outlive the viewer", seed, len(w.conns))
		}
		if seed < 4 {
			w.share(fmt.Sprint("random-", seed))
		}
	}
}

// With every relay failing, the two languages must still agree.
func TestRandomFaultsEverywhere(t *testing.T) {
	for seed := range uint32(3) {
		w := newWorld(t, "abc", "ab", move.Config{Seed: seed + 1})
		w.site("abc")
		w.each("abc", func(r *relay) { r.refuses = move.Full })
		w.tell(move.Event{Kind: move.Watch, Sub: 1, Channel: "tv", Budget: 3000, Early: seed == 1})
		w.until(3000)
		w.faults(rand.New(rand.NewPCG(uint64(seed), 1)), "abc", 40_000)
		w.each("abc", func(r *relay) { *r = relay{name: r.name} })
		if w.until(55_000); w.last+1 < w.newest() {
			t.Errorf("seed %d: playback did not return: %v", seed, w.story)
		}
		w.tell(move.Event{Kind: move.Unwatch, Sub: 1})
		w.until(56_000)
		w.share(fmt.Sprint("everywhere-", seed))
	}
}

func TestAGroupThatTheApplicationNeverGotDoesNotPutOffTheSignal(t *testing.T) {
	w := newWorld(t, "a", "a", inOrder)
	w.watch()
	w.until(3100)
	w.tell(move.Event{Kind: move.Dropped, Sub: 1})
	w.pause("a", forever)
	w.until(9900) // the first group came at once
	w.expect("events", w.story, "1@a 2@a unavailable")
	w.share("dropped")
}
