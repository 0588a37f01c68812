package qmux

import "github.com/hitless/hitless/internal/transport/mux"

// Abort ends the session with a reset, and drops what is unsent. That is one packet, which nobody answers or repeats. Close takes about eight.
func (s *Session) Abort() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.abort("the connection was given up")
}

func (s *Session) abort(reason string) {
	s.sock.Abort() // first, since end sends a FIN
	s.end(&mux.SessionError{Lost: true, Reason: reason})
}
