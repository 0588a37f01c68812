package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/route"
)

// Under "failback: manual" an ingress follows its own sources' dropouts, and states a route.Failure for one that was
// out while another worked on. It states none for what may be a relay's or a link's fault, or one that both sources shared.

const (
	// apartBy is how much longer than a group a partner must have worked, both before and after a moment of a dropout.
	// Two sources that stop or start together can seem that far apart in their records.
	apartBy = 3 * time.Second
	// usualPeriod stands in for a group's length until a record has it.
	usualPeriod = 2 * time.Second
	// movesWithin is how long word may take that a source which has left had only moved to another relay.
	movesWithin = time.Second
	// heldUpAfter is a gap between ticks that could make a source seem to have stalled.
	heldUpAfter = 300 * time.Millisecond
	// A dropout that comes to nothing is forgotten after dropoutFor, and a channel has at most maxDropouts.
	dropoutFor, maxDropouts = time.Hour, 16
	judgeEvery              = 100 * time.Millisecond
)

// outages is what a router needs to state failures.
type outages struct {
	changed              []string          // the channels whose sources have changed since it last looked
	channels             map[string]*vigil // those with manual failback that are watched here, or have or lately had a source here
	stays                []stay            // oldest first
	ticked, woke, judged time.Time
}

// vigil follows one channel.
type vigil struct {
	entry    lineup.Entry
	period   time.Duration
	working  map[string]worker // by name, wherever it enters
	local    []route.Presence
	dropouts []*dropout
}

type worker struct {
	since time.Time
	cost  uint32
}

// dropout is a time in which a local source was away, not sending, or blank beside one that was not.
type dropout struct {
	source       string
	ingress      string
	cost         uint32
	began, ended time.Time
	under        uint64 // the version of the take when it began
	// unseen: it ended as the source connected, so this relay does not know why the source was away.
	unseen bool
	left   bool // it began as the source disconnected, so its time is exact
	// excused: this relay was draining or held up.
	excused bool
	alone   bool // another source worked on meanwhile
}

// sighting is a source with its record.
type sighting struct {
	route.Presence
	health.Record
}

func (r *Router) followOutages(now time.Time) {
	o := &r.outages
	if now.Sub(cmp.Or(o.ticked, now)) > heldUpAfter {
		o.woke = now
	}
	slices.Sort(o.changed)
	for _, channel := range slices.Compact(o.changed) {
		r.lookAt(now, channel)
	}
	if o.ticked, o.changed = now, nil; now.Sub(o.judged) < judgeEvery {
		return
	}
	r.settleStays(now)
	var open []string
	for channel, v := range o.channels {
		if len(v.dropouts) > 0 {
			open = append(open, channel)
		} else if len(v.local) == 0 && !r.watched[channel] {
			delete(o.channels, channel)
		}
	}
	slices.Sort(open)
	for _, channel := range open {
		v := o.channels[channel]
		v.dropouts = slices.DeleteFunc(v.dropouts, func(a *dropout) bool { return r.judge(now, channel, v, a) })
	}
	o.judged = now
}

// lookAt brings a channel's vigil up to date with its sources' records.
func (r *Router) lookAt(now time.Time, channel string) {
	v := r.outages.channels[channel]
	entry, stated := r.steeringEntry(channel)
	switch {
	case stated && !entry.Manual:
		r.Routes.Forgive(channel)
		delete(r.outages.channels, channel)
		return
	case v == nil && (!stated || !r.Routes.HasLocal(channel) && !r.watched[channel]):
		return
	case v == nil:
		v = &vigil{}
		r.outages.channels[channel] = v
	}
	var seen []sighting
	for _, p := range r.Routes.Presences(channel) {
		if record, recorded := health.Decode(p.Health.Record); recorded { // one that flaps stays listed while it is away, with none
			seen = append(seen, sighting{p, record})
		}
	}
	if stated {
		v.entry = entry
	}
	v.noteWorkers(seen)
	r.noteDropouts(now, channel, v, seen)
}

func (v *vigil) noteWorkers(seen []sighting) {
	working := map[string]worker{}
	for _, s := range seen {
		if !s.Sends() {
			continue
		}
		if _, counted := working[s.Source]; !counted {
			working[s.Source] = worker{cmp.Or(v.working[s.Source].since, s.Health.Made), s.Cost}
		}
		for _, k := range s.Leading() {
			v.period = cmp.Or(k.Count.Period, v.period)
		}
	}
	v.working = working
}

// workedAt reports whether a source has sent without a break from a group before some time until now.
func (v *vigil) workedAt(source string, at time.Time) bool {
	w, works := v.working[source]
	return works && at.Sub(w.since) > v.margin()-apartBy
}

func (v *vigil) margin() time.Duration {
	return cmp.Or(v.period, v.entry.Period, usualPeriod) + apartBy
}

