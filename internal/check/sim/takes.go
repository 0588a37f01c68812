package sim

import (
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/core/status"
)

// WithTakes adds one to four takes to a draft: at any time, at once with each other, or beside one of its faults.
func WithTakes(draft *scenario.Scenario, seed uint64) *scenario.Scenario {
	const stream = 37 // of its own, so that the rest of the scenario stays as it was
	g, at := newGenerator(seed, stream), 8*time.Second
	expectNothing(draft)
	for range pick(g, 1, 1, 2, 2, 3, 4) {
		beside := at
		if len(draft.Faults) > 0 {
			f := pick(g, draft.Faults...)
			beside = max(f.At+pick(g, 0, f.For.Max)+g.between(-3*time.Second, 3*time.Second), time.Second)
		}
		at = pick(g, at+g.between(0, 50*time.Millisecond), g.between(4*time.Second, 40*time.Second), beside, beside)
		draft.Faults = append(draft.Faults, scenario.Fault{
			Do: scenario.Take, Sources: &scenario.SourceSelector{Name: pick(g, draft.Channels[0].Sources...).Name},
			To: pick(g, pick(g, draft.Mesh.Links...).Between...), At: at, For: pick(g, scenario.Span{}, exactly(g.span())),
		})
	}
	return draft
}

// scheduleTakes gives each take to its relay. One that is not running refuses it.
func (w *world) scheduleTakes() {
	for _, e := range plan.Edges(w.plan.Takes) {
		r := w.relays[w.plan.RelayIndex(e.Fault.To)]
		w.at(e.At, func() {
			for _, s := range e.Fault.Sources {
				source := s.Name
				if e.Undo {
					source = ""
				}
				w.logf("> %s is given a take of %q", r.Name, source)
				r.Do(func() {
					take := status.Take{Channel: s.Channel.Path, Source: source, Holder: "the scenario", Version: status.Stamp(w.Now(), r.node.Routes.TakeOf(s.Channel.Path))}
					if _, err := r.node.Routes.Take(w.Now(), take); err != nil {
						w.breach("takes", "%s: %v", r.Name, err)
					}
				})
			}
		})
	}
}

// checkTakes checks that relays which reach each other have settled on one take.
func (c *channel) checkTakes() {
	for _, a := range c.working() {
		apart := c.Shortest(a.Host, func(l *simnet.Link) bool { return l.Working() && l.Version != 4 })
		for _, b := range c.working() {
			if x, y := a.node.Routes.TakeOf(c.spec.Path), b.node.Routes.TakeOf(c.spec.Path); x != y && apart[b.Index].Hops >= 0 {
				c.breach("takes", "%s has %+v, and %s has %+v", a.Name, x, b.Name, y)
			}
		}
	}
}
