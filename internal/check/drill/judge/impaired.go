package judge

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/format/media"
)

// Any working path counts, however poor. These say when a poor one still works.
const (
	// linkRoom is how many times one copy of every channel a slowed link must carry.
	linkRoom = 1.1
	// leastShare is how much of that a narrower one must carry for any group to be owed.
	leastShare = 0.75
	// leastSpeed is the share of the time for which a starved relay must run.
	leastSpeed = 0.1
	// lastResortTime is how long a draining relay forwards what has no other way.
	lastResortTime = 8 * time.Second
	// ageRoom is how much of its budget a group must have left after such a path.
	ageRoom = 250 * time.Millisecond
)

// everyChannel returns the rate of one copy of each.
func everyChannel(p *plan.Plan) (all scenario.Rate) {
	for _, c := range p.Channels {
		for track := range c.Tracks {
			all += c.Rate(track)
		}
	}
	return all
}

// newCarrying returns the history of the quickest paths that can carry every
// channel, slow and starved ones too. A drain takes no relay out of it.
func newCarrying(p *plan.Plan, faults []*plan.Fault) *history {
	all := everyChannel(p)
	h := newHistory(p, faults, settleTime, func(f *plan.Fault) bool { return impairs(f) && f.Do != scenario.Drain })
	h.quickest = true
	h.delays = func(f *plan.Fault) (time.Duration, bool) {
		switch {
		case f.Do == scenario.Slow && (f.Rate == 0 || float64(f.Rate/all) >= linkRoom):
			return f.By, true
		case f.Do == scenario.Starve && f.Speed >= leastSpeed:
			return scenario.StarvePeriod, true
		}
		return 0, false
	}
	return h
}

// reaches reports whether a source could feed the viewer throughout a time.
func (t *trial) reaches(s *plan.Source, from, to time.Duration) bool {
	w := t.world
	if w.simulation != nil && !t.usable(s, from, to) {
		return false
	}
	if w.live(s, t.track, t.relays, from, to) {
		return true
	}
	if !w.sending(s, t.track, from, to) {
		return false
	}
	age := end(s, 0)
	for _, other := range t.Channel.Sources {
		age = min(age, other.Nominal(0, 0))
	}
	age = end(s, 0) - age + t.lineTime()
	ingress := w.ingress(s, to)
	return slices.ContainsFunc(t.relays, func(r int) bool {
		return t.outlastsDrains(ingress, r, from, to) && w.carrying.always(from, to, func(e *epoch) bool {
			return e.joins(ingress, r) && age+e.tree(ingress).delay[r]+ageRoom <= t.Viewer.Audience.Budget
		})
	})
}

// outlastsDrains reports whether each relay that drains during a time must go on
// forwarding until its end, because the viewer has had no other way since it began.
func (t *trial) outlastsDrains(ingress, edge int, from, to time.Duration) bool {
	w := t.world
	return !slices.ContainsFunc(w.meshFaults, func(f *plan.Fault) bool {
		if f.Do != scenario.Drain || f.At > to || f.Undo+settleTime <= from {
			return false
		}
		hadAWay := slices.ContainsFunc(t.relays, func(r int) bool { return w.best(t.Channel, t.track, r, f.At) != nil })
		return hadAWay || stops(f, ingress) || stops(f, edge) || f.At < t.From+joinTime || to >= min(f.At+lastResortTime, f.Undo)
	})
}

// detour returns when a group can be at a relay that only poor paths lead to, or 0.
func (w *world) detour(c *plan.Channel, track string, group, relay int) (latest time.Duration) {
	for _, s := range c.Sources {
		if w.cost(s, track, relay, end(s, group)) < unreachable {
			return 0
		}
		if mesh, ingress := w.carrying.at(end(s, group)), w.ingress(s, end(s, group)); w.healthy(s, track, s.Nominal(group, 0), end(s, group)) && mesh.joins(ingress, relay) {
			latest = max(latest, end(s, group)+mesh.tree(ingress).delay[relay])
		}
	}
	return latest
}

// checkNarrowLinks owes a viewer most of the groups that fit through a link which is too narrow for all of
// them (P2). Groups are whole and must be fresh, so the narrower it is, the more of it goes unused.
func (t *trial) checkNarrowLinks() {
	w, c := t.world, t.Channel
	for _, f := range w.meshFaults {
		share := float64(f.Rate / everyChannel(w.Plan))
		if f.Do != scenario.Slow || f.By > 0 || share < leastShare || share >= linkRoom || t.Viewer.Audience.Budget < max(2*c.Group, media.DefaultBudget) {
			continue
		}
		if slices.ContainsFunc(c.Sources, func(s *plan.Source) bool { return 4*max(s.Batch, 1) > c.Frames }) {
			continue // so much of a group comes at once that it has little of the budget left for crossing the link
		}
		offered, got, last := 0, 0, time.Duration(0)
		for group, _ := c.GroupAt(max(f.At, t.From+joinTime)); w.born(c, t.track, group)+t.Viewer.Audience.Budget < min(t.To, f.Undo); group++ {
			if born := w.born(c, t.track, group); born > t.From+joinTime && t.onlyImpairment(f, born-hitWindow, born+t.Viewer.Audience.Budget) {
				if offered, last = offered+1, born; slices.ContainsFunc(t.deliveries, func(e record.Event) bool { return int(e.Group) == group }) {
					got++
				}
			}
		}
		// The groups of a whole budget may be lost before the link is known to be narrow.
		if owed := int(float64(offered)*min(2*share-1, 0.9)) - int(t.Viewer.Audience.Budget/c.Group); got < owed {
			t.breach(2, last, t.ranLate(f.At, last), "%d of %d groups came over a link that carries %.0f%%, where %d are owed", got, offered, 100*share, owed)
		}
	}
}

// onlyImpairment reports whether the viewer has a source and a path during a time, and one fault is all that is wrong.
func (t *trial) onlyImpairment(f *plan.Fault, from, to time.Duration) bool {
	return t.connected(max(from, 0), to) && !t.hindered(from, to) && !slices.ContainsFunc(t.edges(), func(e plan.Edge) bool {
		return e.Fault != f && e.Fault.At <= to && e.Fault.Undo+detourTime > from
	})
}
