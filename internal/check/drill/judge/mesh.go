package judge

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// history is the mesh's shape through the drill, in one reading of "down".
type history struct {
	plan   *plan.Plan
	faults []*plan.Fault
	linger time.Duration   // how long after its undoing a fault still counts
	starts []time.Duration // of the epochs after the first
	epochs []*epoch        // built when first needed

	// delays, if set, reports whether a fault only delays what it strikes, and by how much.
	delays   func(*plan.Fault) (time.Duration, bool)
	quickest bool // paths are chosen by delay, not by cost
}

// epoch is a time in which nothing goes down or comes up.
type epoch struct {
	*history
	relayDown []bool
	extra     []time.Duration // by link
	cost      []int           // likewise
	linksAt   [][]int         // the working links at each relay
	trees     map[int]*tree
}

// tree holds the cheapest paths from one relay. Of equal ones it takes the quickest.
type tree struct {
	cost  []int // unreachable where there is no path
	delay []time.Duration
	via   []int // the last link of the path
}

const unreachable = 1 << 40

func newHistory(p *plan.Plan, faults []*plan.Fault, linger time.Duration, counts func(*plan.Fault) bool) *history {
	h := &history{plan: p, linger: linger}
	for _, f := range faults {
		if inMesh(f) && (counts(f) || f.Do == scenario.Reprice) {
			h.faults = append(h.faults, f)
			h.starts = append(h.starts, f.At, f.Undo+linger)
		}
	}
	slices.Sort(h.starts)
	h.starts = slices.Compact(h.starts)
	h.epochs = make([]*epoch, len(h.starts)+1)
	return h
}

func inMesh(f *plan.Fault) bool { return len(f.Relays)+len(f.Links) > 0 }

// impairs reports whether a fault leaves its relays or links unfit to carry media.
func impairs(f *plan.Fault) bool {
	return f.Do != scenario.Twin && f.Do != scenario.StepClock && f.Do != scenario.Reprice
}

// severs reports whether nothing at all gets through them.
func severs(f *plan.Fault) bool {
	return impairs(f) && f.Do != scenario.Slow && f.Do != scenario.Starve && f.Do != scenario.Drain
}

// stops reports whether a fault strikes the process of a relay.
func stops(f *plan.Fault, relay int) bool {
	return impairs(f) && f.Do != scenario.Isolate && slices.Contains(f.Relays, relay)
}

func (h *history) index(t time.Duration) int {
	i, found := slices.BinarySearch(h.starts, t)
	if found {
		i++
	}
	return i
}

func (h *history) at(t time.Duration) *epoch { return h.epoch(h.index(t)) }

// always reports whether ok holds for every epoch from one time to another.
func (h *history) always(from, to time.Duration, ok func(*epoch) bool) bool {
	for i, last := h.index(from), h.index(to); i <= last; i++ {
		if !ok(h.epoch(i)) {
			return false
		}
	}
	return true
}

func (h *history) epoch(i int) *epoch {
	if h.epochs[i] != nil {
		return h.epochs[i]
	}
	p := h.plan
	e := &epoch{h, make([]bool, len(p.Relays)), make([]time.Duration, len(p.Links)), make([]int, len(p.Links)), make([][]int, len(p.Relays)), map[int]*tree{}}
	for n, l := range p.Links {
		e.cost[n] = l.Cost
	}
	linkDown := make([]bool, len(p.Links))
	for _, f := range h.faults {
		if i == 0 || h.starts[i-1] < f.At || h.starts[i-1] >= f.Undo+h.linger {
			continue
		}
		if f.Do == scenario.Reprice {
			for _, way := range f.Links {
				e.cost[way.Link] = f.Cost
			}
			continue
		}
		if h.delays != nil {
			if by, only := h.delays(f); only {
				e.delay(f, by)
				continue
			}
		}
		for _, way := range f.Links {
			linkDown[way.Link] = true
		}
		for _, r := range f.Relays {
			e.relayDown[r] = e.relayDown[r] || stops(f, r)
		}
	}
	for n, l := range p.Links {
		if !linkDown[n] && !e.relayDown[l.From] && !e.relayDown[l.To] {
			e.linksAt[l.From] = append(e.linksAt[l.From], n)
			e.linksAt[l.To] = append(e.linksAt[l.To], n)
		}
	}
	h.epochs[i] = e
	return e
}

// delay slows a fault's links, and those of its relays.
func (e *epoch) delay(f *plan.Fault, by time.Duration) {
	for n, l := range e.plan.Links {
		if slices.Contains(f.Relays, l.From) || slices.Contains(f.Relays, l.To) ||
			slices.ContainsFunc(f.Links, func(way plan.Way) bool { return way.Link == n }) {
			e.extra[n] += by
		}
	}
}

func (e *epoch) joins(a, b int) bool { return e.tree(a).cost[b] < unreachable }

// tree relaxes links until nothing improves. It is plain on purpose, and has
// nothing in common with the relay's routing.
func (e *epoch) tree(root int) *tree {
	if t := e.trees[root]; t != nil {
		return t
	}
	n := len(e.plan.Relays)
	t := &tree{slices.Repeat([]int{unreachable}, n), make([]time.Duration, n), make([]int, n)}
	e.trees[root] = t
	if e.relayDown[root] {
		return t
	}
	t.cost[root] = 0
	for queue := []int{root}; len(queue) > 0; queue = queue[1:] {
		from := queue[0]
		for _, link := range e.linksAt[from] {
			l := e.plan.Links[link]
			to, cost, delay := l.From+l.To-from, t.cost[from]+e.cost[link], t.delay[from]+l.RTT/2+e.extra[link]
			if e.quickest {
				cost = 0
			}
			if cost < t.cost[to] || cost == t.cost[to] && delay < t.delay[to] {
				t.cost[to], t.delay[to], t.via[to] = cost, delay, link
				queue = append(queue, to)
			}
		}
	}
	return t
}

// path returns the links of the cheapest path between two joined relays. The
// paths from one ingress form a tree.
func (e *epoch) path(ingress, edge int) (links []int) {
	for t := e.tree(ingress); edge != ingress; {
		l := e.plan.Links[t.via[edge]]
		links, edge = append(links, t.via[edge]), l.From+l.To-edge
	}
	return links
}

// bypassed reports whether a relay's neighbours are all linked to each other
// more cheaply than through it, so that no detour needs it.
func (e *epoch) bypassed(relay int) bool {
	links := e.plan.Links
	for i, in := range e.linksAt[relay] {
		for _, out := range e.linksAt[relay][:i] {
			a, b := links[in].From+links[in].To-relay, links[out].From+links[out].To-relay
			if !slices.ContainsFunc(e.linksAt[a], func(n int) bool {
				return links[n].From+links[n].To-a == b && e.cost[n] < e.cost[in]+e.cost[out]
			}) {
				return false
			}
		}
	}
	return true
}

// crosses reports whether any cheapest path between two relays meets a fault.
func (e *epoch) crosses(a, b int, f *plan.Fault) bool {
	if !e.joins(a, b) {
		return false
	}
	fromA, fromB := e.tree(a).cost, e.tree(b).cost
	if f.Do != scenario.Isolate && slices.ContainsFunc(f.Relays, func(r int) bool { return fromA[r]+fromB[r] == fromA[b] }) {
		return true
	}
	return slices.ContainsFunc(f.Links, func(way plan.Way) bool {
		l := e.plan.Links[way.Link]
		return min(fromA[l.From]+fromB[l.To], fromA[l.To]+fromB[l.From])+e.cost[way.Link] == fromA[b]
	})
}
