package qmux

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
)

// A packet that arrives shows TCP that one before it was lost, and TCP sends that again however late it is. So nothing
// is sent behind a firm end whose acknowledgement may come after its expiry. It is then repaired only after a timeout,
// and the connection is aborted before that.

const (
	// hushStep is how often a session that is hushed asks whether it must stay so.
	hushStep = 10 * time.Millisecond
	// lateEnd is how near its deadline an end must be for the session to await its expiry in silence.
	lateEnd = time.Second
)

func (s *Session) endsLate(deadline time.Time) bool {
	return s.expiries.firm.Load() && !deadline.IsZero() && time.Until(deadline) < lateEnd
}

// mustEmptyFor reports whether an end with some deadline must wait for what is on its way. The repair of any of that would make it as late.
func (s *Session) mustEmptyFor(deadline time.Time) bool {
	if !s.endsLate(deadline) || s.pongs >= s.pings && s.pingedTo == s.sock.Written() {
		return false
	}
	reach, x := s.sock.Reach(), expiry{at: deadline, firm: time.Now()}
	return reach.Lost > s.expiries.lost && reach.Acked < s.sock.Written() && x.ackedBy(reach, true).After(deadline)
}

// finishAlongWith puts the ends of other streams that have been confirmed in the packet of a late one. They could not follow it.
func (s *Session) finishAlongWith(st *stream) {
	if len(s.ending) < 2 || !s.endsLate(st.writeBy.at) {
		return
	}
	for _, o := range s.ending {
		if o != st && s.pongs >= o.pings && o.cannotWriteNow() == nil {
			s.queueData(o.id, o.send.used, new(mux.Gather), 0, true)
			o.endSend(mux.ErrFinished)
		}
	}
}

// noteEnd follows a FIN that has been flushed. Another stream could get behind it before ExpireFirmly is called.
func (s *Session) noteEnd(deadline time.Time) {
	if s.endsLate(deadline) {
		s.hush()
	}
}

// hush holds back all that is written, until no expiry needs that.
func (s *Session) hush() {
	e := &s.expiries
	if s.hushed = true; e.hushTimer == nil {
		e.hushTimer = time.AfterFunc(hushStep, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.reviewHush(s.sock.Reach().Acked)
		})
		return
	}
	e.hushTimer.Reset(hushStep)
}

func (s *Session) reviewHush(acked uint64) {
	now := time.Now()
	if s.err == nil && slices.ContainsFunc(s.expiries.pending, func(x expiry) bool { return x.offset > acked && now.Before(x.aloneUntil) }) {
		s.hush()
	} else if s.hushed {
		s.hushed = false
		s.flush()
		s.wakeWriters()
	}
}
