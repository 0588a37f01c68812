package slate

import "github.com/hitless/hitless/internal/core/footprint"

// AddFootprint implements footprint.Owner, for Append.
func (in *input) AddFootprint(l *footprint.List) {
	l.Add(&in.Filler, &in.stirred, &in.seq, &in.keeps, &in.sink, &in.now, &in.shown)
	l.AddOwned(in.sink)
}
