package qmux

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/machine"
	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/socket"
)

// ackDelay is how long a peer may keep an acknowledgement back. Linux does for 40 ms.
const ackDelay = 50 * time.Millisecond

// expiry says that the connection's bytes up to an offset must have been sent by some time.
type expiry struct {
	offset uint64
	at     time.Time
	sent   bool // they were, and at is now when they must have been acknowledged

	// For ExpireFirmly: when they were written, the latest that ackedBy may be, and until when nothing may follow them.
	firm, latest, aloneUntil time.Time
}

// expiries are those that the peer is not yet known to have met, by rising offset.
type expiries struct {
	timer   *machine.Timer
	due     time.Time // of the timer, while any is pending
	pending []expiry
	lost    uint64 // packets, by the last check

	firm      atomic.Bool // see SetFirm
	hushTimer *time.Timer
}

// Expire aborts the connection unless all that has been written is sent by some time, and acknowledged a round trip later.
// TCP has no other way to take back a group's end, and would deliver it however late. A peer that is not reading is left alone.
func (s *Session) Expire(at time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.expire(expiry{at: at})
}

// ExpireFirmly is Expire for a peer that would play a stale group. TCP sends lost bytes again for as long as it is let, so the round
// trip runs from now, and not from that time. While packets are being lost, it is only an empty line's.
func (s *Session) ExpireFirmly(at time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.release() // a small group may not have left yet
	x, reach := expiry{at: at, firm: time.Now()}, s.sock.Reach()
	if x.latest = x.ackedBy(reach, reach.Lost > s.expiries.lost); x.latest.After(at) {
		x.aloneUntil = x.latest.Add(hushStep - reach.LeastTrip) // what is sent then is answered after the abort
	}
	s.expire(x)
	s.reviewHush(reach.Acked)
}

// SetFirm says whether ExpireFirmly will follow the ends that are written from now on.
func (s *Session) SetFirm(firm bool) { s.expiries.firm.Store(firm) }

// ackedBy returns when bytes that were sent in time must have been acknowledged.
func (x *expiry) ackedBy(reach socket.Reach, losing bool) time.Time {
	trip := reach.Trip
	switch {
	case x.firm.IsZero():
		return x.at.Add(trip + ackDelay)
	case losing && x.at.Sub(x.firm) > mux.RepairTime(reach.LeastTrip): // it has time for one repair, and the next would be late
		if reach.Repairing { // that one has yet to be answered
			return x.firm.Add(mux.RepairTime(reach.LeastTrip) + reach.LeastTrip)
		}
		return x.at
	case losing:
		trip = min(trip, 2*reach.LeastTrip)
	}
	probe := reach.MeanTrip + max(reach.MeanTrip, ackDelay) // after which TCP sends its last packet again unasked
	if by := x.firm.Add(min(trip+ackDelay, probe)); x.latest.IsZero() || by.Before(x.latest) {
		return by
	}
	return x.latest
}

func (s *Session) expire(x expiry) {
	// An end that has a long time left gives up an eighth of it at most, to share the last one's entry.
	const shared = 8
	e, at, left := &s.expiries, x.at, time.Until(x.at)
	x.offset = s.sock.Written()
	n := len(e.pending)
	if n > 0 {
		if last := &e.pending[n-1]; !last.sent && !at.Before(last.at) && at.Sub(last.at) < left/shared &&
			last.aloneUntil.IsZero() && !x.latest.After(last.at) { // neither may have the other's grace
			x.at = last.at
			*last = x
			return
		}
	}
	switch e.pending = append(e.pending, x); {
	case e.timer == nil:
		e.timer, e.due = s.timers.AfterFunc(left, s.checkExpiries), at
	case n == 0 || at.Before(e.due):
		e.timer.Reset(left)
		e.due = at
	}
}

func (s *Session) checkExpiries() {
	s.mu.Lock()
	defer s.mu.Unlock()
	e, now, reach := &s.expiries, time.Now(), s.sock.Reach()
	losing := reach.Lost > e.lost
	e.lost = reach.Lost
	e.pending = slices.DeleteFunc(e.pending, func(x expiry) bool {
		return x.offset <= reach.Acked || reach.Unread && !now.Before(x.at)
	})
	for i := range e.pending {
		x := &e.pending[i]
		if !now.Before(x.at) && !x.sent && x.offset <= reach.Sent {
			x.sent, x.at = true, x.ackedBy(reach, losing)
		}
		if !now.Before(x.at) {
			s.abort("the end of a group was held up until it was stale")
			return
		}
		if i == 0 || x.at.Before(e.due) {
			e.due = x.at
		}
	}
	if len(e.pending) > 0 {
		e.timer.Reset(e.due.Sub(now))
	}
}
