package core

import (
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/naming"
	"github.com/hitless/hitless/internal/core/route"
)

// namesOutlast is how long a channel's names stand after its last source has finished. Viewers have been told of the end by then.
const namesOutlast = 2 * time.Second

// namer holds the names of the channels whose sound tracks have a language or a role.
type namer struct {
	channels map[string]*named
	stale    []string           // the channels whose records have changed since the last updates
	unrouted map[string]absence // those of them that have no source
	now      time.Time          // of the latest tick
}

type named struct {
	naming.Channel
	records []string // that it has been given. Routes change far more often, and decoding is slow.
}

// absence is a time in which a channel has no source.
type absence struct {
	since time.Time
	lost  bool // viewers are waiting for it, even once routing has forgotten the loss
}

// rename brings a channel's names up to date, and reports whether they have changed.
func (r *Router) rename(path string) bool {
	n := &r.namer
	ch, records := n.channels[path], r.Routes.HealthRecords(path)
	if ch == nil {
		if !slices.ContainsFunc(records, health.HasLabels) {
			return false
		}
		ch = &named{}
		n.channels[path] = ch
	}
	if !r.Routes.Has(path) {
		if _, noted := n.unrouted[path]; !noted {
			n.unrouted[path] = absence{n.now, r.Routes.Lost(path)}
		}
		return false
	}
	if delete(n.unrouted, path); slices.Equal(records, ch.records) {
		return false
	}
	ch.records = records
	var sources []naming.Source
	for _, by := range r.Routes.Routes(path) {
		h := r.Routes.Health(by)
		if record, ok := health.Decode(h.Record); ok {
			sources = append(sources, naming.Source{SourceID: by.SourceID(), Record: record, Made: h.Made})
		}
	}
	old := ch.Names()
	ch.Update(sources, r.watched[path])
	return ch.Names() != old
}

// names returns those of a channel, or nil if it has no labels.
func (r *Router) names(path string) *naming.Names {
	if ch := r.namer.channels[path]; ch != nil {
		return ch.Names()
	}
	return nil
}

// recordedNames is monitor.Config.Names.
func (s *Shard) recordedNames(now time.Time, path string) []health.Name {
	if ch := s.channels[path]; ch != nil {
		return ch.shared.Names().Record(now)
	}
	return nil
}

// mismatches describes the tracks of a route's source that have another label than the channel's.
func (r *Router) mismatches(by route.Route) []string {
	if ch := r.namer.channels[by.Channel]; ch != nil {
		return ch.Mismatches(by.SourceID())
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

// forgetNames frees the names of the channels that have ended.
func (r *Router) forgetNames(now time.Time) {
	n := &r.namer
	if last := n.now; now.Unix() != last.Unix() {
		maps.DeleteFunc(n.unrouted, func(path string, a absence) bool {
			over := now.Sub(a.since) > namesOutlast && !r.Routes.Has(path) && !r.Routes.Lost(path) && (!a.lost || !r.watched[path])
			if over {
				delete(n.channels, path)
			}
			return over
		})
	}
	n.now = now
}
