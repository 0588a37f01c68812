package route

import (
	"cmp"
	"maps"
	"slices"
)

// Failover does not wait for planning, and adverts should not either, so it is
// handed out in batches of a millisecond or so.
const (
	changedBatch = 256 // channels from one call of Changed
	sweepBatch   = 128 // plans that one Tick puts in doubt after the mesh has gained a link
)

// channel is the sources of one channel; it exists while there are any.
type channel struct {
	name      string
	records   []*record
	changed   bool // it is in Table.changed
	preferred preference
	leader    string // see preference.leader

	paths   []path // the last plan; nil once that is known to be wrong
	plan    []Route
	era     uint64 // of the plan
	planned bool   // it is in planner.planned
}

// planner tracks the plans that were handed out. When a link is lost, a plan that
// does not use it is still the best, so a death costs only the channels that it
// hits. When one is gained, a new era begins and every plan is in doubt.
type planner struct {
	planned []*channel // oldest first
	era     uint64
	swept   uint64 // no plan is older than this era
}

func (t *Table) list(r *record, worded bool) {
	if r.ingress.shunned {
		t.noteUnheeded(r, true)
		return
	}
	t.dropUnheeded(r.channel, func(u unheededSource) bool { return u.source == r.source && !t.holds(u.ingress, r.sourceKey) })
	c, idle := t.channels[r.channel], t.idle(r.channel)
	if c == nil {
		c = &channel{name: r.channel}
		t.channels[c.name] = c
	}
	c.records = append(c.records, r)
	t.arrive(r, idle, worded)
	t.stats.Sources++
	t.Reconsider(c.name)
}

func (t *Table) unlist(r *record, fate Fate, worded bool) {
	if r.ingress.shunned {
		t.noteUnheeded(r, fate == Lost && !t.present(r.sourceKey))
		return
	}
	c := t.channels[r.channel]
	c.records = slices.DeleteFunc(c.records, func(o *record) bool { return o == r })
	t.stats.Sources--
	t.depart(r, fate, worded)
	t.touch(c)
	if len(c.records) == 0 {
		delete(t.channels, c.name)
	} else if len(c.preferred.failed) > 0 || len(c.preferred.blanks.Asked) > 0 {
		t.Reconsider(c.name)
	}
}

func (t *Table) touch(c *channel) {
	c.paths, c.plan = nil, nil
	t.noteChange(c.name)
}

// noteChange has Changed report a channel.
func (t *Table) noteChange(name string) {
	c := t.channels[name]
	if c == nil || !c.changed {
		t.changed = append(t.changed, name)
	}
	if c != nil {
		c.changed = true
	}
}

func (t *Table) invalidatePlans(gained bool, lost map[link]bool) {
	if gained {
		t.planner.era++
	}
	if len(lost) == 0 {
		return
	}
	hit := make([]bool, len(t.nodes))
	for l := range lost {
		hit[l.a.index], hit[l.b.index] = true, true
	}
	broken := func(p path) bool {
		for i, n := range p.nodes[1:] {
			if prev := p.nodes[i]; hit[n.index] && hit[prev.index] && lost[linkOf(prev, n)] {
				return true
			}
		}
		return false
	}
	for _, c := range t.planner.planned {
		if slices.ContainsFunc(c.paths, broken) {
			t.touch(c)
		}
	}
}

// sweepPlans reports some plans of earlier eras as changed.
func (t *Table) sweepPlans() {
	pl := &t.planner
	if pl.swept == pl.era {
		return
	}
	budget := sweepBatch
	pl.prune(func(c *channel) {
		if c.paths != nil && c.era != pl.era && budget > 0 {
			budget--
			t.touch(c)
		}
	})
	if budget > 0 {
		pl.swept = pl.era
	}
}

// prune visits the planned channels, and drops those that are left with no plan.
func (pl *planner) prune(visit func(*channel)) {
	pl.planned = slices.DeleteFunc(pl.planned, func(c *channel) bool {
		visit(c)
		c.planned = c.paths != nil
		return !c.planned
	})
}

