package core

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/naming"
	"github.com/hitless/hitless/internal/core/route"
)

// namer holds the names of the channels whose sound tracks have a language or a role.
type namer struct {
	channels map[string]named
	freeing  map[string]time.Time // when each of those that have a name to free is to
	stale    []string             // the channels whose records have changed since the last updates
	now      time.Time            // of the latest tick
}

func (n *namer) tick(now time.Time) {
	n.now = now
	for path, at := range n.freeing {
		if !now.Before(at) {
			n.stale, n.channels[path] = append(n.stale, path), named{names: n.channels[path].names}
			delete(n.freeing, path)
		}
	}
}

type named struct {
	names   *naming.Names
	records []namingRecord // that they follow from. Routes change far more often, and decoding is slow.
}

// namingRecord is a naming.Source that has yet to be decoded.
type namingRecord struct {
	route.SourceID
	route.Health
	standing naming.Standing
	cost     uint32
	until    time.Time
}

// namingRecords returns the records of the sources of a channel's present programme, in reach or not.
func (r *Router) namingRecords(path string) (records []namingRecord) {
	costs := map[string]uint32{}
	var last route.Word // of those that will not be back
	for _, w := range r.Routes.Words(path) {
		record := namingRecord{route.SourceID{Name: w.Source}, w.Health, naming.Lost, w.Cost, w.HealthUntil}
		switch costs[w.Source] = w.Cost; {
		case w.Present:
			record.standing = naming.Former
		case w.Replaced || w.Fate == route.Finished:
			if w.At.After(last.At) {
				last = w
			}
			continue
		}
		records = append(records, record)
	}
	if last.Fate != route.Finished {
		records = append(records, namingRecord{route.SourceID{Name: last.Source}, last.Health, naming.Former, last.Cost, last.HealthUntil})
	}
	labelled := func(record namingRecord) bool { return health.HasLabels(record.Record) }
	if !slices.ContainsFunc(records, labelled) && !slices.ContainsFunc(r.Routes.HealthRecords(path), health.HasLabels) {
		return nil
	}
	for _, by := range r.Routes.Routes(path) {
		if record := (namingRecord{SourceID: by.SourceID(), Health: r.Routes.Health(by), cost: costs[by.Source]}); !slices.Contains(records, record) {
			records = append(records, record)
		}
	}
	return records
}

// rename brings a channel's names up to date, and reports whether they have changed.
func (r *Router) rename(path string) bool {
	n := &r.namer
	old, records := n.channels[path], r.namingRecords(path)
	if slices.Equal(records, old.records) && (len(records) > 0 || old.names == nil) {
		return false
	}
	sources := make([]*naming.Source, len(records))
	for i, k := range records {
		record, _ := health.Decode(k.Record)
		sources[i] = &naming.Source{SourceID: k.SourceID, Record: record, Standing: k.standing, Cost: k.cost, Made: k.Made, Until: k.until}
	}
	names := old.names.Update(n.now, sources)
	if n.channels[path] = (named{names, records}); len(records) == 0 {
		delete(n.channels, path)
	}
	if n.freeing[path] = names.FreesAt(n.now); n.freeing[path].IsZero() {
		delete(n.freeing, path)
	}
	return names != old.names
}

// names returns those of a channel, or nil if it has no labels.
func (r *Router) names(path string) *naming.Names { return r.namer.channels[path].names }

// recordedNames is monitor.Config.Names. A relay that has just started makes no first statement, since the mesh may have one already.
func (s *Shard) recordedNames(now time.Time, path string) []health.Name {
	if ch := s.channels[path]; ch != nil && (s.settled.Load() || ch.shared.Names().Inherited()) {
		return ch.shared.Names().Record(now)
	}
	return nil
}

// renamed returns the channels whose names a health record has changed.
func (r *Router) renamed() []string {
	stale := r.namer.stale
	r.namer.stale = nil
	slices.Sort(stale)
	return slices.DeleteFunc(slices.Compact(stale), func(path string) bool { return !r.rename(path) })
}
