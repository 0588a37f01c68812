package qmux

import (
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
)

// The stock browser client, with @moq/qmux 0.3.3, drops what was on its way on a stream that it has
// stopped, and counts none of it against the session's window. It raises that window only when it has
// counted half. So once half is lost this end has no room, and would wait for ever.
//
// That client reads each stream as it comes. If it has had everything and still raises nothing,
// then by its own count over half is free, and this end takes that.

// readingTime is how long a client that has had everything gets to read it.
const readingTime = 500 * time.Millisecond

// leak follows a session whose peer may have lost count.
type leak struct {
	possible bool // the peer has stopped a stream since half was last taken
	watched  bool
}

// outOfRoom is called by a writer that must wait for the session's window.
func (s *Session) outOfRoom() {
	if s.Over != mux.WebSocket || s.framing.client || s.limits.Idle == 0 || !s.leak.possible || s.leak.watched {
		return
	}
	s.leak.watched = true
	s.queuePing()
	s.flush()
	go s.forgive(s.send.limit, s.pings)
}

// forgive takes half the window, if that stays at limit after the peer has answered so many pings.
func (s *Session) forgive(limit, pings uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	stuck := func() bool { return s.err == nil && s.send.limit == limit }
	for stuck() && s.pongs < pings {
		s.writable.Wait()
	}
	for read := (deadline{at: time.Now().Add(readingTime)}); stuck() && !read.passed(); {
		read.wait(&s.writable)
	}
	if stuck() {
		s.send.used -= min(s.peer[paramData]/2, s.send.used)
		s.leak.possible = false
	}
	s.leak.watched = false
	s.wakeWriters()
}
