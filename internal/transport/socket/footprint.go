package socket

import "github.com/hitless/hitless/internal/core/footprint"

// AddFootprint implements footprint.Owner, for a write.
func (c *Conn) AddFootprint(l *footprint.List) {
	l.Add(c)
	l.AddField(c.stack, "raw", "fd")
}
