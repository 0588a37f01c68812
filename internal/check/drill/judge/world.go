package judge

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// world answers what a perfect mesh could have done, from the schedule and what the sources sent.
type world struct {
	*plan.Plan
	simulation *record.Simulation // nil in a real drill
	counted    map[reach]record.Periods

	working  *history // what can carry media
	settled  *history // what has been able to for long enough to count
	alive    *history // what passes anything at all
	passable *history // the same, but in a simulated run without links that are too narrow for any group to be owed
	carrying *history // what is settled, or slow or starved but enough

	meshFaults []*plan.Fault
	edges      []plan.Edge
	moves      map[*plan.Source][]move
	census     *census // nil where only routes are judged
	refetches  map[*plan.Fault]refetch
}

// move is a source's change of ingress.
type move struct {
	at time.Duration
	to int
}

func newWorld(p *plan.Plan, simulation *record.Simulation) *world {
	faults, unsettles := p.Faults, impairs
	if simulation != nil {
		// A simulated relay needs no time to work, so one that is starved is held to everything.
		faults, unsettles = slices.Concat(faults, simulation.Outages), func(f *plan.Fault) bool { return impairs(f) && f.Do != scenario.Starve }
	}
	w := &world{
		Plan: p, simulation: simulation, counted: map[reach]record.Periods{}, edges: plan.Edges(p.Faults),
		working: newHistory(p, faults, 0, impairs), settled: newHistory(p, faults, settleTime, unsettles), alive: newHistory(p, faults, 0, severs),
		carrying: newCarrying(p, faults), moves: map[*plan.Source][]move{}, refetches: map[*plan.Fault]refetch{},
	}
	w.passable = newHistory(p, faults, 0, func(f *plan.Fault) bool {
		return severs(f) || simulation != nil && f.Rate > 0 && float64(f.Rate/everyChannel(p)) < leastShare
	})
	for _, f := range p.Faults {
		if inMesh(f) {
			w.meshFaults = append(w.meshFaults, f)
		}
	}
	for _, e := range w.edges {
		for _, s := range e.Fault.Sources {
			switch {
			case e.Fault.Do != scenario.Move:
			case e.Undo:
				w.moves[s] = append(w.moves[s], move{e.At, s.Relays[0]})
			default:
				w.moves[s] = append(w.moves[s], move{e.At, p.RelayIndex(e.Fault.To)})
			}
		}
	}
	for _, s := range p.Sources {
		for _, f := range w.meshFaults {
			if len(s.Relays) == 1 || !stops(f, w.ingress(s, f.At)) {
				continue
			}
			if i := slices.IndexFunc(s.Relays, func(r int) bool { return !w.working.at(f.At).relayDown[r] }); i >= 0 {
				w.moves[s] = append(w.moves[s], move{f.At, s.Relays[i]})
			}
		}
	}
	return w
}

func (w *world) ingress(s *plan.Source, t time.Duration) int {
	relay := s.Relays[0]
	for _, m := range w.moves[s] {
		if m.at <= t {
			relay = m.to
		}
	}
	return relay
}

// healthy reports whether no fault strikes a source's track from one time to another.
func (w *world) healthy(s *plan.Source, track string, from, to time.Duration) bool {
	if w.simulation != nil {
		return from >= 0 && !w.sent(s).Down[trackIndex(s, track)].Touch(from, to)
	}
	return from >= 0 && !slices.ContainsFunc(s.Faults, func(f *plan.Fault) bool {
		// To leave out one track, a source reconnects, which all its tracks feel.
		reconnects := f.Do == scenario.Omit && (from < f.At && f.At <= to || from < f.Undo && f.Undo <= to)
		return reconnects || f.At <= to && f.Undo > from && f.Covers(track)
	})
}

