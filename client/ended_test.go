package client_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
)

func TestOnlyAViewerWhoWasWatchingHearsOfAnEndThatItMissed(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		v := w.watch()
		w.until(3505 * time.Millisecond)
		r := w.relays[0]
		r.signal(port.Unavailable)
		w.until(20 * time.Second)
		newcomer := w.watch()
		for at := 21 * time.Second; at < 30*time.Second; at += time.Second {
			w.until(at)
			r.with(func() { r.tell(func(s port.Sink) { s.(port.Concluder).Over(true) }) })
		}
		v.expect(30*time.Second, "100@a, 101@a, unavailable, ended")
		newcomer.expect(30*time.Second, "unavailable")
	})
}
