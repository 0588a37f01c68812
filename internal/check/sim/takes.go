package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/core/route"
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

// Operated replaces a draft's faults with cuts, pauses and restarts of relays, one after another, and adds takes before, during and after them.
// All the faults end, and none is a source's own.
func Operated(draft *scenario.Scenario, seed uint64) *scenario.Scenario {
	const stream = 38
	g, at := newGenerator(seed, stream), 10*time.Second
	var relays []string
	for _, l := range draft.Mesh.Links {
		relays = append(relays, l.Between...)
	}
	relays = slices.Compact(slices.Sorted(slices.Values(relays)))
	expectNothing(draft)
	draft.Faults = nil
	for range 1 + g.IntN(3) {
		g.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
		side, span := slices.Clone(relays[:1+g.IntN(len(relays)/2)]), g.between(500*time.Millisecond, pick(g, 4*time.Second, 15*time.Second))
		f := pick(g, scenario.Fault{Do: scenario.Isolate, Relays: side}, scenario.Fault{Do: scenario.Isolate, Relays: side}, scenario.Fault{Do: scenario.Pause, Relays: side},
			scenario.Fault{Do: scenario.Kill, Relays: side[:1]}, scenario.Fault{Do: scenario.Kill, Relays: slices.Clone(relays)})
		f.At, f.For = at, exactly(span)
		draft.Faults = append(draft.Faults, f)
		for range g.IntN(4) {
			draft.Faults = append(draft.Faults, scenario.Fault{
				Do: scenario.Take, Sources: &scenario.SourceSelector{Name: pick(g, draft.Channels[0].Sources...).Name}, To: pick(g, relays...),
				At: at + g.between(-3*time.Second, span+time.Second), For: pick(g, scenario.Span{}, scenario.Span{}, exactly(g.between(time.Second, 2*time.Second))),
			})
		}
		at += span + g.between(2*time.Second, 10*time.Second)
	}
	return draft
}

// scheduleTakes stamps each take as the command does, and gives it to its relay. One that is not running refuses it.
func (w *world) scheduleTakes() {
	for _, e := range plan.Edges(w.plan.Takes) {
		r := w.relays[w.plan.RelayIndex(e.Fault.To)]
		w.at(e.At, func() {
			for _, s := range e.Fault.Sources {
				take := status.Take{Channel: s.Channel.Path, Source: s.Name, Holder: "the scenario"}
				if e.Undo {
					take.Source = ""
				}
				if w.logf("> %s is given a take of %q", r.Name, take.Source); r.node != nil {
					take.Version = status.Stamp(w.Now(), r.node.Routes.TakeOf(take.Channel))
					r.Do(func() { w.channels[s.Channel.Index].take(r, take) })
				}
			}
		})
	}
}

func (c *channel) take(r *relay, take status.Take) {
	switch made, err := r.node.Routes.Take(c.Now(), take); {
	case errors.Is(err, route.ErrLaterTake):
	case err != nil:
		c.breach("takes", "%s: %v", r.Name, err)
	case made.Version > c.lastWord.Version:
		c.lastWord = made
	}
}

// checkTakes checks that relays which reach each other have settled on one take, and that it is the operator's last wherever that could reach.
func (c *channel) checkTakes() {
	for _, a := range c.working() {
		own := a.node.Routes.TakeOf(c.spec.Path)
		if !c.emptyDisks && a.Name == c.lastWord.Relay && a.Index < len(c.plan.Relays) && own.Version != c.lastWord.Version {
			c.breach("takes", "%s has %+v, and the last that it confirmed is %+v", a.Name, own, c.lastWord)
		}
		apart := c.Shortest(a.Host, (*simnet.Link).Working)
		for _, b := range c.working() {
			if theirs := b.node.Routes.TakeOf(c.spec.Path); own != theirs && apart[b.Index].Hops >= 0 {
				c.breach("takes", "%s has %+v, and %s has %+v", a.Name, own, b.Name, theirs)
			}
		}
	}
}

// checkObeyed checks that every viewer ends up with the taken source, if no fault lasts and none was a source's own.
func (c *channel) checkObeyed() {
	if c.lasting > 0 || len(c.plan.Faults) > 3 || slices.ContainsFunc(c.plan.Faults, func(f *plan.Fault) bool { return !slices.Contains(relayFaults, f.Do) || len(f.Sources) > 0 }) {
		return // after more failures, a hold may outlast the run
	}
	for _, r := range c.working() {
		want := r.node.Routes.TakeOf(c.spec.Path).Source
		for _, v := range r.seats[c.spec.Index].viewers {
			if want != "" && v.track != v.catalog && v.last != nil && c.sources[v.last.Source].Name != want {
				c.breach("takes", "%v has source %s, and %s is taken", v, c.sources[v.last.Source].Name, want)
			}
		}
	}
}

var relayFaults = []scenario.Action{scenario.Isolate, scenario.Pause, scenario.Kill, scenario.Drain, scenario.PowerOff}
