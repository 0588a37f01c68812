package client_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

func TestOnlyAViewerWhoWasWatchingHearsOfAnEndThatItMissed(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		v := w.watch()
		w.until(3505 * time.Millisecond)
		r := w.relays[0]
		r.signal(contract.Unavailable)
		finished := time.Now()
		w.until(20 * time.Second)
		newcomer := w.watch()
		for at := 21 * time.Second; at < 30*time.Second; at += time.Second {
			w.until(at)
			r.with(func() { r.tell(func(s contract.Sink) { s.(contract.Concluder).Over(finished) }) })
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
		r.signal(contract.Unavailable)
		for at := 4 * time.Second; at < 30*time.Second; at += time.Second {
			w.until(at)
			r.with(func() { r.tell(func(s contract.Sink) { s.(contract.Concluder).Over(earlier) }) })
		}
		v.expect(30*time.Second, "100@a, 101@a, unavailable")
	})
}

func TestAStateThatWaitedInASocketHidesNoEnd(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		r, v := w.relays[0], w.view(client.WatcherConfig{}, "score.json", client.SubscribeOptions{Budget: 100 * time.Millisecond})
		w.until(3 * time.Second)
		r.freeze(2500 * time.Millisecond)
		r.with(func() {
			r.catalog = "two"
			g := &media.Group{Seq: 1, Born: time.Now(), Frames: []media.Frame{media.AppendFrame(nil, 0, []byte(r.catalog))}}
			for d := range r.sinks {
				replay(d.sink, g)
				d.sink.Deliver(g)
			}
		})
		w.until(6 * time.Second)
		r.crash()
		r.restart()
		w.until(8 * time.Second)
		r.with(func() {
			for d := range r.sinks {
				d.sink.(contract.Concluder).Over(w.start.Add(3100 * time.Millisecond))
			}
		})
		v.expect(9*time.Second, "0@a:one, 1@a:two, ended")
	})
}
