package monitor

import (
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/catalog"
	"github.com/hitless/hitless/internal/feed"
	"github.com/hitless/hitless/internal/health"
	"github.com/hitless/hitless/internal/media"
	"github.com/hitless/hitless/internal/wire"
)

const (
	// maxCatalog bounds what is parsed under the core's lock. A rendition takes about 2 KiB.
	maxCatalog = 256 << 10
	// longestRest is the most time between requests to a source that has refused its catalog.
	longestRest = 5 * time.Minute
)

// source is one source, and the listener of its catalog's feed.
type source struct {
	table *Table
	sourceKey
	connected time.Time
	due       time.Time
	closed    bool

	catalog feed.Hold // has no Feed while the source isn't being asked for it
	askAt   time.Time
	latest  media.Frame       // of the catalog, until it is parsed
	copy    *feed.Copy        // that it came from,
	frames  int               // and how many frames that had
	formats map[string]string // by track, from the last catalog that could be read

	tracks []*track // sorted by name
	record health.Record
}

func (s *source) hold(now time.Time, track string, keep time.Duration, l feed.Listener) feed.Hold {
	cfg := &s.table.cfg
	h := cfg.Feeds.Hold(feed.Track{Channel: s.channel, Source: s.name, Name: track}, []string{cfg.Name}, l)
	h.Want(now, wire.Want{Keep: keep}, 0)
	return h
}

// Changed takes the catalog's latest frame. A first catalog doesn't wait for the next review.
func (s *source) Changed() {
	if s.catalog.Feed == nil || len(s.catalog.Copies()) == 0 {
		return
	}
	c := s.catalog.Copies()[len(s.catalog.Copies())-1]
	if len(c.Frames) == 0 || c == s.copy && len(c.Frames) == s.frames {
		return
	}
	if s.copy == nil {
		s.table.urgent = append(s.table.urgent, s)
	}
	s.latest, s.copy, s.frames = c.Frames[len(c.Frames)-1], c, len(c.Frames)
}

// Heard is never called, since the monitor doesn't carry.
func (*source) Heard(time.Time) {}

func (s *source) review(now time.Time) {
	if s.closed {
		return
	}
	s.askForCatalog(now)
	s.readCatalog()
	s.holdTracks(now)
	var record health.Record
	for _, k := range s.tracks {
		record.Tracks = append(record.Tracks, k.describe(now, s.formats[k.name]))
	}
	s.tell(now, record)
}

func (s *source) tell(now time.Time, record health.Record) {
	if !slices.Equal(record.Tracks, s.record.Tracks) {
		s.record = record
		s.table.cfg.Tell(now, s.channel, s.name, record.Encode())
	}
}

// askForCatalog holds the catalog's feed. The ingress repeats a refused request every
// second, so a source that has no catalog gets rests as long as it has been connected.
func (s *source) askForCatalog(now time.Time) {
	switch {
	case s.catalog.Feed == nil:
		if !now.Before(s.askAt) {
			s.catalog = s.hold(now, catalog.Track, 0, s)
		}
	case s.copy == nil && s.catalog.Report().State == wire.Away:
		s.catalog.Release()
		s.catalog, s.askAt = feed.Hold{}, now.Add(min(now.Sub(s.connected), longestRest))
	}
}

func (s *source) readCatalog() {
	s.Changed() // a publisher may leave the catalog's group open
	if _, payload, ok := s.latest.Split(); ok && len(payload) <= maxCatalog {
		if c, err := catalog.Parse(payload); err == nil {
			s.formats = c.Formats()
		}
	}
	s.latest = nil
}

// holdTracks holds a feed for each media track that the source is known to have, and no others.
func (s *source) holdTracks(now time.Time) {
	cfg := &s.table.cfg
	names := slices.AppendSeq(slices.Clone(cfg.Declared(s.channel, s.name)), maps.Keys(s.formats))
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == "" || len(name) > media.MaxName || name == catalog.Track || cfg.IsState(name)
	})
	slices.Sort(names)
	names = slices.Compact(names)
	names = names[:min(len(names), media.MaxTracks)]

	s.tracks = slices.DeleteFunc(s.tracks, func(k *track) bool {
		unlisted := !slices.Contains(names, k.name)
		if unlisted {
			k.hold.Release()
		}
		return unlisted
	})
	for i, name := range names {
		if i == len(s.tracks) || s.tracks[i].name != name {
			k := &track{name: name, born: now}
			k.hold = s.hold(now, name, media.DefaultBudget, k)
			s.tracks = slices.Insert(s.tracks, i, k)
		}
	}
}

func (s *source) close(now time.Time) {
	if s.catalog.Feed != nil {
		s.catalog.Release()
	}
	for _, k := range s.tracks {
		k.hold.Release()
	}
	s.closed, s.catalog, s.tracks, s.copy = true, feed.Hold{}, nil, nil
	s.tell(now, health.Record{})
}
