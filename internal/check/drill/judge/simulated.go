package judge

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

// Simulated judges a whole simulated run, and writes into r. Every rule of a drill applies, and those of
// exact.go besides. A breach that no relay could have known of is set aside, as unknowable.go says.
func Simulated(p *plan.Plan, simulation *record.Simulation, r *record.Record) {
	j := newJudge(newWorld(p, simulation), r)
	trials := make([][]*trial, len(p.Channels))
	for _, s := range simulation.Subscriptions {
		trials[s.Channel.Index] = append(trials[s.Channel.Index], newTrial(j, s))
	}
	for _, peers := range trials {
		for _, t := range peers {
			t.exact = newExact(t, peers)
			t.check()
			t.checkExactly()
		}
	}
	r.Sources = len(p.Sources)
	for v := range p.EachViewer(plan.Shard{Count: 1}) {
		j.Left(v)
		if want := v.Audience.Expect; want != nil {
			if got := sights(trials[v.Stays[0].Channel.Index], v.Relays[0]); got != *want {
				r.Failures = append(r.Failures, fmt.Sprintf("%s saw %q, not %q", p.Relays[v.Relays[0]].Name, got, *want))
			}
		}
	}
}

// sights returns what a relay's viewers saw of a channel's first track, without repeats.
func sights(trials []*trial, relay int) string {
	var words []string
	for _, t := range trials {
		for e, last := range t.succession() {
			switch {
			case t.Track > 0 || t.relays[0] != relay:
			case e.Kind >= record.Unavailable:
				words = append(words, e.Kind.String())
			case e.Kind == record.Delivered:
				if last != nil && e.Seq > last.Seq+1 {
					words = append(words, "skip")
				}
				words = append(words, t.Channel.Sources[e.Source].Name)
			}
		}
	}
	return strings.Join(slices.Compact(words), " ")
}

func (w *world) sent(s *plan.Source) *record.Sent { return w.simulation.Sources[s.Index] }

// trackIndex returns a track's place in a source's record. The catalog's is last.
func trackIndex(s *plan.Source, track string) int {
	if track == "" {
		return len(s.Channel.Tracks)
	}
	return slices.Index(s.Channel.Tracks, track)
}

// reach is one source's track, as one relay can have it.
type reach struct {
	source *plan.Source
	track  string
	relay  int
}

// counts returns the times at which a source and some path from it to a relay have worked for settleTime.
func (w *world) counts(s *plan.Source, track string, relay int) record.Periods {
	key := reach{s, track, relay}
	if periods, ok := w.counted[key]; ok {
		return periods
	}
	changes := append([]time.Duration{settleTime}, w.settled.starts...)
	for _, down := range w.sent(s).Down[trackIndex(s, track)] {
		changes = append(changes, down.From, down.To+settleTime)
	}
	for _, m := range w.moves[s] {
		changes = append(changes, m.at, m.at+settleTime)
	}
	w.counted[key] = during(changes, func(at time.Duration) bool { return w.live(s, track, []int{relay}, at, at) })
	return w.counted[key]
}

// during returns the periods in which something holds, given all the times at which that can change.
func during(changes []time.Duration, holds func(time.Duration) bool) (periods record.Periods) {
	slices.Sort(changes)
	open := false
	for _, at := range slices.Compact(changes) {
		was := open
		if open = at < plan.Never && holds(at); open && !was {
			periods = append(periods, record.Period{From: at, To: plan.Never})
		} else if was && !open {
			periods[len(periods)-1].To = at
		}
	}
	return periods
}

// usable reports whether a source's groups can follow the viewer's, throughout a time.
func (t *trial) usable(s *plan.Source, from, to time.Duration) bool {
	for _, e := range t.Events[t.eventsBefore(from):t.eventsBefore(max(from, to))] {
		if e.Kind == record.Renumbered && !t.continues(s, e.At) {
			return false
		}
	}
	return t.continues(s, from) && t.continues(s, to) && !t.world.sent(s).Ambiguous[t.Track].Touch(from, to)
}

// serves returns the times at which a source counts at the viewer's relay, and is usable.
func (t *trial) serves(s *plan.Source) record.Periods {
	counts, sent := t.world.counts(s, t.track, t.relays[0]), t.world.sent(s)
	changes := []time.Duration{t.From}
	for _, p := range slices.Concat(counts, sent.Ambiguous[t.Track]) {
		changes = append(changes, p.From, p.To)
	}
	for _, c := range sent.Counts {
		changes = append(changes, c.From)
	}
	for e, last := range t.succession() {
		if e.Kind == record.Restarted || e.Kind == record.Delivered && (last == nil || first(e) != first(*last)) {
			changes = append(changes, e.At+1)
		}
	}
	return during(changes, func(at time.Duration) bool { return at >= t.From && counts.Touch(at, at) && t.usable(s, at, at) })
}

// succession yields each event with the delivery before it, which is nil at first and after subscribing anew.
func (t *trial) succession() iter.Seq2[record.Event, *record.Event] {
	return func(yield func(record.Event, *record.Event) bool) {
		var last *record.Event
		for i, e := range t.Events {
			if !yield(e, last) {
				return
			}
			switch e.Kind {
			case record.Restarted:
				last = nil
			case record.Delivered:
				last = &t.Events[i]
			}
		}
	}
}

// first identifies the count of a delivered group, by the number that it gives to group 0.
func first(e record.Event) int { return int(e.Seq) - int(e.Group) }

// since reports whether one of the periods holds all the time from one moment to another.
func since(periods record.Periods, from, to time.Duration) bool {
	p, ok := periods.Latest(to)
	return ok && p.From <= from && to < p.To
}