// seq returns the number that a source gives the group in progress at a time, and that group's index.
func (w *world) seq(s *plan.Source, at time.Duration) (seq uint64, group int) {
	if group, _ = s.Channel.GroupAt(at); w.simulation != nil {
		return w.sent(s).Seq(group, at), group
	}
	return s.Seq(group), group
}

// sending reports whether a source works, at one ingress, from settleTime before a time to its end.
func (w *world) sending(s *plan.Source, track string, from, to time.Duration) bool {
	return w.healthy(s, track, from-settleTime, to) && w.ingress(s, from-settleTime) == w.ingress(s, to)
}

// live reports whether a source could feed one of the relays throughout a time, over
// a path that no fault strikes, counting nothing that healed less than settleTime before.
func (w *world) live(s *plan.Source, track string, relays []int, from, to time.Duration) bool {
	ingress := w.ingress(s, to)
	return w.sending(s, track, from, to) && slices.ContainsFunc(relays, func(r int) bool {
		return w.settled.always(from, to, func(e *epoch) bool { return e.joins(ingress, r) })
	})
}

func end(s *plan.Source, group int) time.Duration { return s.Nominal(group, s.Channel.Frames-1) }

// arrival returns when the later source's last frame of a group can be at a
// relay. A source that fails during the group still counts for it. So does the
// one that supplied it, which may be nil, through a relay that is draining.
func (w *world) arrival(c *plan.Channel, track string, group, relay int, supplier *plan.Source) time.Duration {
	latest, anyEnd := time.Duration(0), time.Duration(0)
	for _, s := range c.Sources {
		began, ended := s.Nominal(group, 0), end(s, group)
		anyEnd = max(anyEnd, ended)
		if !w.healthy(s, track, began, began) {
			continue
		}
		mesh := w.working
		if s == supplier {
			mesh = w.alive
		}
		for _, t := range []time.Duration{ended, began} {
			if paths := mesh.at(t).tree(w.ingress(s, t)); paths.cost[relay] < unreachable {
				latest = max(latest, ended+paths.delay[relay])
				break
			}
		}
	}
	if latest = max(latest, w.detour(c, track, group, relay)); latest == 0 {
		return anyEnd
	}
	return latest
}

// born returns the start of the time that a group covers at the earlier source, which is a frame before
// it sends the first. A source that worked at the start goes on setting that time after it has failed.
func (w *world) born(c *plan.Channel, track string, group int) time.Duration {
	first, last := plan.Never, -plan.Never
	for _, s := range c.Sources {
		t := s.Nominal(group, 0)
		if start := s.Nominal(1, 0); w.healthy(s, track, t, t) || w.healthy(s, track, start, start) {
			first = min(first, t)
		}
		last = max(last, t)
	}
	return min(first, last) - c.Group/time.Duration(c.Frames)
}

// cost returns what a source costs at a relay, or unreachable if it doesn't work. One that is taken costs least.
func (w *world) cost(s *plan.Source, track string, relay int, t time.Duration) int {
	if !w.healthy(s, track, t, t) {
		return unreachable
	}
	cost := min(s.Cost+w.working.at(t).tree(w.ingress(s, t)).cost[relay], unreachable)
	if cost < unreachable && w.isTaken(s, t) {
		return -1
	}
	return cost
}

// best returns the cheapest working source at a relay, or nil.
func (w *world) best(c *plan.Channel, track string, relay int, t time.Duration) (best *plan.Source) {
	least := unreachable
	for _, s := range c.Sources {
		if cost := w.cost(s, track, relay, t); cost < least {
			best, least = s, cost
		}
	}
	return best
}

// lastEdge returns the latest start or undoing of any fault up to t.
func (w *world) lastEdge(t time.Duration) (plan.Edge, bool) {
	i, _ := slices.BinarySearchFunc(w.edges, t, func(e plan.Edge, t time.Duration) int {
		if e.At <= t {
			return -1
		}
		return 1
	})
	if i == 0 {
		return plan.Edge{}, false
	}
	return w.edges[i-1], true
}
