package config

import (
	"fmt"

	"github.com/hitless/hitless/internal/format/wire"
)

// excesses returns a warning if two relays are further apart than a route may be long.
func (m *Mesh) excesses() Problems {
	g := m.graph()
	for _, start := range m.Relays {
		onRoute := map[*Relay]int{start: 1}
		for queue := []*Relay{start}; len(queue) > 0; queue = queue[1:] {
			for _, r := range g.next[queue[0]] {
				if onRoute[r] > 0 || queue[0] != start && queue[0].IsPool() {
					continue
				}
				if onRoute[r], queue = onRoute[queue[0]]+1, append(queue, r); onRoute[r] > wire.MaxHops {
					text := fmt.Sprintf("there is no route to %s, since a route may have only %d relays", r.Name, wire.MaxHops)
					return Problems{{m.Path, start.line, "relays." + start.Name, text}}
				}
			}
		}
	}
	return nil
}

// WithoutEgress returns a warning if any relay is left to find its port's rate.
func (m *Mesh) WithoutEgress() Problems {
	for _, r := range m.Relays {
		if s, err := m.Settings(r.Name); err == nil && s.Egress == 0 {
			return Problems{{m.Path, r.line, "relays." + r.Name, "egress is not set, here or in defaults, so a sudden crowd can overfill the port"}}
		}
	}
	return nil
}
