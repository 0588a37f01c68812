package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/check/sim/simnet"
)

// effect is what a fault does to one target, and how that is undone. Faults are
// counted rather than set, so that they may overlap.
type effect struct{ do, undo func() }

func nothing() {}

// scheduleFaults keeps the order of the file among events at one time.
func (w *world) scheduleFaults() {
	for _, f := range slices.SortedStableFunc(slices.Values(w.plan.Faults), func(a, b *plan.Fault) int { return cmp.Compare(a.Entry, b.Entry) }) {
		var effects []effect
		for _, s := range f.Sources {
			effects = append(effects, w.sources[s.Index].effect(f))
		}
		for _, way := range f.Links {
			effects = append(effects, w.linkEffect(f, way))
		}
		for _, r := range f.Relays {
			effects = append(effects, w.relays[r].effect(f))
		}
		w.at(f.At, func() {
			w.logf("> %s", f.Name)
			w.lasting++
			for _, e := range effects {
				e.do()
			}
			w.survey()
		})
		if f.Undo == plan.Never {
			continue
		}
		w.at(f.Undo, func() {
			w.logf("> end of %s", f.Name)
			w.lasting--
			for _, e := range effects {
				e.undo()
			}
			w.survey()
		})
	}
}

func without(faults []*plan.Fault, f *plan.Fault) []*plan.Fault {
	return slices.DeleteFunc(faults, func(o *plan.Fault) bool { return o == f })
}

func (s *source) effect(f *plan.Fault) effect {
	// A source that has fallen behind gets back with its backlog in a burst, or with a jump.
	t, resume := slices.Index(s.names, f.Fault.Sources.Track), nothing
	if f.Then == scenario.Jump {
		if resume = s.jump; t >= 0 {
			resume = func() { s.skipGroup(t) }
		}
	}
	switch f.Do {
	case scenario.Kill:
		return effect{s.kill, s.revive}
	case scenario.Exit:
		return effect{s.exit, s.revive}
	case scenario.Drop:
		return effect{func() { s.offline++; s.leave(false) }, func() { s.offline-- }}
	case scenario.Move:
		home, to := s.host, s.relays[s.plan.RelayIndex(f.To)]
		return effect{func() { s.leave(false); s.host = to }, func() {
			s.leave(false)
			if !slices.ContainsFunc(s.Faults, func(next *plan.Fault) bool { return next.Do == scenario.Move && next.At == f.Undo }) {
				s.host = home
			}
		}}
	case scenario.Stall, scenario.Pause: // the model has no keep-alives to tell them apart
		stalled := &s.stalled
		if t >= 0 {
			stalled = &s.tracks[t].muted
		}
		return effect{func() { *stalled++ }, func() { *stalled--; resume() }}
	case scenario.Slow:
		return effect{func() { s.slowed = append(s.slowed, f) }, func() { s.slowed = without(s.slowed, f); resume() }}
	case scenario.Lag:
		return effect{func() { s.lag += f.By }, func() { s.lag -= f.By; resume() }}
	case scenario.Truncate:
		return effect{func() { s.cutShort(f.Finish) }, nothing}
	case scenario.Omit:
		return effect{func() { s.tracks[t].omitted++; s.refuse(t) }, func() { s.tracks[t].omitted-- }}
	case scenario.Renumber:
		return effect{func() { s.renumber(f) }, func() { s.renumber(nil) }}
	}
	panic("no model of " + f.Do) // CheckSimulated refuses it
}

// renumber restarts an encoder with a fault's count, or with the channel's own.
func (s *source) renumber(f *plan.Fault) {
	s.noteRestart()
	s.kill()
	s.revive()
	switch {
	case f == nil:
		s.offset = 0
	case f.Offset == 0:
		s.offset = -s.next / s.frames
	default:
		s.offset = max(plan.FirstSeq+int(f.Offset), -s.next/s.frames)
	}
	s.sent.Counts = append(s.sent.Counts, record.Count{From: s.Elapsed(), First: s.numberOf(0)})
}

// drainTime is the longest that a relay waits for traffic to leave it.
const drainTime = 3 * time.Second

