package client_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// The source sends each group at once, so nothing of the next has come by the time that it is whole.
func TestAGroupThatWasCutDoesNotHoldUpTheNext(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		v, r := w.view(client.WatcherConfig{Delivery: client.DeliveryStream}, "video", client.SubscribeOptions{}), w.relays[0]
		w.until(2200 * time.Millisecond)
		r.with(func() {
			r.tell(contract.Sink.Cut)
			r.stalled, r.open = true, nil
		})
		w.until(5500 * time.Millisecond)
		r.with(func() {
			g := &media.Group{Seq: 102, Born: w.start.Add(2 * groupLength), Source: "main", Frames: r.whole[0].Frames, Size: r.whole[0].Size}
			r.tell(func(s contract.Sink) {
				replay(s, g)
				s.Deliver(g)
			})
		})
		v.expect(5600*time.Millisecond, "100@a, 102@a")
	})
}

func TestAGroupThatWasCutDoesNotHoldUpEarlyFramesOfTheNext(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		v, r := w.view(client.WatcherConfig{Buffer: 300 * time.Millisecond}, "video", client.SubscribeOptions{Early: true}), w.relays[0]
		w.until(2200 * time.Millisecond)
		r.signal(contract.Flowing) // which cuts the open group
		v.expect(4200*time.Millisecond, "early 100, 100@a, early 101, cut 101, early 102")
	})
}

// No notice comes for a group that goes ahead, until it is whole.
func TestAGroupThatWentAheadAndWasSkippedDoesNotHoldUpTheNext(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		r := w.relays[0]
		r.with(func() { r.padding = 200_000 })
		v := w.view(client.WatcherConfig{}, "video", client.SubscribeOptions{})
		w.until(5200 * time.Millisecond)
		r.signal(contract.Flowing)                             // which cuts the open group
		r.with(func() { r.holdBack(2350 * time.Millisecond) }) // so the next comes all at once
		v.expect(7700*time.Millisecond, "100@a, 101@a, 103@a")
	})
}
