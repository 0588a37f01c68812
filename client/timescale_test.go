package client_test

import (
	"testing"

	"github.com/hitless/hitless/client"
)

func TestAGroupHasTheTimescaleOfTheRelayThatSentIt(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.relays[0], w.relays[1]
		a.with(func() { a.timescale = 48_000 })
		b.with(func() { b.timescale = 44_100 })
		watcher, err := client.NewWatcher(client.WatcherConfig{Mesh: w.mesh()})
		if err != nil {
			t.Fatal(err)
		}
		defer watcher.Close()
		sub, err := watcher.Subscribe("news", "audio", client.SubscribeOptions{})
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range w.relays {
			event, err := sub.Next(w.ctx)
			if g, ok := event.(*client.Group); !ok || g.Relay != r.url() || g.Timescale != r.timescale {
				t.Errorf("got %+v, %v; want a group from %s that counts in %d", event, err, r.name, r.timescale)
			}
			r.crash()
		}
	})
}
