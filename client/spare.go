package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

const (
	// spareSpread spreads the handshakes for new spares after a mass move. It doubles
	// with each spare that is refused or lost, up to maxSpareFailures times.
	spareSpread      = 10 * time.Second
	maxSpareFailures = 5
)

// spares is the part of a Watcher that keeps an idle connection to a second relay. When
// a crowded relay dies, its viewers' handshakes would take longer than a player's
// margin, so they make them beforehand, a few at a time.
type spares struct {
	spare         *conn
	spareAt       time.Time // when to dial one; zero until that is planned
	spareFailures int
}

func (w *Watcher) wantsSpare() bool {
	return w.home != nil && len(w.roster.queue) > 1 && (w.cfg.Spare || w.home.crowded && !w.cfg.NoSpare)
}

// keepSpare dials a spare connection if one is wanted, and returns when to look again.
func (w *Watcher) keepSpare(now time.Time) time.Time {
	switch c := w.spare; {
	case c == nil:
	case c == w.home:
		w.spares = spares{}
	case c.closed:
		w.spares = spares{spareFailures: min(w.spareFailures+1, maxSpareFailures)}
		if c.clock.known() && now.Sub(c.dialled) > spareSpread<<w.spareFailures {
			w.spareFailures = 0
		}
	case c.clock.known() && !c.expendable && !w.cfg.Spare && len(c.legs) == 0:
		// An older relay would not close it to make room for a viewer.
		c.close(errUnused)
		return now
	}
	if w.spare != nil || !w.wantsSpare() {
		w.spareAt = time.Time{}
		return time.Time{}
	}
	if !w.spareAt.IsZero() && !now.Before(w.spareAt) {
		w.spareAt = time.Time{}
		// A viewer in the middle of a move needs the relays' handshakes for that.
		if !slices.ContainsFunc(w.subs, func(s *Subscription) bool { return s.searching }) {
			if relay, _ := w.roster.take(now, w.connected); relay != "" {
				w.spare = w.dial(relay, transport.Spare, now)
				return time.Time{}
			}
		}
	}
	if w.spareAt.IsZero() {
		spread := spareSpread << w.spareFailures
		w.spareAt = now.Add(spread/5 + rand.N(spread))
	}
	return w.spareAt
}
