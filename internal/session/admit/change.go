package admit

import "time"

// A viewer who changes channel gives up seats as it takes others, so it needs no room: the relay is no fuller
// afterwards, however full it seems. If it subscribes before it unsubscribes, the new seats are lent to it meanwhile.

const (
	// changeWithin is how long a seat that was given up can be exchanged. A dead channel can take that long to say so.
	changeWithin = 10 * time.Second
	// dearer bounds the new seats' bitrate against the old ones'. If every viewer took so much more, the room for movers would hold it.
	dearer = 1.1
	// loan is the time for a first group, and then for the old subscriptions to end.
	loan = 4 * time.Second
	// One viewer in borrowersOneIn may have a loan at a time.
	borrowersOneIn = 50
)

// holding is the bitrate of a session's seats. Party.seating guards it.
type holding struct {
	rate    float64
	granted float64 // what there was room for; an exchange never raises it
	channel string  // of the latest seat

	lapsesAt, borrowedAt time.Time
	defaulted            bool // it kept its old seats after a loan, so it watches several channels
}

// covers reports whether a seat of so many bit/s would take the place of those just given up.
func (h *holding) covers(rate float64) bool {
	return !h.lapse() && h.rate+rate <= dearer*h.granted
}

// lapse forgets the seats that were given up, if that was too long ago, and reports whether it was.
func (h *holding) lapse() bool {
	lapsed := time.Now().After(h.lapsesAt)
	if lapsed {
		h.granted = min(h.granted, h.rate)
	}
	return lapsed
}

// borrows reports whether the session may have this seat on loan, and books that.
func (s *Seat) borrows(rate float64) bool {
	h, g := &s.party.holding, s.party.gate
	switch {
	case h.defaulted || rate > dearer*h.granted || h.rate+rate > (1+dearer)*h.granted:
		return false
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
	s.lent, h.defaulted = false, h.defaulted || owes
	p.seating.Unlock()
	if owes {
		s.Forfeit(false)
	}
}

// release takes a seat that was counted at one bitrate out of the holding. It can be exchanged for its worth, within a time.
func (p *Party) release(counted, worth float64, within time.Duration) {
	p.seating.Lock()
	defer p.seating.Unlock()
	h := &p.holding
	h.lapse()
	if h.rate -= counted; worth > 0 {
		h.granted, h.lapsesAt = h.granted+worth-counted, time.Now().Add(within)
	}
}
