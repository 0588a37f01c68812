package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
)

func TestAViewerOfManyTracksGetsThemAllBackSoonAfterAnOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow under the race detector")
	}
	const tracks = 200
	inWorld(t, 1, func(w *world) {
		watcher, err := client.NewWatcher(client.WatcherConfig{Mesh: w.mesh()})
		if err != nil {
			t.Fatal(err)
		}
		defer watcher.Close()
		const back = 40 * time.Second
		var playing atomic.Int32
		for i := range tracks {
			sub, err := watcher.Subscribe(fmt.Sprint("tv", i), "video", client.SubscribeOptions{})
			if err != nil {
				t.Fatal(err)
			}
			go func() {
				for event, err := sub.Next(w.ctx); err == nil; event, err = sub.Next(w.ctx) {
					if _, ok := event.(*client.Group); ok && time.Since(w.start) > back {
						playing.Add(1)
						return
					}
				}
			}()
		}
		w.until(4 * time.Second)
		w.relays[0].signal(contract.Unavailable)
		w.until(back - 100*time.Millisecond)
		w.relays[0].signal(contract.Flowing)
		if w.until(back + 1700*time.Millisecond); playing.Load() != tracks {
			t.Errorf("%d of %d tracks had their first group on time", playing.Load(), tracks)
		}
	})
}
