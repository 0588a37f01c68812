package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
)

// Under "failback: manual" a relay makes a failover last by taking the source that is left. So every
// edge follows it, one that restarts included, and no splicer needs to know of the setting.

// majorityFor is how long a relay must have been on the larger side of any cut before it speaks for the mesh.
// While a cut heals, relays come back into reach one by one, and their sources seem lost until they have.
const majorityFor = 3 * time.Second

// keeper is what a router needs to make failovers last.
type keeper struct {
	changed     []string  // the channels whose sources or takes have changed since it last looked
	outnumbered time.Time // when this relay was last on the smaller side of a cut
	// dearer has, for such channels with a source here, the sources that were last seen to cost more than the cheapest.
	dearer map[string][]string
}

// steering returns a channel's entry, if that prefers a source or has manual failback.
func (r *Router) steering(channel string) (entry lineup.Entry) {
	switch records := r.Routes.HealthRecords(channel); {
	case len(records) == 0:
		entry = r.LatestEntry(channel)
	case slices.ContainsFunc(records, health.Steers):
		entry, _ = health.MergeEntries(health.EntryTexts(records))
	}
	return entry
}

// keepFailovers looks at the channels that have changed, once this relay's view of the mesh can be trusted.
func (r *Router) keepFailovers(now time.Time) {
	k := &r.keeper
	if r.Routes.Outnumbered() {
		k.outnumbered = now
	}
	slices.Sort(k.changed)
	if k.changed = slices.Compact(k.changed); len(k.changed) > 0 && r.speaksForMesh(now) {
		for _, channel := range k.changed {
			r.keepFailover(now, channel)
		}
		k.changed = nil
	}
}

func (r *Router) speaksForMesh(now time.Time) bool {
	return now.Sub(r.keeper.outnumbered) > majorityFor && r.Routes.CaughtUp()
}

// keepFailover takes a local source if it is the cheapest that works, and the one that the mesh would return to has gone or stalled.
// That needs no viewer, and only one relay does it.
func (r *Router) keepFailover(now time.Time, channel string) {
	if !r.Routes.HasLocal(channel) || !r.steering(channel).Manual {
		delete(r.keeper.dearer, channel)
		return
	}
	sources, failed := r.Routes.Routes(channel), slices.Clone(r.Routes.Departed(channel))
	slices.SortFunc(sources, func(a, b route.Route) int {
		return cmp.Or(cmp.Compare(r.Routes.OwnCost(a), r.Routes.OwnCost(b)), cmp.Compare(a.Source, b.Source), cmp.Compare(a.Ingress(), b.Ingress()))
	})
	dearer := slices.DeleteFunc(r.keeper.dearer[channel], func(name string) bool { return !slices.Contains(failed, name) })
	var working []route.Route
	for _, s := range sources {
		record, recorded := health.Decode(r.Routes.Health(s).Record)
		if stalled, works := record.Condition(); stalled || s.Unstable && !recorded {
			failed = append(failed, s.Source)
		} else if works && recorded {
			working = append(working, s)
		}
		if r.Routes.OwnCost(s) > r.Routes.OwnCost(sources[0]) {
			dearer = append(dearer, s.Source)
		}
	}
	r.keeper.dearer[channel] = dearer
	preferred := r.Routes.Preferred(channel)
	leaderFailed := slices.ContainsFunc(failed, func(name string) bool {
		leads := name == preferred || preferred == "" && !slices.Contains(dearer, name)
		return leads && !slices.ContainsFunc(working, func(s route.Route) bool { return s.Source == name })
	})
	if leaderFailed && len(working) > 0 && len(working[0].Hops) == 1 {
		_, _ = r.Routes.Take(now, channel, working[0].Source, "") // at the limit, which is counted, failback is automatic
	}
}

// noteSwitch makes an edge's first change of source last, since a stall of a second or two shows in no health record. It never
// replaces a preference: one edge's bad link would then put the whole mesh on a source that the operator has left.
func (s *Shard) noteSwitch(sw status.Switch) {
	s.cfg.OnSwitch(sw)
	if sw.From.Source == sw.To.Source || !sw.BlamesSource() || !s.Entry(sw.Channel).Manual {
		return
	}
	s.ask(func(r *Router, now time.Time) {
		if r.Routes.Preferred(sw.Channel) == "" && r.speaksForMesh(now) {
			_, _ = r.Routes.Take(now, sw.Channel, sw.To.Source, "") // as above
		}
	})
}