// noteDropouts begins and ends them.
func (r *Router) noteDropouts(now time.Time, channel string, v *vigil, seen []sighting) {
	begin := func(p route.Presence, unseen, left bool) {
		if len(v.dropouts) < maxDropouts {
			v.dropouts = append(v.dropouts, &dropout{
				source: p.Source, ingress: p.Ingress, cost: p.Cost, began: now, under: r.Routes.TakeOf(channel).Version,
				unseen: unseen, left: left, excused: r.Routes.Draining() || now.Sub(r.outages.woke) < v.margin(),
			})
		}
	}
	same := func(p route.Presence) func(route.Presence) bool {
		return func(other route.Presence) bool {
			return other.Source == p.Source && other.Ingress == p.Ingress && other.Listed.Equal(p.Listed)
		}
	}
	before := v.local
	v.local = nil
	for _, s := range seen {
		if !s.Local {
			continue
		}
		v.local = append(v.local, s.Presence)
		if !slices.ContainsFunc(before, same(s.Presence)) && now.Sub(s.Listed) < movesWithin {
			begin(s.Presence, true, false)
		}
		lasts := func(a *dropout) bool { return a.source == s.Source && a.ended.IsZero() }
		if !fallsShort(s, seen, s.Source == r.Routes.Taken(channel)) && !r.Routes.Lacks(channel, s.Source) {
			v.end(now, s.Source)
		} else if !slices.ContainsFunc(v.dropouts, lasts) {
			begin(s.Presence, false, false)
		}
	}
	for _, p := range before {
		if !slices.ContainsFunc(v.local, same(p)) {
			if begin(p, false, true); v.has(p.Source) {
				v.end(now, p.Source)
			}
		}
	}
	for _, s := range seen {
		v.dropouts = slices.DeleteFunc(v.dropouts, func(a *dropout) bool {
			if a.source != s.Source || a.ingress == s.Ingress {
				return false
			}
			a.ended = cmp.Or(a.ended, now)
			return s.Listed.Sub(a.began) < movesWithin || s.InReach.After(a.began) // it may have been sending there all the time
		})
	}
}

func (v *vigil) has(source string) bool {
	return slices.ContainsFunc(v.local, func(p route.Presence) bool { return p.Source == source })
}

func (v *vigil) end(now time.Time, source string) {
	for _, a := range v.dropouts {
		if a.source == source {
			a.ended = cmp.Or(a.ended, now)
		}
	}
}

// fallsShort reports whether a source has stopped altogether, or has stopped sending something that another still does.
// For one that an operator has taken only the picture counts: its other tracks fail over by themselves.
func fallsShort(s sighting, seen []sighting, taken bool) bool {
	tracks := s.Tracks
	if taken {
		tracks = s.Leading()
	}
	return s.Waiting || slices.ContainsFunc(tracks, func(k health.Track) bool {
		return k.Stopped() && (!s.Sends() || slices.ContainsFunc(seen, func(other sighting) bool { return other.Brings(k) }))
	})
}

// judge states a failure if a dropout has proved to be one, and reports whether it is done with.
func (r *Router) judge(now time.Time, channel string, v *vigil, a *dropout) (done bool) {
	over := !a.ended.IsZero() && now.Sub(a.ended) > v.margin() || now.Sub(a.began) > dropoutFor && !v.has(a.source)
	// A source that an operator has taken keeps its place through a relay's crash or restart.
	if a.excused || a.under != r.Routes.TakeOf(channel).Version || a.unseen && a.source == r.Routes.Taken(channel) {
		return over
	}
	moment := now.Add(-v.margin())
	if !a.ended.IsZero() && a.ended.Before(moment) {
		moment = a.ended
	}
	if a.source == r.Routes.Taken(channel) && a.began.Before(moment) {
		moment = a.began // it keeps its place through an outage of both, whichever is back first
	}
	for name, w := range v.working {
		if name == a.source || moment.Before(a.began) || moment.Sub(w.since) < v.margin() && (!a.left || w.since.After(a.began)) {
			continue
		}
		order := cmp.Or(cmp.Compare(r.Routes.Place(channel, name), r.Routes.Place(channel, a.source)), cmp.Compare(w.cost, a.cost))
		if a.alone = order > 0 || order == 0 && !a.unseen; !a.alone {
			return over // it was only a standby
		}
	}
	if !a.alone {
		return over
	}
	// Beyond a cut it may have gone on sending to another relay. That is unlikely if it left this one and came back to it.
	if (a.unseen || a.ended.IsZero()) && r.mayHide(v.entry, a.source) {
		return now.Sub(a.began) > dropoutFor
	}
	r.Routes.Fail(now, channel, a.source)
	return true
}

// mayHide reports whether a relay at which a source may enter is out of view.
func (r *Router) mayHide(entry lineup.Entry, source string) bool {
	if i := slices.IndexFunc(entry.Sources, func(s lineup.Source) bool { return s.Name == source }); i >= 0 && len(entry.Sources[i].Relays) > 0 {
		return !r.Sees(entry.Sources[i].Relays)
	}
	return r.Routes.CutOff() || !r.Routes.CaughtUp()
}
