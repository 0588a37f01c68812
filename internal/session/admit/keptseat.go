package admit

import (
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/session/fanout"
)

// A stock client has to subscribe anew after `unavailable`, and has no other relay to go to. If it had to
// ask for room again, a relay that was short of it for a moment would be rid of its viewers for good.

// seatKept is how long the seat waits. A stock player asks again at once, but a starved relay can take seconds to read that.
const seatKept = 5 * time.Second

// keptSeat is the seat of a subscription that the relay has ended.
type keptSeat struct {
	seat  room.Seat
	track *fanout.Track
}

// Keep takes the seat from its subscription, for the session's next subscription to the track.
func (s *Seat) Keep() {
	p, kept := s.party, &keptSeat{s.place, s.prices.track}
	if !s.taken {
		return
	}
	if _, taken := p.keptSeats.LoadOrStore(s.prices.track.Key, kept); taken {
		return
	}
	s.taken = false
	p.release(s.rate, s.worth(), seatKept) // it may turn to another channel instead
	time.AfterFunc(seatKept, func() {
		if p.keptSeats.CompareAndDelete(kept.track.Key, kept) {
			p.gate.free(&kept.seat)
		}
	})
}

// takeKept takes a seat that has been kept for the session, if there is one.
func (s *Seat) takeKept() bool {
	found, _ := s.party.keptSeats.LoadAndDelete(s.prices.track.Key)
	kept, ok := found.(*keptSeat)
	switch {
	case !ok:
	case kept.track != s.prices.track: // the track was dropped meanwhile, so the seat no longer follows its bitrate
		s.party.gate.free(&kept.seat)
	default:
		s.place, s.taken = kept.seat, true
	}
	return s.taken
}
