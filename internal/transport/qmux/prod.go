package qmux

import (
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
)

// TCP resends a lost packet within a round trip if a later one arrives, and otherwise after a timeout, which doubles each time.
// A writer that waits for the peer sends nothing later, and nor does the peer. So one that is short of time sends pings,
// and they and their answers show a loss in either direction.

const (
	// leastProddedTrip is the shortest round trip at which that is done. On a shorter one it would take hundreds of pings a second.
	leastProddedTrip = 20 * time.Millisecond
	// Each ping is earned by bytesPerProd of the stream's, so that they add little to the load of a port that is dropping packets.
	bytesPerProd = 16 << 10
)

// prodding is a stream's part in that.
type prodding struct {
	next  deadline // of the wait for the next ping; zero for none
	sent  uint64
	pings uint64 // how many must be answered for all of them to be
}

// prodFrom returns when a write that must end by some time has used a quarter of what it had.
func prodFrom(by time.Time) time.Time {
	if by.IsZero() {
		return by
	}
	return by.Add(-time.Until(by) * 3 / 4)
}

// awaitPeer is await for a writer that needs an answer or more credit.
func (st *stream) awaitPeer() {
	if st.prods.next.passed() {
		st.prods.next.at = st.prod()
	}
	if next := &st.prods.next; !next.at.IsZero() && next.at.Before(st.writeBy.at) {
		st.awaitUntil(next)
	} else {
		st.await()
	}
}

// prod sends a ping if that would go in a packet of its own, and returns when to try again.
func (st *stream) prod() time.Time {
	s := st.session
	if st.prods.sent >= st.send.used/bytesPerProd {
		return time.Time{}
	}
	switch trip := s.sock.Reach().LeastTrip; {
	case trip < leastProddedTrip, time.Until(st.writeBy.at) < mux.RepairTime(trip):
		return time.Time{}
	case s.congested || s.hushed || s.sock.Unsent() > 0:
		return time.Now().Add(trip / 8)
	default:
		s.queuePing()
		s.flush()
		st.prods.sent, st.prods.pings = st.prods.sent+1, s.pings
		return time.Now().Add(max(trip/2, leastProddedTrip))
	}
}

// prodsMayDelayEnd reports whether an end would have no time to wait behind one of those pings, if that were lost.
func (st *stream) prodsMayDelayEnd() bool {
	s := st.session
	return s.pongs < st.prods.pings && time.Until(st.writeBy.at) < mux.RepairTime(s.sock.Reach().LeastTrip)
}
