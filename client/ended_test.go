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
		finished := time.Now()
		w.until(20 * time.Second)
		newcomer := w.watch()
		for at := 21 * time.Second; at < 30*time.Second; at += time.Second {
			w.until(at)
			r.with(func() { r.tell(func(s port.Sink) { s.(port.Concluder).Over(finished) }) })
		}
		v.expect(30*time.Second, "100@a, 101@a, unavailable, ended")
		newcomer.expect(30*time.Second, "unavailable")
	})
}

func TestAViewerIsNotToldOfAnEndFromBeforeItsLastGroup(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		earlier, v := time.Now().Add(-10*time.Second), w.watch()
		w.until(3505 * time.Millisecond)
		r := w.relays[0]
		r.signal(port.Unavailable)
		for at := 4 * time.Second; at < 30*time.Second; at += time.Second {
			w.until(at)
			r.with(func() { r.tell(func(s port.Sink) { s.(port.Concluder).Over(earlier) }) })
		}
		v.expect(30*time.Second, "100@a, 101@a, unavailable")
	})
}
