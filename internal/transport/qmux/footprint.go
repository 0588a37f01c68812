package qmux

import "github.com/hitless/hitless/internal/core/footprint"

// AddFootprint implements footprint.Owner, for a write.
func (s *Session) AddFootprint(l *footprint.List) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l.Add(s, s.writers, s.expiries.pending, s.expiries.timer, s.Held)
	l.AddList(&s.below)
}

// AddFootprint implements footprint.Owner.
func (st *stream) AddFootprint(l *footprint.List) { l.Add(st) }

// listLayersBelow comes before the reader starts, since that may change the keys.
func (s *Session) listLayersBelow() {
	s.sock.AddFootprint(&s.below)
	s.below.AddField(s.framing.conn, "out", "cipher", "aead")
}
