package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

// This world's groups are whole 1.5 s after they begin, so this leaves 0.8 s.
var tightBudget = client.SubscribeOptions{Budget: 2300 * time.Millisecond}

func TestATightBudgetResumesWithinThreeSecondsOfSilence(t *testing.T) {
	for at := 3600 * time.Millisecond; at < 5500*time.Millisecond; at += 130 * time.Millisecond {
		for _, delivery := range []client.Delivery{client.DeliveryWhole, client.DeliveryStream} {
			t.Run(fmt.Sprint(at, delivery), func(t *testing.T) {
				inWorld(t, 2, func(w *world) {
					w.relays[1].distance = 600 * time.Millisecond
					v := w.view(client.WatcherConfig{Delivery: delivery}, "video", tightBudget)
					w.until(at)
					w.relays[0].freeze(time.Hour)
					w.until(at + 3*time.Second)
					v.mu.Lock()
					defer v.mu.Unlock()
					if !slices.ContainsFunc(v.story, func(word string) bool { return strings.HasSuffix(word, "@b") }) {
						t.Errorf("got only %v", v.story)
					}
				})
			})
		}
	}
}

func TestATightBudgetLosesNothingWhenTheNextRelayIsPausedToo(t *testing.T) {
	for _, delivery := range []client.Delivery{client.DeliveryAhead, client.DeliveryWhole} {
		inWorld(t, 3, func(w *world) {
			// This leaves 0.45 s, as 2,750 ms do with groups of 2 s from a lone source.
			v := w.view(client.WatcherConfig{Delivery: delivery}, "video", client.SubscribeOptions{Budget: 2000 * time.Millisecond})
			w.until(3750 * time.Millisecond)
			w.relays[0].freeze(time.Hour)
			w.relays[1].freeze(time.Hour)
			v.expect(8*time.Second, "100@a, 101@a, 102@c, 103@c")
		})
	}
}

func TestATightBudgetLeavesNoRelayThatIsMerelyLate(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		v := w.view(client.WatcherConfig{}, "video", tightBudget)
		w.until(4600 * time.Millisecond)
		w.relays[0].freeze(600 * time.Millisecond) // it holds up the question
		w.until(7490 * time.Millisecond)
		w.relays[0].freeze(200 * time.Millisecond) // and this the group
		v.expect(10*time.Second, "100@a, 101@a, 102@a, 103@a, 104@a")
		if n := w.dialled(); n != 1 {
			t.Errorf("dialled %d times", n)
		}
	})
}

func TestTooLongNamesTheBudget(t *testing.T) {
	for _, delivery := range []client.Delivery{client.DeliveryAhead, client.DeliveryWhole} {
		for range 10 { // the reset and the notice race
			inWorld(t, 1, func(w *world) {
				watcher, err := client.NewWatcher(client.WatcherConfig{Mesh: w.mesh(), Delivery: delivery})
				if err != nil {
					t.Fatal(err)
				}
				defer watcher.Close()
				w.until(5 * time.Second)
				sub, err := watcher.Subscribe("news", "video", client.SubscribeOptions{Budget: time.Second})
				if err != nil {
					t.Fatal(err)
				}
				event, err := sub.Next(w.ctx)
				if s, _ := event.(client.Signal); s.Kind != client.TooLong || !strings.Contains(s.Detail, "1s") || !strings.Contains(s.Detail, "2s") {
					t.Errorf("got %+v, %v", event, err)
				}
			})
		}
	}
}
