package core

import "github.com/hitless/hitless/internal/core/footprint"

// AddFootprint implements footprint.Owner, for a step.
func (w *Watch) AddFootprint(l *footprint.List) {
	l.Add(w.channel, w.filler)
	w.splicer.AddFootprint(l)
}

// fetch comes before a step.
func (w *Watch) fetch() {
	w.footprint.Fetch()
	w.splicer.FetchLatest()
	w.footprint.Renew(w)
}
