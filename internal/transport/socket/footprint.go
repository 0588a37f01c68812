package socket

import "github.com/hitless/hitless/internal/core/footprint"

// AddFootprint implements footprint.Owner, for a write.
func (c *Conn) AddFootprint(l *footprint.List) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.Add(c)
	l.AddField(&c.sealer, "aead")
	l.AddField(c.stack, "raw", "fd")
}
