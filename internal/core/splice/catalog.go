package splice

import (
	"bytes"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// suppliers says which source supplied the latest group of each of a channel's watched tracks.
type suppliers struct {
	of      map[string]sourceID
	changes int
}

func (s *suppliers) set(track string, source sourceID) {
	if s.of[track] == source {
		return
	}
	if s.of == nil {
		s.of = map[string]sourceID{}
	}
	s.of[track] = source
	s.changes++
}

func (s *suppliers) forget(track string) {
	delete(s.of, track)
	s.changes++
}

func (s *suppliers) has(source sourceID) bool {
	for _, supplier := range s.of {
		if supplier == source {
			return true
		}
	}
	return false
}

// merger remembers the last merge, since parsing under the engine's lock must be rare.
type merger struct {
	inputs  []*feed.Copy
	changes int // of the suppliers
	result  *feed.Copy
	newest  version // of the inputs
}

// mergeCatalogs returns the latest group of from. If that is a catalog, the group also lists
// the tracks that only other live sources have, and describes each track as its supplier does.
func (s *Splicer) mergeCatalogs(now time.Time, from *candidate) *feed.Copy {
	// A catalog of several frames is a series of patches, which cannot be mixed.
	single := func(g *feed.Copy) bool { return g != nil && g.Whole && len(g.Frames) == 1 }
	base := from.latest()
	if s.track != catalog.Track || !single(base) {
		return base
	}
	s.channel.kinds.latest = base
	inputs, sources := []*feed.Copy{base}, []sourceID{from.source}
	newest := from.version()
	for _, c := range s.candidates {
		if g := c.latest(); c.live() && single(g) && !slices.Contains(sources, c.source) {
			inputs, sources = append(inputs, g), append(sources, c.source)
			if c.version().follows(newest) {
				newest = c.version()
			}
		}
	}
	supply := &s.channel.suppliers
	if slices.Equal(inputs, s.merger.inputs) && supply.changes == s.merger.changes {
		return s.merger.result
	}
	frames := make([][]byte, len(inputs))
	for i, g := range inputs {
		_, frames[i], _ = g.Frames[0].Split()
	}
	if !s.host.takeMerge(now, catalog.MergeCost(frames)) {
		return base // until a later step
	}
	s.merger = merger{inputs, supply.changes, base, newest}
	merged := catalog.Merge(frames, func(track string) int { return slices.Index(sources, supply.of[track]) })
	if !bytes.Equal(merged, frames[0]) {
		timestamp, _, _ := base.Frames[0].Split()
		frame := media.AppendFrame(nil, timestamp, merged)
		s.merger.result = &feed.Copy{Seq: base.Seq, Life: base.Life, Grew: base.Grew, Whole: true, Frames: []media.Frame{frame}, Size: len(frame)}
	}
	return s.merger.result
}
