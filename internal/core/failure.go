package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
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
	// shownWithin is how far apart two sources' records may show a stall that they shared.
	shownWithin = 2 * time.Second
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
	working  map[string]worker    // by name, wherever it enters
	stumbled map[string]time.Time // likewise: when its record last said so
	local    []route.Presence
	dropouts []*dropout
}

type worker struct {
	since time.Time // its record has said that it sends
	sent  time.Time // the same, or from just after it connected if it has waited only for its first group since
	cost  uint32
}

// workedBefore reports whether the source was already at work when another dropped out, so that the two had no outage in common.
func (w worker) workedBefore(a *dropout) bool {
	if a.left {
		return a.began.After(w.sent)
	}
	return !a.unseen && a.began.Sub(w.since) > shownWithin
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
	// returned: it had left another relay then. left: it disconnected from this one.
	returned, left bool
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
		r.vouch(now, channel)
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
		if delete(r.outages.channels, channel); v != nil {
			r.vouch(now, channel)
		}
		return
	case v == nil && (!stated || !r.Routes.HasLocal(channel) && !r.watched[channel]):
		return
	case v == nil:
		v = &vigil{stumbled: map[string]time.Time{}}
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
	r.vouch(now, channel)
}

// setHealth tells the mesh about a local source, and adds whether it keeps its place. An edge that has lost a taken source
// can't tell a fault of the path, after which viewers go straight back, from the source's own, after which they stay away.
func (r *Router) setHealth(now time.Time, channel, source, record string) {
	r.Routes.SetHealth(now, channel, source, health.WithKeepsPlace(record, r.keepsPlace(channel, source)))
}

func (r *Router) keepsPlace(channel, source string) bool {
	v := r.outages.channels[channel]
	return v != nil && r.Routes.Taken(channel) == source && !slices.ContainsFunc(v.dropouts, func(a *dropout) bool {
		return a.source == source && !a.excused && (!a.unseen || a.returned) && a.under == r.Routes.TakeOf(channel).Version
	})
}

// vouch brings that word up to date.
func (r *Router) vouch(now time.Time, channel string) {
	for _, p := range r.Routes.Presences(channel) {
		if p.Local {
			r.Routes.AmendHealth(now, channel, p.Source, health.WithKeepsPlace(p.Health.Record, r.keepsPlace(channel, p.Source)))
		}
	}
}

func (v *vigil) noteWorkers(seen []sighting) {
	working := map[string]worker{}
	for _, s := range seen {
		if !s.Sends() {
			continue
		}
		for _, k := range s.Leading() {
			v.period = cmp.Or(k.Count.Period, v.period)
		}
		if _, counted := working[s.Source]; !counted {
			w, worked := v.working[s.Source]
			if w.cost = s.Cost; !worked {
				if w.since, w.sent = s.Health.Made, s.Health.Made; w.since.Sub(s.Listed) < v.margin() {
					w.sent = s.Listed.Add(movesWithin)
				}
			}
			working[s.Source] = w
		}
		if slices.ContainsFunc(s.Tracks, func(k health.Track) bool { return k.Stumbled }) {
			v.stumbled[s.Source] = s.Health.Made
		}
	}
	maps.DeleteFunc(v.stumbled, func(name string, _ time.Time) bool { return working[name].since.IsZero() })
	v.working = working
}

// stoodBy reports whether the source that an edge went to has sent without a break from before the other's last group, or a group before the change.
func (v *vigil) stoodBy(sw status.Switch) bool {
	w, works := v.working[sw.To.Source]
	return works && (sw.At.Sub(w.since) > v.margin()-apartBy || sw.Since.After(w.sent))
}

// stumbledAt reports whether a source's ingress has said that it was a little late, at about some time.
func (v *vigil) stumbledAt(source string, at time.Time) bool {
	return v.stumbled[source].After(at.Add(-movesWithin))
}

func (v *vigil) margin() time.Duration {
	return cmp.Or(v.period, v.entry.Period, usualPeriod) + apartBy
}

// noteDropouts begins and ends them.
func (r *Router) noteDropouts(now time.Time, channel string, v *vigil, seen []sighting) {
	begin := func(p route.Presence, a dropout) {
		if len(v.dropouts) < maxDropouts {
			a.source, a.ingress, a.cost, a.began, a.under = p.Source, p.Ingress, p.Cost, now, r.Routes.TakeOf(channel).Version
			a.excused = r.Routes.Draining() || now.Sub(r.outages.woke) < v.margin()
			v.dropouts = append(v.dropouts, &a)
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
			begin(s.Presence, dropout{unseen: true, returned: s.Returned})
		}
		lasts := func(a *dropout) bool { return a.source == s.Source && a.ended.IsZero() }
		if !fallsShort(s, seen, s.Source == r.Routes.Taken(channel)) && !r.Routes.Lacks(channel, s.Source) {
			v.end(now, s.Source)
		} else if !slices.ContainsFunc(v.dropouts, lasts) {
			begin(s.Presence, dropout{})
		}
	}
	for _, p := range before {
		if !slices.ContainsFunc(v.local, same(p)) {
			if begin(p, dropout{left: true}); v.has(p.Source) {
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
		if name == a.source || moment.Before(a.began) || moment.Sub(w.since) < v.margin() && !w.workedBefore(a) {
			continue
		}
		if a.unseen && r.Routes.HasFailed(channel, name) {
			continue // a relay that is slow to start does not undo a failover, as it undoes no take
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
