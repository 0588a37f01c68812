package state

import (
	"bytes"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/naming"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// Channel is what the tracks of one channel know of each other at an edge.
type Channel struct {
	Lead    dating.SourceID // supplied the latest group of any media track
	Flowing time.Time       // when that was

	Names *naming.Names

	suppliers suppliers
	kinds     kinds
}

// Supplied notes that a source has supplied a group of a media track.
func (ch *Channel) Supplied(now time.Time, track string, source dating.SourceID) {
	ch.Lead, ch.Flowing = source, now
	ch.suppliers.set(now, track, source)
}

// Forget notes that a track is no longer watched.
func (ch *Channel) Forget(track string) { ch.suppliers.forget(track) }

// suppliers says which source supplied the latest group of each of a channel's watched tracks.
type suppliers struct {
	of      map[string]supplier
	changes int
}

type supplier struct {
	source dating.SourceID
	since  time.Time
	runs   bool // it has supplied more than a cache would
}

func (s *suppliers) set(now time.Time, track string, source dating.SourceID) {
	if s.of == nil {
		s.of = map[string]supplier{}
	}
	switch last := s.of[track]; {
	case last.source != source:
		s.of[track] = supplier{source: source, since: now}
	case !last.runs && now.Sub(last.since) > dating.UnknownSkew:
		s.of[track] = supplier{source, last.since, true}
	default:
		return
	}
	s.changes++
}

func (s *suppliers) forget(track string) {
	delete(s.of, track)
	s.changes++
}

// merger remembers the last merge, since parsing under the engine's lock must be rare.
type merger struct {
	inputs  []*feed.Copy
	changes int // of the suppliers
	names   *naming.Names
	result  *feed.Copy
	newest  version // of the inputs
}

// mergeCatalogs returns the latest group of from. If that is a catalog, the group also lists
// the tracks that only other live sources have, and describes each track as its supplier does.
// Sound is listed under the channel's names for it.
func (t *Track) mergeCatalogs(from *dating.Feed, feeds []*dating.Feed, afford func(int) bool) *feed.Copy {
	// A catalog of several frames is a series of patches, which cannot be mixed.
	single := func(g *feed.Copy) bool { return g != nil && g.Whole && len(g.Frames) == 1 }
	base := from.Hold.Latest()
	if t.Name != catalog.Track || !single(base) {
		return base
	}
	t.Channel.kinds.latest = base
	inputs, sources := []*feed.Copy{base}, []dating.SourceID{from.Source}
	newest := versionOf(from)
	var earlier []dating.SourceID // connections of from's source that lack its last word
	for _, c := range feeds {
		if g := c.Hold.Latest(); c.Live() && single(g) && !t.had.Outdate(versionOf(c).revision()) && !slices.Contains(sources, c.Source) {
			inputs, sources = append(inputs, g), append(sources, c.Source)
			t.had.Add(versionOf(c).revision())
			if versionOf(c).follows(newest) {
				newest = versionOf(c)
			}
			if c.Source.Name == from.Source.Name && versionOf(from).follows(versionOf(c)) {
				earlier = append(earlier, c.Source)
			}
		}
	}
	supply, names := &t.Channel.suppliers, t.Channel.Names
	if slices.Equal(inputs, t.merger.inputs) && supply.changes == t.merger.changes && names == t.merger.names {
		return t.merger.result
	}
	frames := make([][]byte, len(inputs))
	for i, g := range inputs {
		_, frames[i], _ = g.Frames[0].Split()
	}
	cost, plain := catalog.MergeCost(frames), frames[0]
	var labelled [][]byte
	if names != nil {
		labelled = frames
	}
	for _, frame := range labelled {
		cost += catalog.RenameCost(frame)
	}
	if !afford(cost) {
		return base // until a later step
	}
	for i, frame := range labelled {
		frames[i] = catalog.RenameSound(frame, names.Listed)
	}
	t.merger = merger{inputs, supply.changes, names, base, newest}
	merged := catalog.Merge(frames, func(track string) int {
		by := supply.of[track]
		if !by.runs && slices.Contains(earlier, by.source) {
			return -1 // the source may have left that connection
		}
		return slices.Index(sources, by.source)
	})
	if names != nil {
		merged = catalog.WithMain(merged, names.Main())
	}
	if !bytes.Equal(merged, plain) {
		timestamp, _, _ := base.Frames[0].Split()
		frame := media.AppendFrame(nil, timestamp, merged)
		t.merger.result = &feed.Copy{Seq: base.Seq, Life: base.Life, Grew: base.Grew, Whole: true, Frames: []media.Frame{frame}, Size: len(frame)}
	}
	return t.merger.result
}
