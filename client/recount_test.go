package client_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
)

func TestOnlyAbortCountTellsTheRelayThatTheCountIsOver(t *testing.T) {
	for want, stop := range map[bool]func(*client.Publisher){false: (*client.Publisher).Abort, true: (*client.Publisher).AbortCount} {
		inWorld(t, 1, func(w *world) {
			p, track := w.publisher()
			go w.encode(track, 10)
			w.until(2700 * time.Millisecond)
			stop(p)
			w.until(10 * time.Second)
			w.expectReceived(0, "0:4 1:aborted lost")
			r := w.relays[0]
			r.with(func() {
				if got := r.lives[0].puller.(contract.Recounter).CountOver(); got != want {
					t.Errorf("the relay takes the count for over: %v, want %v", got, want)
				}
			})
		})
	}
}

func TestRecountEndsTheCountAndGoesOnWithLowerNumbers(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p, track := w.publisher()
		if err := track.Begin(100); err != nil {
			t.Fatal(err)
		}
		w.until(2 * time.Second)
		p.Recount()
		if err := track.Begin(0); err != nil {
			t.Fatal(err)
		}
		w.until(10 * time.Second)
		r := w.relays[0]
		r.with(func() {
			if len(r.lives) != 2 || !r.lives[0].puller.(contract.Recounter).CountOver() {
				t.Errorf("the relay has had %d connections, or takes the first one's count to go on", len(r.lives))
			}
		})
	})
}

// A notice names only its track, and the end of a request can overtake it.
func TestANoticeLeftFromAHigherCountCostsNoGroup(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		watcher, err := client.NewWatcher(client.WatcherConfig{Mesh: w.mesh(), Delivery: client.DeliveryWhole})
		if err != nil {
			t.Fatal(err)
		}
		defer watcher.Close()
		sub, err := watcher.Subscribe("news", "video", client.SubscribeOptions{})
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			w.until(500 * time.Millisecond)
			watcher.Overhear(lite.Notice{Kind: lite.NoticeGroup, Path: "news", Track: "video", Seq: 900_000_000, Age: 2 * time.Second, Next: 2 * time.Second, Frames: 50}, time.Second)
			w.until(3900 * time.Millisecond) // a notice that comes before its group's stream
			watcher.Overhear(lite.Notice{Kind: lite.NoticeOpen, Path: "news", Track: "video", Seq: 101, Age: 1900 * time.Millisecond, Next: 2 * time.Second}, 0)
		}()
		for want := uint64(100); want < 104; want++ {
			event, err := sub.Next(w.ctx)
			if g, ok := event.(*client.Group); !ok || g.Seq != want {
				t.Errorf("group %d did not come: %T, %v", want, event, err)
			}
		}
	})
}
