package route

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/hitless/hitless/internal/format/media"
)

// A finish says where each track stopped. A viewer who has had later groups was watching another programme, whose end this is not.

// maxReached bounds the tracks in one word.
const maxReached = 16

// Reached has the highest group number of some tracks, by their names. It never changes once the table has it.
type Reached map[string]media.Seq

// Reach notes how far a local source that is about to finish has got.
func (t *Table) Reach(channel, source string, tracks Reached) {
	if r := t.self.records.all[sourceKey{channel, source}]; r != nil {
		r.reached = Reached{}
		for _, name := range slices.Sorted(maps.Keys(tracks))[:min(len(tracks), maxReached)] {
			r.reached[name] = tracks[name]
		}
	}
}

// reachedBy returns how far the sources that have finished got, on the tracks that all of them tell of.
func reachedBy(words []*Word) (all Reached) {
	for _, w := range words {
		switch {
		case w.Replaced:
		case len(w.reached) == 0:
			return nil
		case all == nil:
			all = maps.Clone(w.reached)
		default:
			for name, seq := range all {
				if theirs, told := w.reached[name]; told {
					all[name] = max(seq, theirs)
				} else {
					delete(all, name)
				}
			}
		}
	}
	return all
}

func (r Reached) size() (bytes int) {
	for name := range r {
		bytes += len(name) + 8
	}
	return bytes
}

func (r Reached) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(r)))
	for _, name := range slices.Sorted(maps.Keys(r)) {
		b = binary.AppendUvarint(appendString(b, name), uint64(r[name]))
	}
	return b
}

func (r *reader) reached() (tracks Reached) {
	for range r.number("count of tracks", maxReached) {
		if tracks == nil {
			tracks = Reached{}
		}
		name := r.text("length of a track's name", media.MaxName)
		tracks[name] = media.Seq(r.number("group number", math.MaxInt64))
	}
	return tracks
}