func (r *relay) effect(f *plan.Fault) effect {
	w := r.world
	switch f.Do {
	case scenario.Kill:
		return effect{func() { r.down++; r.stop((*simnet.Host).Crash) }, r.restart}
	case scenario.PowerOff:
		return effect{func() { r.down++; r.stop((*simnet.Host).PowerOff) }, r.restart}
	case scenario.Drain:
		return effect{func() {
			r.down++
			r.Do(func() { r.node.Routes.SetDraining(w.Now()) })
			w.After(drainTime, func() {
				w.addOutage(scenario.Kill, plan.Fault{Relays: []int{r.Index}, Undo: max(f.Undo, w.Elapsed())})
				r.stop((*simnet.Host).Crash)
			})
		}, func() { w.After(f.At+drainTime-w.Elapsed(), r.restart) }}
	case scenario.Pause:
		return effect{r.pause, r.wake}
	case scenario.Starve:
		return r.starve(float64(f.Speed))
	case scenario.Twin:
		return r.twin(f.To)
	case scenario.Isolate: // its links are cut
		return effect{nothing, nothing}
	}
	panic("no model of " + f.Do) // CheckSimulated refuses it
}

// starve lets a relay run for a share of the time, between waits of uneven length as a busy machine's are.
func (r *relay) starve(speed float64) effect {
	const shortest, longest = 20 * time.Millisecond, 250 * time.Millisecond
	w, over := r.world, false
	run := time.Duration(float64(shortest+longest) / 2 * speed / max(1-speed, 0.01)).Round(time.Millisecond)
	var wait func()
	wait = func() {
		if !over {
			r.pause()
			w.After(w.Between(shortest, longest), func() {
				r.wake()
				w.After(w.Between(run/2, run*3/2), wait)
			})
		}
	}
	return effect{func() { r.starved++; wait() }, func() { r.starved--; over = true }}
}

// twin starts a second relay with this one's name, linked to a peer, or else to its neighbours.
func (r *relay) twin(peer string) effect {
	w := r.world
	twin := w.addRelay(r.Name)
	twin.down = 1
	for _, other := range w.Hosts[:len(w.plan.Relays)] {
		if other.Name == peer || peer == "" && w.plan.LinkIndex(r.Index, other.Index) >= 0 {
			if l := w.AddLink(twin.Host, other, 1, time.Millisecond); other.Links[0] != l {
				l.Jitter = other.Links[0].Jitter
			}
		}
	}
	return effect{twin.restart, func() { twin.down++; twin.Crash() }}
}

func (w *world) linkEffect(f *plan.Fault, way plan.Way) effect {
	l := w.Links[way.Link]
	from, to := l.Hosts[0], l.Hosts[1]
	switch f.Do {
	case scenario.Cut, scenario.Isolate:
		return effect{func() { l.Cut(from); l.Cut(to) }, func() { l.Heal(from); l.Heal(to) }}
	case scenario.CutOneWay:
		if way.Reverse {
			from = to
		}
		return effect{func() { l.Cut(from) }, func() { l.Heal(from) }}
	case scenario.Reset:
		return effect{l.Reset, nothing}
	case scenario.Reprice:
		var before uint32
		return effect{func() { before = l.Cost; l.SetCost(uint32(f.Cost)) }, func() { l.SetCost(before) }}
	case scenario.Slow:
		return effect{
			func() { l.Delay += f.By; w.slowed[l] = append(w.slowed[l], f); w.setRate(way.Link) },
			func() { l.Delay -= f.By; w.slowed[l] = without(w.slowed[l], f); w.setRate(way.Link) },
		}
	}
	panic("no model of " + f.Do) // CheckSimulated refuses it
}

// setRate gives a link the rate of the latest fault that has one, or its own.
func (w *world) setRate(link int) {
	l, rate := w.Links[link], w.plan.Links[link].Rate
	for _, f := range w.slowed[l] {
		rate = cmp.Or(f.Rate, rate)
	}
	l.SetRate(int(rate+0.5) / 8)
}
