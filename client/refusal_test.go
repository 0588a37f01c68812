package client_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/session"
)

const unknownKey = "the token is signed by an unknown key"

func TestAViewerOutwaitsARefusalThatPasses(t *testing.T) {
	for reason, lasts := range map[string]time.Duration{unknownKey: 4 * time.Second, jwt.ErrTokenNotValidYet.Error(): time.Minute} {
		inWorld(t, 2, func(w *world) {
			w.all(func(r *relay) { r.with(func() { r.rejects, r.reason = true, reason }) })
			v := w.watch()
			w.until(lasts)
			w.all(func(r *relay) { r.with(func() { r.rejects = false }) })
			if w.until(lasts + 20*time.Second); v.failure() != nil {
				t.Errorf("%s: got %v", reason, v.failure())
			}
		})
	}
}

func TestAKeyThatStaysUnknownIsAnError(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.all(func(r *relay) { r.with(func() { r.rejects, r.reason = true, unknownKey }) })
		v := w.watch()
		if w.until(20 * time.Second); !errors.Is(v.failure(), client.ErrRefused) {
			t.Errorf("got %v", v.failure())
		}
	})
}

// barring is a relay at which the line-up does not let the source enter.
type barring struct{ *relay }

func (barring) Attach(string, string, uint32, contract.Puller) (contract.Ingest, error) {
	return nil, lineup.ErrWrongRelay
}

func TestARelayAtWhichASourceMayNotEnterDoesNotKeepARefusedOneRunning(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		own, other := w.relays[0], w.relays[1]
		other.server = session.NewServer(barring{other}, other.hub, other, slog.New(slog.DiscardHandler))
		p, _ := w.publisher()
		w.until(time.Second)
		own.crash()
		if w.until(20 * time.Second); p.Err() != nil {
			t.Fatalf("while its own relay is down, the publisher says %v", p.Err())
		}
		own.with(func() { own.rejects, own.down = true, false })
		if w.until(25 * time.Second); !errors.Is(p.Err(), client.ErrRefused) {
			t.Errorf("the publisher says %v", p.Err())
		}
	})
}

// misliking is a relay that takes a source, and refuses it once it has seen its tracks.
type misliking struct{ *relay }

func (m misliking) Attach(channel, name string, cost uint32, p contract.Puller) (contract.Ingest, error) {
	time.AfterFunc(time.Second, func() { p.(contract.Refuser).Refuse(errors.New("track video is in h264, but the line-up lists h265")) })
	return m.relay.Attach(channel, name, cost, p)
}

func TestASourceThatIsRefusedForItsTracksStopsThoughAnotherRelayIsDown(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		own := w.relays[0]
		own.server = session.NewServer(misliking{own}, own.hub, own, slog.New(slog.DiscardHandler))
		w.relays[1].crash()
		p, _ := w.publisher()
		if w.until(20 * time.Second); !errors.Is(p.Err(), client.ErrRefused) {
			t.Errorf("the publisher says %v", p.Err())
		}
	})
}
