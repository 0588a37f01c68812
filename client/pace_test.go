package client_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

func TestAMoverStatesTheSoonestThatAGroupWasSent(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		own, other, asked := w.relays[0], w.relays[1], make(chan lite.Terms, 100)
		other.standIn = func(s transport.Session) {
			s.Accept(func(transport.RecvStream) {}, func(stream transport.Stream) {
				r := lite.NewReader(stream, lite.V05)
				if kind, _ := r.Type(); kind != lite.StreamSubscribe {
					return
				}
				if m, err := r.Subscribe(); err == nil && m.Path != lite.NoticePath {
					asked <- m.Terms
				}
			})
		}
		const soonest = 100 * time.Millisecond
		own.with(func() { own.lag = soonest })
		w.watch()
		w.until(5 * time.Second)
		own.with(func() { own.lag = 3 * soonest })
		w.until(7 * time.Second)
		own.crash()
		if age, stated := (<-asked).Pace(); !stated || age != groupLength-groupLength/groupFrames+soonest {
			t.Errorf("the pace is %v, and stated is %v", age, stated)
		}
	})
}
