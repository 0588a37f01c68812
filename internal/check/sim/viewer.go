package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// seat is one channel at one relay. A relay splices a track once for all its viewers, so the
// first to come stands for them all, until the last has left. It subscribes again if the relay restarts.
type seat struct {
	wanted    int
	first     *plan.Viewer
	viewers   []*viewer // one for each track, while the relay runs
	events    []*eventViewer
	announced bool
}

func (w *world) scheduleViewers() {
	for v := range w.plan.EachViewer(plan.Shard{Count: 1}) {
		v.Stock = true // it has no other relay to go to
		for _, stay := range v.Stays {
			r, c := w.relays[v.Relays[0]], w.channels[stay.Channel.Index]
			s := &r.seats[c.spec.Index]
			w.at(stay.From, func() {
				w.logf("> a viewer joins %s", r.Name)
				if s.wanted++; s.wanted == 1 {
					s.first = v
					r.watch(c)
				}
			})
			if stay.To < w.plan.Duration {
				w.at(stay.To, func() {
					w.logf("> a viewer leaves %s", r.Name)
					if s.wanted--; s.wanted == 0 {
						r.unwatch(s)
					}
				})
			}
		}
	}
}

func (r *relay) watch(c *channel) {
	w, s := r.world, &r.seats[c.spec.Index]
	if s.wanted == 0 {
		return
	}
	r.Do(func() {
		if s.wanted == 0 || s.viewers != nil {
			return
		}
		for t, name := range c.names {
			v := &viewer{channel: c, relay: r, track: t, seen: &record.Subscription{
				Viewer: s.first, Stay: plan.Stay{Channel: c.spec, From: w.Elapsed(), To: plan.Never}, Track: t, Notes: map[int]record.Note{},
			}}
			v.note(record.Event{Kind: record.Asked}, "")
			v.slate = slateView{gotAt: w.Elapsed(), unowedAt: w.Elapsed(), realAt: w.Elapsed()}
			var sink contract.Sink = v
			if w.tamper != nil {
				sink = w.tamper(v)
			}
			var err error
			v.slate.budget = s.first.Audience.Budget
			if v.watch, err = r.node.Watch(w.Now(), c.spec.Path, name, s.first.Audience.Budget, sink); err != nil {
				w.breach("refused", "%s: %v", r.Name, err)
				return
			}
			s.viewers = append(s.viewers, v)
			w.result.Simulation.Subscriptions = append(w.result.Simulation.Subscriptions, v.seen)
		}
		if w.plan.Events {
			r.watchEvents(c, s)
		}
	})
}

func (r *relay) unwatch(s *seat) {
	r.Do(func() {
		for _, v := range s.viewers {
			v.watch.Close(r.world.Now())
		}
		for _, v := range s.events {
			v.watch.Close(r.world.Now())
		}
		s.vacate()
	})
}

// vacate ends the records of a seat's viewers.
func (s *seat) vacate() {
	for _, v := range s.viewers {
		v.seen.To = min(v.seen.To, v.Elapsed())
	}
	s.viewers, s.events = nil, nil
}

// viewer is the sink of one track at one relay. It checks the order of the calls, and records the rest.
type viewer struct {
	*channel
	relay *relay
	track int
	watch *core.Watch
	seen  *record.Subscription

	described bool
	open      bool
	openSeq   media.Seq
	appended  []media.Frame
	condition contract.Condition
	over      bool
	last      *record.Event // delivered; nil before the first, and after a renumbering
	next      media.Seq     // the lowest number that may follow
	slate     slateView
}

func (v *viewer) String() string {
	if len(v.channels) > 1 {
		return fmt.Sprint(v.relay.Name, " ", v.spec.Path, " ", v.names[v.track])
	}
	return v.relay.Name + " " + v.names[v.track]
}

func (v *viewer) note(e record.Event, flaw string) *record.Event {
	if e.At, e.Relay = v.Elapsed(), int16(v.relay.Index); v.seen.To == plan.Never {
		v.seen.Add(e, flaw)
	}
	return &e
}

func (v *viewer) Info(media.Info) { v.described = true }

