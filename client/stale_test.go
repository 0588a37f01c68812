package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

func TestAGroupThatGoesStaleInTheQueueDoesNotPutOffTheSignal(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		watcher, err := client.NewWatcher(client.WatcherConfig{Mesh: w.mesh()})
		if err != nil {
			t.Fatal(err)
		}
		defer watcher.Close()
		sub, err := watcher.Subscribe("news", "video", client.SubscribeOptions{})
		if err != nil {
			t.Fatal(err)
		}
		for range 2 {
			if _, err := sub.Next(context.Background()); err != nil {
				t.Fatal(err)
			}
		}
		last := time.Now()
		time.Sleep(2500 * time.Millisecond) // one more group comes
		w.relays[0].freeze(time.Minute)
		time.Sleep(2 * time.Second)
		event, err := sub.Next(context.Background())
		if signal, _ := event.(client.Signal); err != nil || signal.Kind != client.Unavailable || time.Since(last) >= 9500*time.Millisecond {
			t.Errorf("%v after the last group came %+v, %v", time.Since(last), event, err)
		}
	})
}

func TestAGroupIsHandedOverWithAMarginOrNotAtAll(t *testing.T) {
	for at := 3900 * time.Millisecond; at < 4010*time.Millisecond; at += 5 * time.Millisecond {
		inWorld(t, 1, func(w *world) {
			watcher, err := client.NewWatcher(client.WatcherConfig{Mesh: w.mesh()})
			if err != nil {
				t.Fatal(err)
			}
			defer watcher.Close()
			sub, err := watcher.Subscribe("news", "video", client.SubscribeOptions{})
			if err != nil {
				t.Fatal(err)
			}
			w.until(at)
			event, _ := sub.Next(w.ctx)
			if g := event.(*client.Group); g.Age > 3960*time.Millisecond || at == 3900*time.Millisecond && g.Seq != 100 {
				t.Errorf("at %v came group %d, %v old", at, g.Seq, g.Age)
			}
		})
	}
}
