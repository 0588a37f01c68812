package judge

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/core/status"
)

// Routes judges what relays list. It is safe for use by many goroutines.
type Routes struct {
	mu     sync.Mutex
	world  *world
	record *record.Record
}

// NewRoutes returns a judge of routes that writes into r.
func NewRoutes(p *plan.Plan, r *record.Record) *Routes {
	return &Routes{world: newWorld(p, nil), record: r}
}

// Check checks P5 on the routes that a relay listed between two times. It
// reports whether they include every source that the relay could reach.
func (j *Routes) Check(relay int, from, to time.Duration, routes []status.Route) (complete bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	w := j.world
	type key struct{ channel, source string }
	listed := make(map[key]status.Route, len(routes))
	breach := func(r status.Route, what string) {
		entry := record.NoEntry
		if edge, ok := w.lastEdge(to); ok {
			entry = edge.Fault.Entry
		}
		j.record.AddBreach(record.Breach{Promise: 5, Entry: entry, Count: 1, First: record.Example{
			At: to, Who: "relay " + w.Relays[relay].Name,
			What: fmt.Sprintf("the route to source %s of %s, by %v, %s", r.Source, r.Channel, r.Hops, what),
		}})
	}
	for _, r := range routes {
		listed[key{r.Channel, r.Source}] = r
		for i, hop := range r.Hops {
			if slices.Contains(r.Hops[:i], hop) {
				breach(r, "loops")
			}
		}
	}
	complete = true
	for _, s := range w.Sources {
		r, ok := listed[key{s.Channel.Path, s.Name}]
		if !ok && w.cost(s, s.Channel.Tracks[0], relay, to) < unreachable {
			complete = false
		}
		if ok && w.dead(s, r.State == "unstable", relay, from-vanishTime, to) {
			breach(r, fmt.Sprintf("has been dead for over %v", vanishTime))
		}
	}
	return complete
}

// dead reports whether a source is gone, or out of a running relay's reach,
// throughout a time. A flapping source stays listed between its lives.
func (w *world) dead(s *plan.Source, flapping bool, relay int, from, to time.Duration) bool {
	if !w.working.always(from, to, func(e *epoch) bool { return !e.relayDown[relay] }) {
		return false
	}
	since := from
	if flapping {
		since -= detourTime
	}
	gone := slices.ContainsFunc(s.Faults, func(f *plan.Fault) bool {
		return (f.Do == scenario.Kill || f.Do == scenario.Exit) && f.At <= since && to < f.Undo
	})
	return gone || w.alive.always(from, to, func(e *epoch) bool {
		return !slices.ContainsFunc(s.Relays, func(ingress int) bool { return e.joins(relay, ingress) })
	})
}
