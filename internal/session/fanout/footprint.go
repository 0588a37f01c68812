package fanout

import "github.com/hitless/hitless/internal/core/footprint"

// AddFootprint implements footprint.Owner, for Append.
func (c *converter) AddFootprint(l *footprint.List) {
	l.Add(&c.next, &c.deferred)
	l.AddOwned(c.next)
}

// AddFootprint implements footprint.Owner, for Append.
func (t *Track) AddFootprint(l *footprint.List) {
	l.Add(&t.takers, &t.mu, &t.view.FailoverAt, &t.view.Open.Frames, &t.view.Open.grewAt)
}
