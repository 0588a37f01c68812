package admit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// Dismiss takes back the room that the relay lacks from the sessions in rates, which has what their tracks come to now.
// Bookings go first. Then come the newest viewers whose own tracks have grown, and last the newest of the rest. Calls must not overlap.
func (g *Gate) Dismiss(rates map[*Party]float64) {
	const grown = 1.05 // less is a wobble
	var booked, risen, steady, apart []*Party
	var bits float64
	for _, p := range slices.SortedFunc(maps.Keys(rates), func(a, b *Party) int { return cmp.Compare(b.seniority.Load(), a.seniority.Load()) }) {
		p.seating.Lock()
		h := &p.holding
		if h.booking.Seats > 0 {
			booked = append(booked, p)
		}
		switch {
		case h.rate == 0:
		case p.dismissedSince(h.seatedAt): // and its turn has yet to come
			bits -= rates[p]
		case rates[p] > grown*min(h.rate, h.granted):
			risen = append(risen, p)
		case p.apart():
			apart = append(apart, p)
		default:
			steady = append(steady, p)
		}
		p.seating.Unlock()
	}
	g.Meter.Locked(func(r *room.Room, now time.Time) { bits += r.Review(now) })
	for i, p := range slices.Concat(booked, risen, steady, apart) {
		switch {
		case bits <= 0:
			return
		case i < len(booked):
			bits -= p.cancelBooking()
		default:
			bits -= rates[p]
			p.dismissedAt.Store(new(time.Now()))
		}
		g.cramp()
	}
}

// cancelBooking returns the bit/s that it frees.
func (p *Party) cancelBooking() float64 {
	p.seating.Lock()
	defer p.seating.Unlock()
	bits := max(p.holding.granted-p.holding.rate, 0)
	p.lapse()
	p.gate.Meter.Locked(func(r *room.Room, _ time.Time) { r.Grow(-bits) })
	return bits
}

func (p *Party) dismissedSince(t time.Time) bool {
	at := p.dismissedAt.Load()
	return at != nil && !at.Before(t)
}

// Dismissed reports whether the relay wants the seat back.
func (s *Seat) Dismissed() bool { return s.taken && s.party.dismissedSince(s.takenAt) }

// WasDismissed reports whether it has ever wanted the session's.
func (p *Party) WasDismissed() bool { return p.dismissedAt.Load() != nil }
