package ingress

import (
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// servedFor is how long a channel's tracks are remembered after the last was wanted.
const servedFor = time.Hour

// served is the tracks that a channel's sources have supplied here. Nothing else names those of a source with no catalog and no declarations.
type served struct {
	tracks []string
	until  time.Time
}

// noteServed takes a track that is no longer wanted.
func (t *Table) noteServed(channel string, k *track) {
	s, known := t.served[channel]
	if !k.hadGroup() || k.feed.HoldsState() || !known && len(t.served) >= MaxSources {
		return
	}
	if !slices.Contains(s.tracks, k.name) && len(s.tracks) < media.MaxTracks {
		s.tracks = append(s.tracks, k.name)
	}
	t.served[channel] = served{s.tracks, t.ticked.Add(servedFor)}
}

func (t *Table) forgetServed(now time.Time) {
	maps.DeleteFunc(t.served, func(_ string, s served) bool { return now.After(s.until) })
}

// Served names the tracks of a channel that were lately wanted of a source at this relay.
func (t *Table) Served(channel string) []string { return t.served[channel].tracks }
