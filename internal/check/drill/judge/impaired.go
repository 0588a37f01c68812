package judge

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// Any working path counts, however poor. These say when a poor one still works.
const (
	// linkRoom is how many times one copy of every channel a slowed link must carry.
	linkRoom = 1.5
	// leastSpeed is the share of the time for which a starved relay must run.
	leastSpeed = 0.2
	// lastResortTime is how long a draining relay forwards what has no other way.
	lastResortTime = 8 * time.Second
	// ageRoom is how much of its budget a group must have left after such a path.
	ageRoom = 250 * time.Millisecond
)

// newCarrying returns the history of the quickest paths that can carry every
// channel, slow and starved ones too. A drain takes no relay out of it.
func newCarrying(p *plan.Plan, faults []*plan.Fault) *history {
	var all scenario.Rate
	for _, c := range p.Channels {
		all += c.Bitrate * scenario.Rate(len(c.Tracks))
	}
	h := newHistory(p, faults, settleTime, func(f *plan.Fault) bool { return impairs(f) && f.Do != scenario.Drain })
	h.quickest = true
	h.delays = func(f *plan.Fault) (time.Duration, bool) {
		switch {
		case f.Do == scenario.Slow && (f.Rate == 0 || f.Rate >= linkRoom*all):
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