func (v *viewer) Open(seq media.Seq, _ time.Time) {
	switch {
	case v.open || !v.described:
		v.breach("sink order", "%v: group %d is opened out of turn", v, seq)
	case seq < v.next:
		v.breach("sink order", "%v: group %d is opened after %d was delivered", v, seq, v.next-1)
	}
	v.open, v.openSeq, v.appended = true, seq, v.appended[:0]
}

func (v *viewer) Append(f media.Frame) {
	if !v.open {
		v.breach("sink order", "%v: a frame outside any group", v)
	}
	v.appended = append(v.appended, f)
}

func (*viewer) Failover() {}

func (*viewer) Lapsed(bool) {}

// Over implements contract.Concluder.
func (v *viewer) Over(at time.Time) { v.over = !at.IsZero() }

func (v *viewer) Cut() {
	v.logf("%v: cut %d after %d frames", v, v.openSeq, len(v.appended))
	v.open = false
	v.note(record.Event{Kind: record.Cut}, "")
}

func (v *viewer) Deliver(g *media.Group) {
	same := func(a, b media.Frame) bool { return bytes.Equal(a, b) }
	if !v.open || g.Seq != v.openSeq || len(g.Frames) == 0 || !slices.EqualFunc(g.Frames, v.appended, same) {
		v.breach("sink order", "%v: group %d is not the one that was streamed", v, g.Seq)
		return
	}
	v.logf("%v: group %d from %s", v, g.Seq, g.Source)
	if v.slate.gotAt = v.Elapsed(); g.Source == media.Slate {
		v.deliverSlate(g)
		return
	}
	if v.slate.told {
		v.slate.told = false
		v.note(record.Event{Kind: record.Resumed}, "")
	}
	v.next, v.slate.onAir, v.slate.realAt = g.Seq+1, false, v.Elapsed()
	first := stampOf(g.Frames[0])
	source, group, flaw := v.world.sources[first.source], first.frame/v.frames, ""
	note, finished := v.endings[stampOf(g.Frames[len(g.Frames)-1])]
	if !finished && v.track != v.catalog {
		flaw = fmt.Sprintf("it has only %d frames", len(g.Frames))
	}
	for i, f := range g.Frames {
		if got := stampOf(f); got != (stamp{first.source, first.life, v.track, group*v.frames + i}) || g.Source != source.Name || source.channel != v.channel {
			flaw = fmt.Sprintf("it is said to be from %s, its frame %d is %+v, and the first %+v", g.Source, i, got, first)
			break
		}
	}
	if v.checkShown(source, group); note != (record.Note{}) {
		v.seen.Notes[len(v.seen.Events)] = note
	}
	v.open, v.last = false, v.note(record.Event{Kind: record.Delivered, Seq: uint64(g.Seq), Group: int32(group), Source: uint8(source.Rank)}, flaw)
}

var signals = map[contract.Condition]record.Kind{
	contract.Unavailable: record.Unavailable, contract.Ended: record.Ended, contract.Renumbered: record.Renumbered, contract.TooLong: record.TooLong,
}

func (v *viewer) Signal(c contract.Condition, detail string) {
	if c == contract.Renumbered && v.leavesSlateForLateSource() {
		v.logf("%v: renumbered, as the slate is ahead: %s", v, detail)
		v.next = 0 // the judge has seen none of the slate's numbers
		return
	}
	if kind, ok := signals[c]; ok {
		v.logf("%v: %v: %s", v, kind, detail)
		v.note(record.Event{Kind: kind}, "")
	} else {
		v.logf("%v: %s: %s", v, map[contract.Condition]string{contract.Flowing: "flowing", contract.CutOff: "cut-off"}[c], detail)
		if v.condition > contract.CutOff {
			v.slate.told = false
			v.note(record.Event{Kind: record.Resumed}, "")
		}
	}
	if c == contract.CutOff && v.result.CutOff == 0 && v.last != nil {
		v.result.CutOff = v.Elapsed()
	}
	if v.condition = c; c == contract.Renumbered {
		v.last, v.next = nil, 0
		v.note(record.Event{Kind: record.Restarted}, "") // as its viewers do
	}
}
