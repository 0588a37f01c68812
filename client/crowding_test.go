package client_test

import (
	"testing"
	"time"
)

func TestAViewerThatFitsNowhereAsksLessAndLessOften(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.all(func(r *relay) { r.with(func() { r.full = true }) })
		v := w.watch()
		v.expect(2*time.Minute, "unavailable")
		if n := w.dialled(); n > 16 {
			t.Errorf("%d dials in two minutes", n)
		}
		w.all(func(r *relay) { r.with(func() { r.full = false }) })
		w.until(3 * time.Minute)
		v.mu.Lock()
		defer v.mu.Unlock()
		if len(v.story) < 5 {
			t.Errorf("a minute after there was room: %v", v.story)
		}
	})
}

func TestAMoverPassesFullRelaysWithoutWaiting(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		v := w.watch()
		w.until(3400 * time.Millisecond)
		for _, r := range w.relays[1:4] {
			r.with(func() { r.full = true })
		}
		w.relays[0].crash()
		v.expect(6*time.Second, "100@a, 101@e, 102@e")
		v.expectLateness(250 * time.Millisecond)
	})
}
