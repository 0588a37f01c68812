package move_test

import (
	"testing"

	"github.com/hitless/hitless/internal/policy/move"
)

func TestAViewerOfACatalogAloneForgetsItsRefusalsOnceItIsServed(t *testing.T) {
	w := newWorld(t, "a", "a", inOrder)
	w.tell(move.Event{Kind: move.Watch, Sub: catalog, Channel: "tv", Budget: 4000})
	a := w.relay("a")
	for round := range move.Time(8) {
		crash := 1000 + round*8000
		w.until(crash)
		a.refuses = move.Gone
		w.until(crash + 20)
		a.refuses = move.Full
		w.until(crash + 500)
		a.refuses = ""
		if w.until(crash + 6000); len(w.conns) == 0 || len(w.conns[0].requests) == 0 {
			t.Fatalf("it is not back 5.5 s after refusal %d ended", round+1)
		}
	}
	w.share("state-refusals")
}
