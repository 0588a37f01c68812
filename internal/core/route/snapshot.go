package route

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/status"
)

// A Snapshot is the mesh's relays and links at one moment. It never changes, so any goroutine may use it.
type Snapshot struct{ mesh mesh }

// Drains reports whether one of some relays is draining.
func (s *Snapshot) Drains(relays []string) bool {
	return slices.ContainsFunc(relays, func(name string) bool {
		return slices.ContainsFunc(s.mesh.byName[name], func(n *node) bool { return n.reachable && n.draining })
	})
}

// Snapshot returns the mesh as it is now. It is the same value until a link or a relay changes.
func (t *Table) Snapshot() *Snapshot {
	if t.graph.snapshot != nil {
		return t.graph.snapshot
	}
	m := mesh{byID: make(map[lifeID]*node, len(t.nodes)), byName: make(map[string][]*node, len(t.nodes))}
	for _, n := range t.nodes[:len(t.graph.next)] { // later ones are not in the settled graph
		frozen := &node{index: n.index, draining: n.draining, reachable: n.reachable, shunned: n.shunned, id: n.id, name: n.name, hash: n.hash}
		m.nodes, m.byID[n.id] = append(m.nodes, frozen), frozen
		if n.name != "" {
			m.byName[n.name] = append(m.byName[n.name], frozen)
		}
	}
	for i, frozen := range m.nodes {
		frozen.edges = slices.Clone(t.nodes[i].edges)
		for j, e := range frozen.edges {
			frozen.edges[j].to = m.nodes[e.to.index]
		}
	}
	t.graph.snapshot = &Snapshot{m}
	return t.graph.snapshot
}

// A Listing is what routing knew of one channel at one moment. It never changes.
// The zero value is a channel that has never had a source.
type Listing struct {
	Routed bool    // see Table.Has
	Lost   bool    // see Table.Lost
	Paired bool    // it has more than one source within reach
	Plan   []Route // see Table.Plan; only if it was asked for
	Blanks status.Blanks
	// WaitUntil, if set, is when to stop expecting the preferred source, which the plan lacks.
	WaitUntil time.Time
	// AllLeft: it has had sources, and the ingress of each has said that it left.
	AllLeft bool
	// FinishedAt is what Table.FinishedAt returns.
	FinishedAt time.Time

	Reached Reached  // by the sources that have finished, if FinishedAt is set
	Known   []string // the sources that have a word

	departed departures
	sources  []listedSource // only with Plan
}

type listedSource struct {
	record // without its ingress, which is the Table's
	life   lifeID
}

// Listing returns what is known of a channel now, with a plan if that is wanted.
func (t *Table) Listing(channel string, withPlan bool) Listing {
	l := Listing{Routed: t.Has(channel), Lost: t.Lost(channel), Blanks: t.Blanks(channel)}
	l.Paired = l.Routed && len(t.channels[channel].records) > 1
	l.departed, l.FinishedAt = t.departures(channel), t.FinishedAt(channel)
	words := t.words.byChannel[channel]
	if !l.FinishedAt.IsZero() {
		l.Reached = reachedBy(words)
	}
	for _, w := range words {
		l.Known = append(l.Known, w.Source)
	}
	l.AllLeft = len(words) > 0 && !slices.ContainsFunc(words, func(w *Word) bool { return w.Present || w.Fate == Live && !w.Replaced })
	if withPlan && l.Routed {
		l.Plan, l.sources = t.Plan(channel), t.channels[channel].listed()
		l.WaitUntil = t.awaitPreferred(t.channels[channel])
	}
	return l
}

// ListingOf is Listing, with a plan, as if a channel had only ever had one source. Changed does not report a change of that plan.
func (t *Table) ListingOf(name, source string) (l Listing) {
	var alone channel
	if c := t.channels[name]; c != nil {
		alone.records = slices.DeleteFunc(slices.Clone(c.records), func(r *record) bool { return r.source != source })
	}
	if w, known := t.words.of(sourceKey{name, source}); known {
		l.FinishedAt = t.finishedAt([]*Word{&w})
	}
	l.Lost = slices.Contains(t.departures(name).lost, source) || slices.ContainsFunc(alone.records, func(r *record) bool { return r.unstable })
	l.Routed, l.Plan, l.sources = len(alone.records) > 0, routes(t.plan(&alone)), alone.listed()
	return l
}

func (c *channel) listed() (sources []listedSource) {
	for _, r := range c.records {
		s := listedSource{*r, r.ingress.id}
		s.ingress = nil
		sources = append(sources, s)
	}
	return sources
}

// Absent names the channel's lost sources, and those that finished if any source has left after since.
func (l *Listing) Absent(since time.Time) []string { return l.departed.absent(since) }

// A Finder searches snapshots for detours, and keeps the trees that it has worked out.
// It is for one goroutine. The zero value is ready.
type Finder struct {
	of   *Snapshot
	mesh mesh
}

// Detour returns another path to r's source, which shares as few links and relays
// with shun as it can. It reports false if the source is gone, or if every path
// that it finds is r or one of shun. The channel must have been listed with its plan.
func (f *Finder) Detour(in *Snapshot, l *Listing, r Route, shun []Route) (Route, bool) {
	if f.of != in {
		f.of, f.mesh = in, in.mesh
		f.mesh.graph.reset(f.mesh.nodes)
	}
	var c channel
	for _, s := range l.sources {
		if s.ingress = f.mesh.byID[s.life]; s.ingress != nil {
			c.records = append(c.records, &s.record)
		}
	}
	return f.mesh.detour(&c, r, shun)
}
