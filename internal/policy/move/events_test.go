package move_test

import (
	"testing"

	"github.com/hitless/hitless/internal/policy/move"
)

// sparse is the subscription of these tests, whose deliveries are the world's others.
const sparse = 3

// resting returns a world whose viewer watches a track that has nothing to say, at the first of two relays.
func resting(t *testing.T) *world {
	w := newWorld(t, "ab", "ab", inOrder)
	w.each("ab", func(r *relay) { r.stalled = true })
	w.tell(move.Event{Kind: move.Watch, Sub: sparse, Channel: "tv", Budget: 4000, Sparse: true})
	w.until(1000)
	return w
}

// bring has the latest connection bring events.
func (w *world) bring(events ...move.Event) {
	for _, e := range events {
		e.Sub, e.Conn = sparse, w.conns[len(w.conns)-1].id
		w.tell(e)
	}
}

func (w *world) loseFirstRelay() {
	w.relay("a").refuses = move.Gone
	w.until(w.now - joinsAt + 500)
}

func TestCuesComeOnceThoughTheNextRelayNumbersThemDifferently(t *testing.T) {
	w := resting(t)
	born := w.now
	w.bring(move.Event{Kind: move.Group, Seq: 900, At: born, Event: true})
	w.loseFirstRelay()
	if start := w.conns[0].requests[0].next; start > 900 {
		t.Errorf("the viewer asked from %d", start)
	}
	w.bring(move.Event{Kind: move.Group, Seq: 900, At: born, Event: true}, move.Event{Kind: move.Group, Seq: 901, At: born, Event: true, Same: true},
		move.Event{Kind: move.Group, Seq: 990, At: w.now, Event: true, Same: true})
	w.expect("cues", w.others, "900@a 901@b")
	w.share("cues")
}

func TestEventsGoOnUpwardsAtARelayThatCountsLower(t *testing.T) {
	w := resting(t)
	born := w.now
	w.bring(move.Event{Kind: move.Group, Seq: 102, At: born, Event: true})
	w.loseFirstRelay()
	w.bring(move.Event{Kind: move.Group, Seq: 2, At: born + 400, Event: true, Same: true})
	w.until(4000)
	w.bring(move.Event{Kind: move.Group, Seq: 3, At: w.now, Event: true}, move.Event{Kind: move.Over, Cause: move.Renumbered})
	w.until(9000)
	w.bring(move.Event{Kind: move.Group, Seq: 0, At: w.now, Event: true})
	w.expect("signals", w.story, "")
	w.expect("events", w.others, "102@a 103@b 104@b")
	w.share("events-count-lower")
}

func TestALowerRevisionIsNeverTaken(t *testing.T) {
	w := resting(t)
	w.bring(move.Event{Kind: move.Group, Seq: 14, At: w.now, State: true})
	w.until(10_000)
	w.loseFirstRelay()
	asked := w.requests
	for range 3 {
		w.bring(move.Event{Kind: move.Group, Seq: 20, At: w.now, State: true, Outdated: true})
		w.until(w.now - joinsAt + 4500)
	}
	if w.expect("states", w.others, "14@a"); w.requests != asked+3 {
		t.Errorf("the viewer asked again %d times", w.requests-asked)
	}
	w.bring(move.Event{Kind: move.Group, Seq: 20, At: w.now, State: true})
	w.expect("states", w.others, "14@a 20@b")
	w.share("state-outdated")
}

func TestStateDoesNotGoBackAtAMove(t *testing.T) {
	w := resting(t)
	changed := w.now
	state := func(seq uint64, at move.Time) {
		w.bring(move.Event{Kind: move.Changed, At: w.now, Age: w.now - at}, move.Event{Kind: move.Group, Seq: seq, At: w.now, State: true})
	}
	state(14, changed)
	w.loseFirstRelay()
	state(12, changed-400)
	w.expect("states", w.others, "14@a")
	// The later ones never reach that relay, so what it has is in force.
	asked := w.requests
	if w.until(6000); w.requests != asked+1 {
		t.Errorf("the viewer asked again %d times", w.requests-asked)
	}
	state(12, changed-400)
	w.expect("states", w.others, "14@a 15@b")
	w.share("state-at-a-move")
}

func TestASparseTrackIsUnavailableWhenEachRelayGivesUp(t *testing.T) {
	w := resting(t)
	w.each("ab", func(r *relay) { r.verdict = move.Unavailable })
	w.saysNoSource = true
	w.until(11_000)
	w.expect("signals", w.story, "unavailable")
	w.share("sparse-outage")
}

// A source that has stalled beside a cut still rests, so its relay says move only of the pictures.
func TestEventsFollowPicturesThatLeaveAFailingRelay(t *testing.T) {
	w := resting(t)
	w.watch()
	w.until(1500)
	w.relay("b").stalled = false
	w.notice(w.conns[0], move.Event{Kind: move.CutOff, Sub: 1})
	w.until(3000)
	w.expect("pictures", w.story, "1@b 2@b")
	w.expect("events", w.others, "1@b 2@b")
	w.share("events-follow-pictures")
}
