package move_test

import (
	"testing"

	"github.com/hitless/hitless/internal/policy/move"
)

// Its relay may have filled meanwhile, with more viewers than could move without spares.
func TestAViewerHasASpareSoonAfterATwinThatWasLongAwayReturns(t *testing.T) {
	for _, silent := range []bool{false, true} {
		for away := move.Time(60_000); away < 900_000; away += 97_000 {
			w := newWorld(t, "ab", "ab", inOrder)
			w.relay("a").crowded = true
			if b := w.relay("b"); silent {
				b.thaw = forever
			} else {
				b.refuses = move.Gone
			}
			w.watch()
			w.until(away)
			w.relay("b").thaw, w.relay("b").refuses = 0, ""
			if w.until(away + 35_000); len(w.conns) != 2 || !w.conns[1].up {
				t.Errorf("silent %v, away for %d ms: no spare 35 s later", silent, away)
			}
			if !silent && away == 157_000 {
				w.share("spare-at-returned-twin")
			}
		}
	}
}

func TestATwinThatRefusesSparesIsAskedLessAndLessOften(t *testing.T) {
	w := newWorld(t, "ab", "ab", inOrder)
	w.relay("a").crowded, w.relay("b").refuses = true, move.Full
	w.watch()
	if w.until(900_000); len(w.dials) > 14 {
		t.Errorf("%d dials in 15 minutes", len(w.dials))
	}
}
