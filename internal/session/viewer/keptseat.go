package viewer

import (
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// A stock client has to subscribe anew after `unavailable`, and has no other relay to go to. If it had to
// ask for room again, a relay that was short of it for a moment would be rid of its viewers for good.

// seatKept is how long the seat waits. A stock player asks again at once, but a starved relay can take seconds to read that.
const seatKept = 5 * time.Second

// keptSeat is the seat of a subscription that the relay has ended.
type keptSeat struct {
	seat  room.Seat
	track *track
}

// keepSeat takes the subscription's seat from it, for the session's next subscription to the track.
func (s *subscription) keepSeat() {
	v, kept := s.viewer, &keptSeat{s.seat, s.track}
	if !s.admitted {
		return
	}
	if _, taken := v.keptSeats.LoadOrStore(s.track.key, kept); taken {
		return
	}
	s.admitted = false
	time.AfterFunc(seatKept, func() {
		if v.keptSeats.CompareAndDelete(kept.track.key, kept) {
			v.hub.freeSeat(&kept.seat)
		}
	})
}

// returnToSeat admits the subscription if a seat has been kept for it.
func (s *subscription) returnToSeat() bool {
	found, _ := s.viewer.keptSeats.LoadAndDelete(s.track.key)
	kept, ok := found.(*keptSeat)
	switch {
	case !ok:
	case kept.track != s.track: // the track was dropped meanwhile, so the seat no longer follows its bitrate
		s.viewer.hub.freeSeat(&kept.seat)
	default:
		s.seat, s.admitted = kept.seat, true
	}
	return s.admitted
}

func (h *Hub) freeSeat(seat *room.Seat) {
	h.meter.locked(func(r *room.Room, _ time.Time) { r.Leave(seat) })
}
