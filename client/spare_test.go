package client_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/session/viewer"
)

func (w *world) expectDials(by time.Duration, want int) {
	w.t.Helper()
	w.until(by)
	if n := w.dialled(); n != want {
		w.t.Errorf("dialled %d times by %v, want %d", n, by, want)
	}
}

func TestAViewerOfACrowdedRelayMovesWithoutAHandshake(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.relays[0].serve(viewer.Options{Crowded: 1})
		w.relays[1].distance = time.Second
		v := w.watch()
		w.expectDials(15490*time.Millisecond, 2)
		if s := w.relays[1].hub.Stats(); s.Spares != 1 || s.Viewers != 0 {
			t.Errorf("the second relay has %+v", s)
		}
		w.relays[0].crash()
		w.expectDials(time.Minute, 2) // its new relay is not crowded
		v.expectLateness(6 * oneWay)
		if s := w.relays[1].hub.Stats(); s.Spares != 0 || s.Viewers != 1 {
			t.Errorf("after the move the second relay has %+v", s)
		}
	})
}

func TestNoSpareIgnoresTheAdvice(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.relays[0].serve(viewer.Options{Crowded: 1})
		w.view(client.WatcherConfig{NoSpare: true}, "video", client.SubscribeOptions{})
		w.expectDials(time.Minute, 1)
	})
}

func TestASpareIsSoughtSparinglyAndItsRefusalsDelayNoMove(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.relays[0].serve(viewer.Options{Crowded: 1})
		w.relays[1].with(func() { w.relays[1].full = true })
		v := w.watch()
		w.until(10*time.Minute + 1490*time.Millisecond)
		if n := w.dialled(); n < 3 || n > 15 {
			t.Errorf("%d dials in ten minutes", n)
		}
		w.relays[1].with(func() { w.relays[1].full = false })
		w.relays[0].crash()
		w.until(10*time.Minute + 6*time.Second)
		v.expectLateness(100 * time.Millisecond)
	})
}

func TestASpareThatIsPutOutIsReplacedAndOneInUseStays(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.relays[0].serve(viewer.Options{Crowded: 1})
		v := w.watch()
		w.until(17 * time.Second)
		w.relays[1].hub.EvictSpares(true)
		w.expectDials(45*time.Second, 3)
		w.relays[0].crash()
		w.until(50 * time.Second)
		w.relays[2].hub.EvictSpares(true)
		w.expectDials(time.Minute, 3)
		v.expectLateness(6 * oneWay)
	})
}
