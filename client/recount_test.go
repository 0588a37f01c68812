package client_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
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
