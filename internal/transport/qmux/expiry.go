package qmux

import (
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
)

// expiryPoll is how often bytes that are past their time are looked at. It is TCP's least timeout.
const expiryPoll = 200 * time.Millisecond

// expiry says that the connection's bytes up to an offset are of no use after some time.
type expiry struct {
	offset uint64
	at     time.Time
}

// expiries has the one that the timer is set for, if any, and the latest.
type expiries struct {
	timer        *time.Timer
	first, final expiry
}

// Expire aborts the connection if, from some time on, what has been written is still being lost. TCP cannot
// take a FIN back, and its waits double, so it could deliver a group a minute late. A peer that is only slow is left alone.
func (s *Session) Expire(at time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := &s.expiries
	if e.final = (expiry{s.sock.Written(), at}); e.first.offset != 0 {
		return
	}
	if e.first = e.final; e.timer == nil {
		e.timer = time.AfterFunc(time.Until(at), s.checkExpiry)
	} else {
		e.timer.Reset(time.Until(at))
	}
}

func (s *Session) checkExpiry() {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := &s.expiries
	switch lacks, backsOff := s.sock.BacksOff(e.first.offset); {
	case backsOff:
		s.end(&mux.SessionError{Lost: true, Reason: "the end of a group was lost until it was stale"})
		s.sock.Abort()
	case lacks:
		e.timer.Reset(expiryPoll)
	case e.first == e.final:
		e.first = expiry{}
	default:
		e.first = e.final
		e.timer.Reset(time.Until(e.first.at))
	}
}
