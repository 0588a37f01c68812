package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// The two relays have different receivers of one feed, and the second gives each picture the next number.
func TestNoPictureComesTwiceAcrossAMove(t *testing.T) {
	for _, early := range []bool{false, true} {
		t.Run(fmt.Sprint("early=", early), func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				a, b := w.relays[0], w.relays[1]
				a.with(func() { a.run = fmp4.Run{ID: 1, Period: groupLength} })
				b.with(func() { b.run, b.first = fmp4.Run{ID: 2, Period: groupLength}, a.first+1 })
				time.Sleep(2 * groupLength)
				cfg := client.WatcherConfig{Mesh: w.mesh()}
				if early {
					cfg.Delivery = client.DeliveryStream
				}
				watcher, err := client.NewWatcher(cfg)
				if err != nil {
					t.Fatal(err)
				}
				defer watcher.Close()
				sub, err := watcher.Subscribe("news", "video", client.SubscribeOptions{Early: early})
				if err != nil {
					t.Fatal(err)
				}
				var last *client.Group
				for groups := 0; groups < 5; {
					switch event, err := sub.Next(w.ctx); e := event.(type) {
					case client.EarlyFrame:
						if last != nil && e.Timestamp <= last.Frames[0].Timestamp {
							t.Fatalf("group %d began again at %d ms", e.Seq, e.Timestamp)
						}
					case *client.Group:
						if last != nil && e.Frames[0].Timestamp != last.Frames[0].Timestamp+2000 {
							t.Fatalf("the pictures of %d ms followed those of %d ms", e.Frames[0].Timestamp, last.Frames[0].Timestamp)
						}
						if last, groups = e, groups+1; groups == 2 {
							a.crash()
						}
					case client.Cut:
					default:
						t.Fatalf("got %+v, %v", event, err)
					}
				}
				if last.Relay != b.url() {
					t.Errorf("the viewer is at %s", last.Relay)
				}
			})
		})
	}
}
