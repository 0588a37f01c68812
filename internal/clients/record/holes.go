package record

import (
	"cmp"
	"context"
	"slices"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/hls"
)

// Holes implements hls.Recording. Of too many it returns the longest.
func (r *Recorder) Holes(ctx context.Context, channel string, span hls.Span, kinds ...[]string) (hls.Holes, error) {
	v, err := r.view(ctx, channel, span)
	if err != nil {
		return nil, err
	}
	// A later hole is not listed yet, and may be no more than a slow write.
	if v.to = min(v.to, v.known.numberAt(v.clock.now().Add(-gapWait))); v.to <= v.from {
		return nil, nil
	}
	unplayable := make([]bool, v.to-v.from+1)
	for _, tracks := range kinds {
		missing, err := v.missing(tracks)
		if err != nil {
			return nil, err
		}
		for i := range missing {
			unplayable[i] = unplayable[i] || missing[i]
		}
	}
	var holes hls.Holes
	from := v.from
	for i := range unplayable {
		if to := v.from + media.Seq(i); !unplayable[i] {
			if from < to {
				runs := v.known[v.known.of(to)].Index - v.known[v.known.of(max(from, 1)-1)].Index
				holes = append(holes, hls.Hole{From: from, To: to, Runs: runs})
			}
			from = to + 1
		}
	}
	slices.SortStableFunc(holes, func(a, b hls.Hole) int { return cmp.Compare(b.To-b.From, a.To-a.From) })
	holes = holes[:min(len(holes), hls.MostHoles)]
	slices.SortFunc(holes, func(a, b hls.Hole) int { return cmp.Compare(a.From, b.From) })
	return holes, nil
}

// missing says for each of the view's numbers whether all of some tracks lack it. It is nil if there are none.
func (v view) missing(tracks []string) ([]bool, error) {
	if len(tracks) == 0 {
		return nil, nil
	}
	missing := slices.Repeat([]bool{true}, int(v.to-v.from+1))
	for _, track := range tracks {
		groups, err := v.groups(track)
		if err != nil {
			return nil, err
		}
		for _, g := range groups {
			missing[g.number-v.from] = false
		}
		if !slices.Contains(missing[:len(missing)-1], true) {
			break
		}
	}
	return missing, nil
}
