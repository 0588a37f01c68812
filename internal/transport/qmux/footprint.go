package qmux

import "github.com/hitless/hitless/internal/core/footprint"

// AddFootprint implements footprint.Owner, for a write.
func (s *Session) AddFootprint(l *footprint.List) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l.Add(s, s.writers, s.expiries.pending, s.expiries.timer, s.Held)
	s.sock.AddFootprint(l)
}

// AddFootprint implements footprint.Owner.
func (st *stream) AddFootprint(l *footprint.List) { l.Add(st) }
