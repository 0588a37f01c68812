package record

import (
	"cmp"
	"context"
	"slices"

	"github.com/hitless/hitless/internal/session/hls"
)

// Holes implements hls.Recording. Of too many it returns the longest.
func (r *Recorder) Holes(ctx context.Context, channel string, span hls.Span, needed hls.Kinds) (hls.Holes, error) {
	v, err := r.view(ctx, channel, span)
	if err != nil {
		return nil, err
	}
	has := make([]hls.Kinds, v.to-v.lowest+1)
	for _, p := range v.pages {
		for track := range p {
			for g := range v.groups(p, track) {
				if h, err := v.describe(ctx, g); err != nil {
					return nil, err
				} else if h != nil {
					has[g.number-v.lowest] |= h.kind()
				}
			}
		}
	}
	var holes hls.Holes
	// One that a span ends in needs nothing after it. Any other that is not sure may be no more than a slow write.
	over := !span.End.IsZero() && v.sure(v.to, span.End)
	for from, to := v.from, v.from; to <= v.to || over && to == v.to+1; to++ {
		if to <= v.to && has[to-v.lowest]&needed != needed {
			continue
		}
		if from < to && (to > v.to || v.sure(to-1, v.known.dateOf(to))) {
			holes = append(holes, hls.Hole{From: from, To: to, Runs: v.part(to) - v.part(max(from, 1)-1)})
		}
		from = to + 1
	}
	slices.SortStableFunc(holes, func(a, b hls.Hole) int { return cmp.Compare(b.To-b.From, a.To-a.From) })
	holes = holes[:min(len(holes), hls.MostHoles)]
	slices.SortFunc(holes, func(a, b hls.Hole) int { return cmp.Compare(a.From, b.From) })
	return holes, nil
}
