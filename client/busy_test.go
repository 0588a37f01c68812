package client_test

import (
	"testing"
	"time"
)

func TestAPublisherIsBackSoonAfterItsRelayHadNoTimeForHandshakes(t *testing.T) {
	for busy := 10 * time.Second; busy < 30*time.Second; busy += 3 * time.Second {
		inWorld(t, 1, func(w *world) {
			r := w.relays[0]
			r.with(func() { r.busy = true })
			p, _ := w.publisher()
			w.until(busy)
			r.with(func() { r.busy = false })
			if w.until(busy + 1500*time.Millisecond); p.Relay() != r.url() {
				t.Errorf("after %v it is not back", busy)
			}
		})
	}
}
