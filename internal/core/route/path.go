package route

import (
	"cmp"
	"slices"

	"github.com/hitless/hitless/internal/format/wire"
)

// Route is a way to one source, which is identified by its channel, its ingress
// and its name.
type Route struct {
	Channel, Source string
	Cost            uint64   // the source's own plus the links'
	Hops            []string // from this relay to the ingress, both included; read-only
	Unstable        bool     // the source is flapping, and may be away just now
	OwnCost         uint32   // the source's, which is given to rank it behind another
	Draining        bool     // its ingress is
	// Place ranks it ahead of all that, by takes, the line-up and manual failback. The lowest is best.
	Place uint64
	// Taken is not 0 if those put the source first. It changes with each take.
	Taken uint64
	// ByOperator: it is first because an operator has taken it.
	ByOperator bool
	// KeepsPlace: so it is, and under manual failback no ingress of its is weighing a failure that would end that.
	KeepsPlace bool
}

// Ingress returns the relay that the source publishes to.
func (r Route) Ingress() string { return r.Hops[len(r.Hops)-1] }

// StatedBefore reports whether an operator has ranked r's source before another's, and not only their paths or their faults.
func (r Route) StatedBefore(other Route) bool {
	return cmp.Or(cmp.Compare(r.Place, other.Place), cmp.Compare(r.OwnCost, other.OwnCost)) < 0
}

// path is a Route in terms of the graph.
type path struct {
	record *record
	nodes  []*node
	cost   uint64
	tier   int // ahead of cost in the ranking
}

const (
	tierDraining = 1 << iota
	tierUnstable
)

// find returns the best path to r under the terms. It repeats no name and is no
// longer than a feed may be.
func (m *mesh) find(r *record, tm terms) (path, bool) {
	for {
		nodes := m.graph.walk(m.graph.tree(tm), r.ingress, r.hash)
		unfit := m.unfit(nodes)
		switch {
		case nodes == nil, len(nodes) > wire.MaxHops && tm.byHops && len(tm.avoid) == 0:
			return path{}, false
		case unfit != nil:
			tm.ban = append(slices.Clip(tm.ban), link{unfit, unfit})
		case len(nodes) > wire.MaxHops && tm.byHops:
			tm.avoid = nil
		case len(nodes) > wire.MaxHops:
			tm.byHops = true
		default:
			return measure(r, nodes), true
		}
	}
}

// unfit returns a relay to leave out of a path: one that is shunned, or one of two with the same name.
// That is the nearer, unless it is this relay.
func (m *mesh) unfit(nodes []*node) *node {
	if i := slices.IndexFunc(nodes, func(n *node) bool { return n.shunned }); i >= 0 {
		return nodes[i]
	}
	if len(m.byName) == len(m.nodes) {
		return nil
	}
	for i, a := range nodes {
		for _, b := range nodes[i+1:] {
			if a.name != b.name {
				continue
			}
			if i == 0 {
				return b
			}
			return a
		}
	}
	return nil
}

func measure(r *record, nodes []*node) path {
	p := path{record: r, nodes: nodes, cost: uint64(r.cost)}
	if r.unstable {
		p.tier |= tierUnstable
	}
	if r.ingress.draining {
		p.tier |= tierDraining
	}
	for i, n := range nodes[1:] {
		if n.draining {
			p.tier |= tierDraining
		}
		p.cost += uint64(n.edges[slices.IndexFunc(n.edges, func(e edge) bool { return e.to == nodes[i] })].cost)
	}
	return p
}

// compare ranks paths.
func (p path) compare(o path) int {
	return cmp.Or(cmp.Compare(p.record.place, o.record.place), p.compareCosts(o))
}

// compareCosts ranks those of one place. The hash spreads channels whose sources tie over their
// ingresses, and is the same on every relay; the rest only makes the order total.
func (p path) compareCosts(o path) int {
	a, b := p.record, o.record
	if c := cmp.Or(cmp.Compare(p.tier, o.tier), cmp.Compare(p.cost, o.cost), cmp.Compare(len(p.nodes), len(o.nodes))); c != 0 {
		return c
	}
	return cmp.Or(
		cmp.Compare(mix(a.hash, a.ingress.hash), mix(b.hash, b.ingress.hash)),
		cmp.Compare(a.ingress.id, b.ingress.id),
		cmp.Compare(a.source, b.source),
	)
}

func (p path) links() []link {
	links := make([]link, len(p.nodes)-1)
	for i := range links {
		links[i] = linkOf(p.nodes[i], p.nodes[i+1])
	}
	return links
}

// steer returns the path to p's source that shares least with best. It avoids only
// as much of best as is in the way. That is mostly the first hop or two, which many
// channels have in common, so they share a few trees.
func (t *Table) steer(p, best path) path {
	for avoided := 0; ; {
		last := len(best.nodes) - 1
		for last > avoided && !slices.Contains(p.nodes, best.nodes[last]) {
			last--
		}
		if last == avoided {
			return p
		}
		avoided = last
		other, ok := t.find(p.record, terms{avoid: best.links()[:avoided]})
		if !ok {
			return p
		}
		p = other
	}
}

func (p path) route() Route {
	hops := make([]string, len(p.nodes))
	for i, n := range p.nodes {
		hops[i] = n.name
	}
	r := p.record
	return Route{
		Channel: r.channel, Source: r.source, Cost: p.cost, Hops: hops, Unstable: r.unstable, OwnCost: r.cost, Draining: r.ingress.draining,
		Place: r.place, Taken: r.taken, ByOperator: r.byOperator, KeepsPlace: r.keepsPlace,
	}
}

func routes(paths []path) []Route {
	if len(paths) == 0 {
		return nil
	}
	out := make([]Route, len(paths))
	for i, p := range paths {
		out[i] = p.route()
	}
	return out
}

// One Detour makes at most detourTries searches, and triesPerShunned more for each path that they may only find again.
const detourTries, triesPerShunned = 24, 4

func (m *mesh) detour(c *channel, r Route, shun []Route) (Route, bool) {
	var source *record
	for _, p := range m.rank(c) {
		if p.record.source == r.Source && p.record.ingress.name == r.Ingress() {
			source = p.record
		}
	}
	if source == nil {
		return Route{}, false
	}
	var avoid []link
	for _, s := range shun {
		avoid = m.appendLinks(avoid, s.Hops)
	}
	// The least shared path may still be one that was tried. Any other lacks at
	// least one of its links, so each of those is banned in turn.
	bans := [][]link{nil}
	for i := 0; i < len(bans) && i < detourTries+triesPerShunned*len(shun); i++ {
		p, ok := m.find(source, terms{avoid: avoid, ban: bans[i]})
		if !ok {
			continue
		}
		found := p.route()
		same := func(s Route) bool { return s.Source == r.Source && slices.Equal(s.Hops, found.Hops) }
		if !same(r) && !slices.ContainsFunc(shun, same) {
			return found, true
		}
		for _, l := range p.links() {
			bans = append(bans, append(slices.Clip(bans[i]), l))
		}
	}
	return Route{}, false
}

// appendLinks adds the links of a hop list to links. One that several failed paths share is the likeliest cause, so it is listed for each.
func (m *mesh) appendLinks(links []link, hops []string) []link {
	for i := 1; i < len(hops); i++ {
		for _, a := range m.byName[hops[i-1]] {
			for _, b := range m.byName[hops[i]] {
				if a.reachable && b.reachable {
					links = append(links, linkOf(a, b))
				}
			}
		}
	}
	return links
}
