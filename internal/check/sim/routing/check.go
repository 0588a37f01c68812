package routing

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/core/route"
)

// Check compares a host's routes, ranked within each channel, with the shortest
// paths to the sources over the links that work. Names must be unique, and no relay
// may be draining.
func Check(net *simnet.Net, h *simnet.Host, routes []route.Route, sources []Source) error {
	type key struct{ channel, ingress, name string }
	dist := net.Shortest(h, (*simnet.Link).Working)
	want := make(map[key]Source, len(sources))
	for _, s := range sources {
		if dist[s.Host.Index].Hops >= 0 {
			want[key{s.Channel, s.Host.Name, s.Name}] = s
		}
	}
	for i, r := range routes {
		k := key{r.Channel, r.Ingress(), r.Source}
		s, ok := want[k]
		if !ok {
			return fmt.Errorf("%s has a route that it should not: %v", h.Name, r)
		}
		delete(want, k)
		cost, err := Walk(h, r.Hops)
		if err != nil {
			return fmt.Errorf("%s has route %v: %w", h.Name, r, err)
		}
		if d := dist[s.Host.Index]; cost != d.Cost || r.Cost != cost+uint64(s.Cost) || len(r.Hops) != d.Hops+1 {
			return fmt.Errorf("%s has route %v, but the source costs %d and the shortest path is %+v", h.Name, r, s.Cost, d)
		}
		if i > 0 && routes[i-1].Channel == r.Channel && outranks(r, routes[i-1]) {
			return fmt.Errorf("%s ranks %v above %v", h.Name, routes[i-1], r)
		}
	}
	for _, s := range sources {
		if _, ok := want[key{s.Channel, s.Host.Name, s.Name}]; ok {
			return fmt.Errorf("%s has no route to %s of %s at %s", h.Name, s.Name, s.Channel, s.Host.Name)
		}
	}
	return nil
}

func outranks(a, b route.Route) bool {
	if a.Place != b.Place {
		return a.Place < b.Place
	}
	if a.Unstable != b.Unstable {
		return b.Unstable
	}
	return cmp.Or(cmp.Compare(a.Cost, b.Cost), cmp.Compare(len(a.Hops), len(b.Hops))) < 0
}

// Walk follows a hop list from h and returns its cost. It fails if the list repeats
// a relay or needs a link that does not work.
func Walk(h *simnet.Host, hops []string) (uint64, error) {
	if len(hops) == 0 || hops[0] != h.Name {
		return 0, fmt.Errorf("it does not start at %s", h.Name)
	}
	var cost uint64
	for i, name := range hops[1:] {
		if slices.Contains(hops[:i+1], name) {
			return 0, fmt.Errorf("it repeats %s", name)
		}
		l := h.LinkTo(name)
		if l == nil || !l.Working() {
			return 0, fmt.Errorf("no link works from %s to %s", h.Name, name)
		}
		cost, h = cost+uint64(l.Cost), l.Other(h)
	}
	return cost, nil
}
