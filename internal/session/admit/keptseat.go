package admit

import (
	"time"

	"github.com/hitless/hitless/internal/session/fanout"
)

// A stock client has to subscribe anew after `unavailable`, and has no other relay to go to. If it had to
// ask for room again, a relay that was short of it for a moment would be rid of its viewers for good.

// seatKept is how long the seat waits. A stock player asks again at once, but a starved relay can take seconds to read that.
const seatKept = 5 * time.Second

// keptSeat is the seat of a subscription that the relay has ended.
type keptSeat struct {
	tenure
	track *fanout.Track
}

// Keep takes the seat from its subscription, for the session's next subscription to the track.
func (s *Seat) Keep() {
	p, kept := s.party, &keptSeat{s.tenure, s.prices.track}
	p.seating.Lock()
	defer p.seating.Unlock()
	if !s.taken || p.keptSeats[kept.track.Key] != nil {
		return
	}
	if p.keptSeats == nil {
		p.keptSeats = map[fanout.Key]*keptSeat{}
	}
	p.keptSeats[kept.track.Key], s.taken = kept, false
	p.left.Store(false)
	time.AfterFunc(seatKept, func() {
		p.seating.Lock()
		defer p.seating.Unlock()
		if p.keptSeats[kept.track.Key] == kept {
			delete(p.keptSeats, kept.track.Key)
			p.release(kept.tenure, kept.worth(kept.track), 0)
		}
	})
}

// giveUpKept offers the kept seats in exchange for one on a track, if they are another channel's. So it does
// with that track's own, if the track was dropped meanwhile, since the seat no longer follows its bitrate.
func (p *Party) giveUpKept(track *fanout.Track) {
	for key, kept := range p.keptSeats {
		if key.Channel != track.Key.Channel || key == track.Key && kept.track != track {
			delete(p.keptSeats, key)
			p.release(kept.tenure, kept.worth(kept.track), seatKept)
		}
	}
}

// takeKept takes a seat that has been kept for the session, if there is one.
func (s *Seat) takeKept() bool {
	if kept := s.party.keptSeats[s.prices.track.Key]; kept != nil {
		delete(s.party.keptSeats, kept.track.Key)
		s.tenure, s.taken, s.exchanged = kept.tenure, true, true
		s.takenAt = time.Now()
	}
	return s.taken
}
