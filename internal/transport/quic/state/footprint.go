package state

import "github.com/hitless/hitless/internal/core/footprint"

// AddFootprint implements footprint.Owner, for a write.
func (c *Conn) AddFootprint(l *footprint.List) {
	l.Add(c, c.sender, c.app.history.records, c.app.received, c.series, c.changed)
	l.AddField(c.app.seal, "aead")
	l.AddField(c.app.seal, "block")
}
