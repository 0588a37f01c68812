package move_test

import (
	"testing"

	"github.com/hitless/hitless/internal/policy/move"
)

// The relay has run out of streams, as when nothing from the viewer reaches it.
func TestARelayThatAnnouncesShortGroupsAndSendsNoneIsLeft(t *testing.T) {
	wantAnUnpaidRelayLeft(t, 2500)
}

func TestARelayThatSendsNoneIsLeftWithinAPlayersMargin(t *testing.T) {
	wantAnUnpaidRelayLeft(t, 950)
}

func wantAnUnpaidRelayLeft(t *testing.T, within move.Time) {
	t.Helper()
	const short = 240
	for _, bytes := range []int{0, 100} {
		w := newWorld(t, "ab", "ab", inOrder)
		w.watch()
		w.until(500)
		w.pause("a", forever) // the test speaks for it
		c, seq, stops := w.conns[0], w.last, w.now+8000
		for w.now < stops+within {
			seq++
			w.notice(c, move.Event{Kind: move.Vouched, Sub: 1, Seq: seq, At: w.now, Promise: w.now + short + 40})
			if w.now < stops {
				w.tell(move.Event{Kind: move.Group, Sub: 1, Conn: c.id, Seq: seq, At: w.now - short})
				w.expect("dials", w.dials, "a")
			} else if bytes > 0 {
				w.tell(move.Event{Kind: move.Bytes, Sub: 1, Conn: c.id, Bytes: bytes, At: stops})
			}
			w.after(short)
		}
		if len(w.dials) == 1 {
			t.Errorf("with %d bytes of the next group, it has tried no other relay after %d ms", bytes, within)
		}
	}
}

func TestOnlyTheFirstOfTheGroupsThatARelaySitsOnExcusesIt(t *testing.T) {
	w := newWorld(t, "ab", "ab", inOrder)
	w.watch()
	w.until(3900)
	w.pause("a", forever) // the test speaks for it
	for c, seq := w.conns[0], w.last+1; w.now < joinsAt+6200 && len(w.dials) == 1; seq++ {
		w.notice(c, move.Event{Kind: move.Alive, Sub: 1, Seq: seq, At: w.now, Promise: w.now + 200})
		w.after(200)
	}
	w.expect("dials", w.dials, "a b")
	w.share("unpaid")
}
