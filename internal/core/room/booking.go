package room

import "time"

// Booking is room that a viewer has given up, and may take again. It counts as load meanwhile, so that
// nobody else is let into it. The zero value is none.
type Booking struct {
	Price Price
	Seats float64 // of that price, and often a fraction
}

// Rebook replaces a booking with another.
func (r *Room) Rebook(b *Booking, to Booking) {
	if to.Seats > 0 {
		r.bookings++
		r.count(to.Price, to.Seats)
	}
	if b.Seats > 0 {
		r.bookings--
		r.count(b.Price, -b.Seats)
		r.clearIfEmpty()
	}
	*b = to
}

// Redeem is Admit for a viewer who has a booking, of which rest is left if it gets the seat.
// An exchange needs no room, but may not make a burst too long, as changing to an aligned channel can.
func (r *Room) Redeem(b *Booking, rest Booking, c *Class, p Price, mover bool, now time.Time) (seat Seat, ok bool) {
	had := *b
	if had.Seats == 0 {
		return r.Admit(c, p, mover, now)
	}
	r.Reprice(c, p)
	const dearer = 0.2 // of its own part, which a dearer seat in the same burst may add
	limit := max(r.port().Rate(), r.ends.rate().bits+dearer*p.AtEnd/playersMargin.Seconds())
	r.Rebook(b, rest)
	r.count(p, 1)
	p.Exchanged = p.Exchanged && (r.egress.Rate() == 0 || r.ends.rate().bits <= limit)
	r.count(p, -1)
	if seat, ok = r.Admit(c, p, mover, now); !ok {
		r.Rebook(b, had)
	}
	return seat, ok
}
