package config

import (
	"fmt"
	"slices"
	"strings"
)

// Weaknesses returns a warning for each relay, link and site whose loss would
// split the mesh, or one if it is split already.
func (m *Mesh) Weaknesses() Problems {
	var found Problems
	warn := func(line int, key, format string, cut []*Relay) {
		if len(cut) > 0 {
			found = append(found, Problem{m.Path, line, key, fmt.Sprintf(format, strings.Join(names(cut), ", "))})
		}
	}
	g := m.graph()
	if cut := g.cutOff(nil, Link{}); len(cut) > 0 {
		warn(cut[0].line, "relays."+cut[0].Name, "no links join %s to the rest of the mesh", cut)
		return found
	}
	sites, cutting := map[string][]*Relay{}, map[*Relay]bool{}
	for _, r := range m.Relays {
		cut := g.cutOff([]*Relay{r}, Link{})
		warn(r.line, "relays."+r.Name, "losing this relay would cut off %s", cut)
		sites[r.Site], cutting[r] = append(sites[r.Site], r), len(cut) > 0
	}
	for _, l := range m.Links {
		// Each end of a link that splits the mesh has no other link, or splits it too.
		if cutting[l.A] || len(g.next[l.A]) == 1 {
			warn(l.line, l.key, "losing the link between "+l.A.Name+" and "+l.B.Name+" would cut off %s", g.cutOff(nil, l))
		}
	}
	for site, relays := range sites {
		if site != "" && len(relays) > 1 {
			warn(relays[0].line, "relays."+relays[0].Name+".site", "losing this whole site would cut off %s", g.cutOff(relays, Link{}))
		}
	}
	return found.sorted()
}

type graph struct {
	relays []*Relay
	next   map[*Relay][]*Relay
}

func (m *Mesh) graph() graph {
	g := graph{m.Relays, map[*Relay][]*Relay{}}
	for _, l := range m.Links {
		g.next[l.A], g.next[l.B] = append(g.next[l.A], l.B), append(g.next[l.B], l.A)
	}
	return g
}

// cutOff returns the relays outside the largest part that is left when some
// relays and a link are lost.
func (g graph) cutOff(lost []*Relay, lostLink Link) []*Relay {
	seen := map[*Relay]bool{}
	for _, r := range lost {
		seen[r] = true
	}
	var largest, rest []*Relay
	for _, start := range g.relays {
		if seen[start] || start.IsPool() {
			continue
		}
		seen[start] = true
		part := []*Relay{start}
		for i := 0; i < len(part); i++ {
			for _, r := range g.next[part[i]] {
				if !seen[r] && !r.IsPool() && lostLink.other(part[i]) != r {
					seen[r], part = true, append(part, r)
				}
			}
		}
		if len(part) > len(largest) {
			largest, part = part, largest
		}
		rest = append(rest, part...)
	}
	for _, r := range g.relays { // no path leads through a pool
		if !seen[r] && !slices.ContainsFunc(g.next[r], func(to *Relay) bool { return slices.Contains(largest, to) && lostLink.other(r) != to }) {
			rest = append(rest, r)
		}
	}
	slices.SortFunc(rest, func(a, b *Relay) int { return a.line - b.line })
	return rest
}
