package server

import "github.com/hitless/hitless/internal/core/footprint"

// AddFootprint implements footprint.Owner, for a write.
func (c *Conn) AddFootprint(l *footprint.List) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.Add(c, c.Held)
	c.state.AddFootprint(l)
}

// AddFootprint implements footprint.Owner.
func (s *Stream) AddFootprint(l *footprint.List) { l.Add(s, s.state) }
