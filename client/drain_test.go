package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
)

func TestAViewerWithNothingToWatchHoldsUpNoDrain(t *testing.T) {
	for word, condition := range map[string]contract.Condition{"unavailable": contract.Unavailable, "ended": contract.Ended} {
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
				w.all(func(r *relay) { r.signal(contract.Flowing) })
				v.expect(5*time.Minute+13*time.Second, "100@a, 101@a, "+word+", 255@b")
			})
		}
	}
}

func TestADrainCutsNoEarlyFrames(t *testing.T) {
	for name, cfg := range map[string]client.WatcherConfig{"stream": {Delivery: client.DeliveryStream}, "buffer": {Buffer: 300 * time.Millisecond}} {
		for at := 2100 * time.Millisecond; at < 3400*time.Millisecond; at += 300 * time.Millisecond {
			t.Run(fmt.Sprint(name, "/", at), func(t *testing.T) {
				inWorld(t, 2, func(w *world) {
					w.all(func(r *relay) { r.with(func() { r.lag = groupLength / groupFrames }) }) // so a group ends as the next begins
					v := w.view(cfg, "video", client.SubscribeOptions{Early: true})
					w.until(at)
					go w.relays[0].server.Drain(w.ctx)
					v.expect(6900*time.Millisecond, "early 100, 100@a, early 101, 101@a, early 102, 102@b, early 103")
				})
			})
		}
	}
}
