package hls

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/transport"
)

// Gate has the relay's room; see viewer.Hub.
type Gate interface {
	TakesPlayers(from netip.Addr, lacksFile bool) bool
	Rationing() bool
	AdmitPlayer(p admit.Player, rate float64) bool
	KeepPlayer(admit.Player, admit.Reload) bool
	ChargePlayer(p admit.Player, bytes int) (loose bool)
	SentToPlayer(p admit.Player, bytes, awaited int, loose bool)
	PlayersTurn(ctx context.Context, asked time.Time, size int) (granted int)
	ProbePlayer(path transport.Path, size int, first bool)
	Writing(path transport.Path)
}

// playerParam has a steered player's id, in the URLs of its playlists at every relay.
const playerParam = "player"

var (
	errOverloaded = refusal{http.StatusServiceUnavailable, "overloaded: this relay takes no new players; try another"}
	// hls.js asks twice more after a 503, which takes most of its buffer. On its later pathways that keeps it from running out of them.
	errNoSeat     = refusal{http.StatusServiceUnavailable, "overloaded: this relay has no seat for the player; try another"}
	errNoSeatHere = refusal{http.StatusTooManyRequests, errNoSeat.reason}
)

func (h *Handler) playerOf(r *http.Request, id string) admit.Player {
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // all others are one client
	p := admit.Player{From: from, Listed: slices.ContainsFunc(h.Caches, func(c netip.Prefix) bool { return c.Contains(from.Addr().Unmap()) })}
	if number, err := strconv.ParseUint(id, 36, 32); err == nil && !p.Listed {
		p.ID = uint32(number)
	}
	return p
}

func newPlayerID() string { return strconv.FormatUint(1+rand.Uint64N(1<<32-1), 36) }

// keepSeat takes a media playlist that is about to be sent.
func (h *Handler) keepSeat(p admit.Player, f file, waits waiting) error {
	f.reload.Passing = f.outageTag != "" && waits == never // hls.js is on its way round all the relays
	switch {
	case h.gate.KeepPlayer(p, f.reload):
		return nil
	case waits == never:
		return errNoSeatHere
	}
	return errNoSeat
}

// rate returns the bit/s of the segments that it holds.
func (w *window) rate() float64 {
	size, lasts := 0, time.Duration(0)
	for _, s := range w.segments {
		if !s.gap() {
			size, lasts = size+s.size, lasts+s.duration
		}
	}
	if lasts == 0 && w.whole != nil {
		size, lasts = w.whole.size, w.whole.duration
	}
	return 8 * float64(size) / max(lasts, w.period/2, minPeriod).Seconds()
}
