package admin

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/daemon/report"
	"github.com/hitless/hitless/internal/session/link"
)

// relays lists those that are within reach, and those that the mesh file lists.
// Without one, it lists those that vanished lately, and the peers that this relay dials.
func relays(topology route.Topology, links []link.Status, p Process) (list []report.Relay) {
	reached := map[string]bool{}
	for _, r := range topology.Relays {
		state := "up"
		if r.Draining {
			state = "draining"
		}
		reached[r.Name] = true
		site, named := p.Sites[r.Name]
		if pool, _ := p.Pools.Of(r.Name); !named {
			site = pool.Site
		}
		list = append(list, report.Relay{Name: r.Name, Site: site, State: state, Sources: r.Sources})
	}
	expected := slices.Clone(topology.Lost)
	for _, l := range links {
		if l.Peer != "" && !l.Up && !slices.Contains(expected, l.Peer) {
			expected = append(expected, l.Peer)
		}
	}
	if len(p.Sites) > 0 { // dropping a relay from the mesh file says that it is not missed
		expected = slices.Collect(maps.Keys(p.Sites))
	}
	for _, name := range expected {
		if !reached[name] {
			list = append(list, report.Relay{Name: name, Site: p.Sites[name], State: "unreachable"})
		}
	}
	slices.SortFunc(list, func(a, b report.Relay) int { return cmp.Compare(a.Name, b.Name) })
	return list
}

// peers lists this relay's links, with those that are down. Only its dialler keeps trying a
// link, so the other end goes by the mesh file or, without one, by the links that it has lately had.
func peers(topology route.Topology, links []link.Status, p Process) (list []report.Peer) {
	for _, l := range links {
		list = append(list, report.Peer{Name: peerName(l), State: linkState(l), Cost: l.Cost, RTT: l.RTT, Error: l.Error})
	}
	expected := p.Callers
	if len(p.Sites) == 0 {
		for _, r := range relays(topology, nil, p) {
			if _, failed := topology.Failures[route.Part{A: min(p.Name, r.Name), B: max(p.Name, r.Name)}]; failed {
				expected = append(expected, r.Name)
			}
		}
	}
	for _, name := range expected {
		if !slices.ContainsFunc(links, func(l link.Status) bool { return l.Peer == name }) {
			list = append(list, report.Peer{Name: name, State: "down", Error: "waiting for it to dial"})
		}
	}
	slices.SortStableFunc(list, func(a, b report.Peer) int { return cmp.Compare(a.Name, b.Name) })
	return list
}

func peerName(l link.Status) string { return cmp.Or(l.Peer, l.Addr) }

func linkState(l link.Status) string {
	switch {
	case !l.Up:
		return "down"
	case l.Quiet:
		return "quiet"
	}
	return "up"
}
