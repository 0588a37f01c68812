package move_test

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/policy/move"
)

// modest gives the viewer a round trip of 80 ms, and a line that needs 700 ms for the groups of so many tracks.
func modest(t *testing.T, tracks int, budget move.Time) *world {
	t.Helper()
	w := newWorld(t, "abcd", "abcd", inOrder)
	w.trip, w.serial, w.size, w.line = 60, true, 720_000/tracks, 10_500
	w.tell(move.Event{Kind: move.Watch, Sub: 1, Channel: "tv", Budget: budget})
	w.watchMore(tracks - 1)
	return w
}

func TestAViewerOnAModestLineResumesInTimeAfterAnEarlyDeath(t *testing.T) {
	for _, crowd := range []int{1, 25_000} {
		w := modest(t, 1, 4000)
		w.relay("a").viewers = crowd
		w.until(8700) // group 5 has just come
		w.pause("a", forever)
		w.until(11_000)
		w.expect("groups", w.story, "1@a 2@a 3@a 4@a 5@a 6@b")
		w.share(fmt.Sprint("haste-", crowd))
	}
}

func TestOnlyAViewerWhoseMoveIsSlowAsksMoreQuestions(t *testing.T) {
	for name, change := range map[string]func(*world){
		"a quick line":            func(w *world) { w.trip, w.line = 0, 1e6 },
		"a crowd on a short line": func(w *world) { w.trip, w.relay("a").viewers = 0, 500 },
	} {
		w := modest(t, 1, 4000)
		change(w)
		if w.until(20_000); w.questions > 1 {
			t.Errorf("%s: %d questions", name, w.questions)
		}
	}
}

// The relay has been late, and then dies just before a group is due. The budget is what a lone source's doubt leaves.
func TestPatienceWithARelayEndsWhenAMoveWouldBeTooLate(t *testing.T) {
	w := modest(t, 1, 3500)
	w.until(5900)
	w.pause("a", 320)
	w.until(9900)
	w.pause("a", forever)
	w.until(11_500)
	w.expect("groups", w.story, "1@a 2@a 3@a 4@a 5@a 6@b")
	w.share("haste-patience")
}

func TestTracksThatQueueAtTheNextRelayAskNoOther(t *testing.T) {
	w := modest(t, 4, 4000)
	w.until(9900)
	w.pause("a", forever)
	w.pause("b", 700) // its handshake is slow, so others are dialled too
	if w.until(11_900); w.requests != 2*4 {
		t.Errorf("four tracks made %d requests at %v", w.requests, w.dials)
	}
	w.share("haste-tracks")
}

// What was sent of the old channel's group still has to pass, and nothing tells of it.
func TestAChangeOfChannelWaitsForTheLineToClear(t *testing.T) {
	for trace, at := range map[string]move.Time{"backlog": 6200, "backlog-unheard": 5990} {
		w := newWorld(t, "abcd", "abcd", inOrder)
		w.narrow()
		w.watch()
		w.until(at)
		w.tell(move.Event{Kind: move.Unwatch, Sub: 1})
		w.pause("a", 900)
		w.watchMore(1)
		w.until(10_000)
		w.expect("dials", w.dials, "a")
		w.share(trace)
	}
}

func TestAViewerWhoseMoveTakesOverASecondHasAskedBeforeTheGroupIsDue(t *testing.T) {
	w := modest(t, 1, 4000)
	w.trip, w.line = 80, 20_000
	w.until(8400)
	w.pause("a", forever)
	if w.until(9900); w.requests != 2 {
		t.Errorf("it has made %d requests, at %v", w.requests, w.dials)
	}
	w.share("haste-lead")
}

func TestAViewerWhoseMoveTakesOverASecondOnALongLineKeepsASpare(t *testing.T) {
	w := modest(t, 1, 4000)
	w.until(20_000)
	w.expect("dials", w.dials, "a b:spare")
	w.share("haste-spare")
}

func TestAFarViewerOfFramesLeavesWhenTheyStopUnlessItsRelayAnswersOrIsCrowded(t *testing.T) {
	for name, c := range map[string]struct {
		crowd  int
		strike func(*world)
		dials  string
	}{
		"pause": {1, func(w *world) { w.pause("a", forever) }, "a b"},
		"stall": {1, func(*world) {}, "a"},
		"crowd": {500, func(w *world) { w.pause("a", forever) }, "a"},
	} {
		w := newWorld(t, "ab", "ab", inOrder)
		w.trip, w.relay("a").viewers = 60, c.crowd
		w.watch()
		w.until(6050)
		w.notice(w.conns[0], move.Event{Kind: move.Opened, Sub: 1, Seq: 5, At: w.now, Promise: joinsAt + 8040})
		for frames := range 10 {
			w.tell(move.Event{Kind: move.Bytes, Sub: 1, Conn: 1, Bytes: 1 + frames, At: w.now, Age: 40})
			w.after(40)
		}
		c.strike(w)
		w.after(450)
		w.expect(name, w.dials, c.dials)
		w.share("frames-" + name)
	}
}
