package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
)

func TestAViewerWithNothingToWatchHoldsUpNoDrain(t *testing.T) {
	for word, condition := range map[string]port.Condition{"unavailable": port.Unavailable, "ended": port.Ended} {
		for _, at := range []time.Duration{15 * time.Second, 5 * time.Minute} {
			inWorld(t, 2, func(w *world) {
				v := w.watch()
				w.until(3505 * time.Millisecond)
				w.all(func(r *relay) { r.signal(condition) })
				w.until(at)
				ctx, cancel := context.WithTimeout(w.ctx, 4*time.Second)
				defer cancel()
				w.relays[0].server.Drain(ctx)
				if took := time.Since(w.start) - at; took > time.Second {
					t.Errorf("%s for %v: the drain took %v", word, at, took)
				}
				w.until(5*time.Minute + 9900*time.Millisecond)
				w.all(func(r *relay) { r.signal(port.Flowing) })
				v.expect(5*time.Minute+13*time.Second, "100@a, 101@a, "+word+", 255@b")
			})
		}
	}
}