// Changed returns the channels whose sources, present or departed, have changed, and those whose last
// Plan may no longer be the best. If there are hundreds, the next calls return the
// rest. A plan that a fault has broken is reported at once; one that may be
// bettered, within some Ticks.
func (t *Table) Changed() []string {
	if len(t.changed) == 0 {
		return nil
	}
	slices.Sort(t.changed[t.inOrder:]) // they were added in the order of maps
	count := min(len(t.changed), changedBatch)
	names := t.changed[:count:count]
	if t.changed, t.inOrder = t.changed[count:], len(t.changed)-count; t.inOrder == 0 {
		t.changed = nil
	}
	for _, name := range names {
		if c := t.channels[name]; c != nil {
			c.changed = false
		}
	}
	return names
}

// Has reports whether a channel has a source within reach.
func (t *Table) Has(channel string) bool { return t.channels[channel] != nil }

// Channels returns the channels that have one, sorted.
func (t *Table) Channels() []string { return slices.Sorted(maps.Keys(t.channels)) }

// Sources yields a route to every source in reach, in no order. Its only hop is the ingress, and it lasts until the next.
func (t *Table) Sources(yield func(Route) bool) {
	hops := make([]string, 1)
	for _, c := range t.channels {
		for _, r := range c.records {
			if hops[0] = r.ingress.name; r.ingress.reachable && !yield(Route{Channel: r.channel, Source: r.source, Hops: hops}) {
				return
			}
		}
	}
}

// Routes returns the shortest route to each of a channel's sources. They are ranked
// by cost, then hops, then a stable hash, except that those that depend on a
// draining relay come after the rest, and unstable ones last. A source that is taken comes first.
func (t *Table) Routes(channel string) []Route { return routes(t.rank(t.channels[channel])) }

func (m *mesh) rank(c *channel) []path {
	if c == nil {
		return nil
	}
	paths := make([]path, 0, max(2, len(c.records)))
	for _, r := range c.records {
		if p, ok := m.find(r, terms{}); ok {
			paths = append(paths, p)
		}
	}
	slices.SortFunc(paths, path.compare)
	// Two lives of one ingress may both have the source. Feeds can't tell them apart.
	distinct := paths[:0]
	for _, p := range paths {
		name := p.record.ingress.name
		if len(m.byName[name]) == 1 || !slices.ContainsFunc(distinct, func(o path) bool {
			return o.record.source == p.record.source && o.record.ingress.name == name
		}) {
			distinct = append(distinct, p)
		}
	}
	return distinct
}

// Plan returns the feeds to hold for a channel, in rank order: the best route, and
// then each other source by the path that shares least with it. A lone source gets
// such a second path too, if there is any. The result is shared and read-only.
func (t *Table) Plan(name string) []Route {
	c, pl := t.channels[name], &t.planner
	if c == nil {
		return nil
	}
	if c.paths != nil && c.era != pl.era {
		t.touch(c) // others may hold the old plan, and the sweep will now pass it by
	}
	if c.paths == nil {
		c.paths, c.era = t.plan(c), pl.era
		c.plan = routes(c.paths)
	}
	if !c.planned {
		if len(pl.planned) > 2*len(t.channels) {
			pl.prune(func(*channel) {})
		}
		c.planned = true
		pl.planned = append(pl.planned, c)
	}
	return c.plan
}

func (t *Table) plan(c *channel) []path {
	paths := t.rank(c)
	if len(paths) == 0 {
		return paths
	}
	best := paths[0]
	if len(paths) == 1 {
		if second := t.steer(best, best); !slices.Equal(second.nodes, best.nodes) {
			paths = append(paths, second)
		}
		return paths
	}
	if c.preferred.stays != "" { // a Stay changes no path: the standby's cheapest may be the one that failed
		best = slices.MinFunc(paths, func(a, b path) int {
			return cmp.Or(cmp.Compare(t.Place(c.name, a.record.source), t.Place(c.name, b.record.source)), a.compareCosts(b))
		})
	}
	for i, p := range paths {
		if p.record != best.record {
			paths[i] = t.steer(p, best)
		}
	}
	slices.SortFunc(paths[1:], path.compare)
	return paths
}
