package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
)

// A source's record says when a track has become blank. The other sources' ingresses answer in their own records, if that
// track of theirs shows something. Every relay then ranks the blank source behind, and its splicers follow as they do a preference.

// maxCompared is how many of a channel's sources, the cheapest first, are compared. A real one has two or three.
const maxCompared = 8

// blanks is route.Config's.
func (r *Router) blanks(channel string) (b status.Blanks) {
	if !slices.ContainsFunc(r.Routes.HealthRecords(channel), health.HasBlank) {
		return b
	}
	var seen []sighting
	for _, p := range r.Routes.Presences(channel) {
		record, _ := health.Decode(p.Health.Record)
		seen = append(seen, sighting{p, record})
	}
	slices.SortFunc(seen, func(a, b sighting) int {
		return cmp.Or(cmp.Compare(a.Cost, b.Cost), cmp.Compare(a.Source, b.Source), cmp.Compare(a.Ingress, b.Ingress))
	})
	seen = seen[:min(len(seen), maxCompared)]
	for _, s := range seen {
		for _, k := range s.Tracks {
			if k.Blank.By > 0 {
				s.compareBlank(k, seen, &b)
			}
		}
	}
	return b
}

// compareBlank adds to b what follows from one blank track.
func (s sighting) compareBlank(k health.Track, seen []sighting, b *status.Blanks) {
	refuted := false
	for _, other := range seen {
		if theirs, has := other.Counterpart(s.Record, k); has && other.Source != s.Source {
			b.Asked = append(b.Asked, status.MarkedTrack{Source: other.Source, Track: theirs.Name, Video: k.Video, By: k.Blank.By})
			refuted = refuted || theirs.Shows.Refutes(k.Blank)
		}
	}
	if refuted {
		b.Outshone = append(b.Outshone, status.MarkedTrack{Source: s.Source, Track: k.Name, Video: k.Video, Main: s.IsMainSound(k), By: k.Blank.By})
	}
}

// legacy is the last record of a source that has now connected here.
type legacy struct {
	source string
	route.Health
}

// bequeath has the channel's next update bring what was known of a source's blankness, at this ingress or another.
func (r *Router) bequeath(channel, source string) {
	var last route.Health
	for _, w := range r.Routes.Words(channel) {
		if w.Source == source {
			last = w.Health
		}
	}
	for _, p := range r.Routes.Presences(channel) {
		if p.Source == source && p.Health.Record != "" && !p.Health.Made.Before(last.Made) {
			last = p.Health
		}
	}
	if health.HasBlank(last.Record) || health.HasOutside(last.Record) {
		r.legacies[channel], r.owed = append(r.legacies[channel], legacy{source, last}), append(r.owed, channel)
	}
}

// blanks is monitor.Config's.
func (s *Shard) blanks(channel string) status.Blanks {
	if ch := s.channels[channel]; ch != nil {
		return ch.listing.Blanks
	}
	return status.Blanks{}
}

// StateBlank takes an outside monitor's word that the picture of a source which enters here is blank, or clearly is not.
// It stands for some time, in place of the publisher's. Settle must follow.
func (s *Shard) StateBlank(now time.Time, channel, source string, blank bool, stands time.Duration) error {
	return s.monitor.State(now, channel, source, blank, stands)
}
