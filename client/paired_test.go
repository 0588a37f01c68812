package client_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/session"
)

func TestAPublisherTellsItsNextRelayThatItHadAPartner(t *testing.T) {
	for _, had := range []bool{false, true} {
		inWorld(t, 2, func(w *world) {
			first, next := w.relays[0], w.relays[1]
			if had {
				first.server = session.NewServer(partnered{first}, first.hub, first, slog.New(slog.DiscardHandler))
			}
			_, track := w.publisher()
			go w.encode(track, 10)
			w.until(5 * time.Second)
			first.crash()
			w.until(8 * time.Second)
			next.with(func() {
				if len(next.lives) != 1 || next.lives[0].puller.(contract.Pairer).HadPartner() != had {
					t.Errorf("with a partner: %v; the next relay has %d sources, or was told otherwise", had, len(next.lives))
				}
			})
		})
	}
}
