package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/format/media"
)

// eventViewer is the sink of one of the eventTracks at one relay. It judges groups by their payloads.
type eventViewer struct {
	pictures *viewer // of the channel's first track, at the same relay
	track    string
	watch    *core.Watch
	budget   time.Duration

	had   map[string]bool
	last  *event
	next  media.Seq
	ended bool // since the last, so the next is another programme's
}

func (r *relay) watchEvents(c *channel, s *seat) {
	for _, track := range eventTracks {
		v := &eventViewer{pictures: s.viewers[0], track: track, budget: s.first.Audience.Budget, had: map[string]bool{}}
		var err error
		if v.watch, err = r.node.Watch(c.Now(), c.spec.Path, track, v.budget, v); err != nil {
			c.breach("refused", "%s: %v", r.Name, err)
			return
		}
		s.events, c.eventViewers = append(s.events, v), append(c.eventViewers, v)
	}
}

func (*eventViewer) Info(media.Info)           {}
func (*eventViewer) Open(media.Seq, time.Time) {}
func (*eventViewer) Append(media.Frame)        {}
func (*eventViewer) Cut()                      {}
func (*eventViewer) Failover()                 {}
func (*eventViewer) Lapsed(bool)               {}

func (v *eventViewer) Signal(c contract.Condition, detail string) {
	p := v.pictures
	v.ended = v.ended || c == contract.Ended
	if p.logf("%s %s: condition %d: %s", p.relay.Name, v.track, c, detail); c == contract.Renumbered {
		p.breach("events renumbered", "%s %s: %s", p.relay.Name, v.track, detail)
	}
}

func (v *eventViewer) Deliver(g *media.Group) {
	p := v.pictures
	_, payload, _ := g.Frames[0].Split()
	from := p.sources[slices.IndexFunc(p.sources, func(s *source) bool { return s.Name == g.Source })]
	i := slices.IndexFunc(from.events.made, func(e *event) bool { return e.track == v.track && bytes.Equal(e.payload, payload) })
	if i < 0 || g.Seq < v.next {
		p.breach("event order", "%s %s: group %d is out of turn, or %s never sent it", p.relay.Name, v.track, g.Seq, g.Source)
		return
	}
	e := from.events.made[i]
	p.logf("%s %s: moment %d %s from %s", p.relay.Name, v.track, e.moment, e.what, g.Source)
	switch age := p.Elapsed() - e.due; {
	case v.track == scoreTrack:
		// A source that has fallen behind has an older score in force.
		if v.last != nil && !v.ended && e.moment < v.last.moment && from.tracks[0].failedAt < e.due {
			p.breach("state goes back", "%s: from %d to %s's %d", p.relay.Name, v.last.moment, g.Source, e.moment)
		}
	case v.had[e.what]:
		p.breach("event twice", "%s: %s", p.relay.Name, e.what)
	case age > v.budget:
		p.breach("event stale", "%s: %s is %v old", p.relay.Name, e.what, age)
	}
	v.had[e.what], v.last, v.next, v.ended = true, e, g.Seq+1, false
}

// sleptThrough reports whether the relay was paused while an event might still wait for the standby, and until it was stale.
func (v *eventViewer) sleptThrough(e *event) bool {
	p := v.pictures
	return slices.ContainsFunc(p.plan.Faults, func(f *plan.Fault) bool {
		return f.Do == scenario.Pause && slices.Contains(f.Relays, slices.Index(p.relays, p.relay)) && f.At < e.due+dating.UnknownSkew && f.Undo > e.due+v.budget
	})
}

// check demands the events of every group of pictures that came on time, as that group's source sent them, and a state as new as the last.
func (v *eventViewer) check() {
	const punctual = time.Second
	p := v.pictures
	for _, shown := range p.seen.Events {
		if shown.Kind != record.Delivered || shown.At > min(p.seen.To, p.Elapsed())-v.budget {
			continue
		}
		from := p.sources[slices.IndexFunc(p.sources, func(s *source) bool { return s.Rank == int(shown.Source) })]
		if shown.At > from.Nominal(int(shown.Group), p.frames-1)+punctual {
			continue
		}
		for _, e := range from.events.made {
			switch {
			case e.track != v.track || e.group != int(shown.Group) || !e.sent || e.due < p.seen.From:
			case v.track != scoreTrack && !v.had[e.what] && v.sleptThrough(e):
				p.result.ExcusedEvents++
			case v.track != scoreTrack && !v.had[e.what]:
				p.breach("event lost", "%s: %s, which %s sent at %v", p.relay.Name, e.what, from.Name, e.due)
			case v.track == scoreTrack && (v.last == nil || v.last.moment < e.moment) && !slices.ContainsFunc(p.Links, (*simnet.Link).Slow):
				p.breach("state stuck", "%s lacks the score %d, which %s sent at %v", p.relay.Name, e.moment, from.Name, e.due)
			}
		}
	}
}
