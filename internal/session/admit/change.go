package admit

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// A viewer who changes channel gives up seats as it takes others. Their room stays booked for it meanwhile, so it needs
// no more, however full the relay is. If it subscribes before it unsubscribes, the new seats are lent to it.

const (
	// changeWithin is how long a seat that was given up can be exchanged. A dead channel can take that long to say so.
	// A session with no subscription at all has only betweenChannels.
	changeWithin = 10 * time.Second
	// dearer bounds the new seats' bitrate against the old ones'. Channels of one nominal bitrate differ by that much.
	dearer = 1.1
	// loan is the time for a first group, and then for the old subscriptions to end.
	loan = 4 * time.Second
	// A session that has not repaid one gets no other until it has stopped asking for barredFor.
	barredFor = 30 * time.Second
	// One viewer in borrowersOneIn may have a loan at a time, beyond the room for movers.
	borrowersOneIn = 50
)

// holding is the bitrate of a session's seats. Party.seating guards it.
type holding struct {
	rate     float64
	granted  float64 // what there was room for; an exchange never raises it
	channel  string  // of the latest seat
	seatedAt time.Time

	raised   float64 // the part of granted that is new, and that a seat which goes within loan gives back
	raisedAt time.Time

	booking  room.Booking // of the part of granted that no seat uses
	vacated  room.Price   // of the seat that the booking stands for
	worth    float64      // and that seat's bitrate
	surplus  float64      // by which exchanges have taken rate above granted
	lapsesAt time.Time
	awaited  bool // see awaitLapse

	borrowedAt  time.Time
	barredUntil time.Time // it kept its old seats after a loan, so it wants several channels
}

// covers reports whether a seat of so many bit/s would take the place of those just given up.
func (h *holding) covers(rate float64) bool {
	return time.Now().Before(h.lapsesAt) && h.rate+rate <= dearer*h.granted
}

// bookingAt returns the booking that goes with seats of so many bit/s.
func (h *holding) bookingAt(rate float64) room.Booking {
	if h.granted-rate < 1 || h.worth == 0 {
		return room.Booking{}
	}
	return room.Booking{Price: h.vacated, Seats: (h.granted - rate) / h.worth}
}

// settle forgets the seats that were given up too long ago, and tells the Room how the holding stands.
func (h *holding) settle(r *room.Room, now time.Time) {
	if !now.Before(h.lapsesAt) {
		h.granted = min(h.granted, h.rate)
	}
	r.Rebook(&h.booking, h.bookingAt(h.rate))
	surplus := max(min(h.rate, dearer*h.granted)-h.granted, 0)
	r.Grow(surplus - h.surplus)
	h.surplus = surplus
}

// raise grants the seats that the session has, since there was room for the last.
func (h *holding) raise(now time.Time) {
	if now.Sub(h.raisedAt) >= loan {
		h.raised = 0
	}
	more := max(h.rate-h.granted, 0)
	h.granted, h.raised, h.raisedAt = h.granted+more, h.raised+more, now
}

// mayBorrow reports whether a seat of so many bit/s could take the place of those that the session has yet to give up.
func (h *holding) mayBorrow(rate float64) bool {
	return time.Now().After(h.barredUntil) && rate <= dearer*h.granted && h.rate+rate <= (1+dearer)*h.granted
}

// borrows reports whether the session may have this seat on loan though not even a mover would fit, and books that.
func (s *Seat) borrows() bool {
	h, g := &s.party.holding, s.party.gate
	switch {
	case time.Since(h.borrowedAt) < loan:
		return true // the channel's other tracks
	case h.channel == s.prices.track.Key.Channel:
		return false
	case g.borrowers.Add(1) > 1+g.Viewers()/borrowersOneIn:
		g.borrowers.Add(-1)
		return false
	}
	h.borrowedAt = time.Now()
	time.AfterFunc(loan, func() { g.borrowers.Add(-1) })
	return true
}

// ReviewLoan takes back a seat that was lent, if the time is up and the session has given up no other.
func (s *Seat) ReviewLoan() {
	if !s.lent || time.Since(s.takenAt) < loan {
		return
	}
	p, h := s.party, &s.party.holding
	p.seating.Lock()
	owes := h.rate > dearer*h.granted
	if s.lent = false; owes {
		h.barredUntil = time.Now().Add(barredFor)
	}
	p.seating.Unlock()
	if owes {
		s.Forfeit(false)
	}
}

// release frees a seat. Its room stays booked at its worth for a time, unless that is 0. The caller holds p.seating.
func (p *Party) release(t tenure, worth float64, within time.Duration) {
	h := &p.holding
	p.gate.Meter.Locked(func(r *room.Room, now time.Time) {
		h.settle(r, now)
		booked := max(h.granted-h.rate, 0)
		if h.rate -= t.rate; h.rate < 1 { // drop the rounding errors
			h.rate = 0
		}
		if p.dismissedSince(t.takenAt) {
			r.Grow(-worth)
		}
		if within == 0 {
			h.granted = min(h.granted, h.rate+booked)
		} else {
			h.granted += worth - t.rate
		}
		if within > 0 && t.takenAt.Before(h.raisedAt) && now.Sub(h.raisedAt) < loan && now.Sub(t.takenAt) >= loan {
			replaced := min(worth, h.raised, max(h.granted-h.rate, 0)) // it has its new seat already
			h.granted, h.raised = h.granted-replaced, h.raised-replaced
		}
		if within > 0 && worth >= booked { // a thin channel does not prolong a heavy one's booking
			h.vacated, h.worth = t.place.Price(), worth
			h.lapsesAt = now.Add(max(within, h.lapsesAt.Sub(now)))
		}
		h.settle(r, now)
		r.Leave(&t.place)
	})
	if !p.dismissedSince(h.seatedAt) || h.rate == 0 {
		p.gate.holders.hold(p, h.rate)
	}
	p.awaitLapse()
}

// awaitLapse ends the booking when its time is up, or the session is over. The caller holds p.seating.
func (p *Party) awaitLapse() {
	h := &p.holding
	if h.awaited || h.booking.Seats == 0 {
		return
	}
	wait := min(time.Until(h.lapsesAt), betweenChannels)
	if stopped := p.stoppedAt.Load(); stopped != nil {
		wait = min(wait, betweenChannels-time.Since(*stopped))
	}
	if wait <= 0 || p.Session.Context().Err() != nil {
		p.lapse()
		return
	}
	h.awaited = true
	due, cancel := context.WithTimeout(p.Session.Context(), wait)
	context.AfterFunc(due, func() {
		defer cancel()
		p.seating.Lock()
		defer p.seating.Unlock()
		h.awaited = false
		p.awaitLapse()
	})
}

// lapse ends the booking now. The caller holds p.seating.
func (p *Party) lapse() {
	p.holding.lapsesAt = time.Time{}
	p.gate.Meter.Locked(p.holding.settle)
}
