package splice

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/route"
)

const (
	causeTake = "take"
	// A track goes to a taken source at once takeTries times in a row, if it fails again within takeProved. It must then be on time for that long.
	takeTries  = 2
	takeProved = 6 * time.Second
	// relinksWithin is how far apart a relay's links come back after a short outage.
	relinksWithin = time.Second
)

// take is the source that routing ranks first whatever it costs. The track goes to it at the next boundary, with no hold
// and no trial, and so again whenever it works after a failure, since the other source may show the wrong thing.
// Only one that keeps failing within seconds has to wait, so that viewers don't go to and fro.
type take struct {
	source     string
	turn       uint64 // see route.Route.Taken
	routed     bool   // it is in force, and the source is in the plan
	byOperator bool
	tries      int
	obeyed     bool      // it has supplied a group, and not only from a cache
	since      time.Time // from when it has supplied every group; zero if it did not supply the last
	outage     bool      // no source has supplied the track for a time, since this one last did
	isolated   time.Time // when this relay was last paused for long, or pathless
	pathless   bool      // every route is cut off
	// trail is what its source is allowed. onAir is that of the last group's source, which keeps it until a planned move.
	trail, onAir trail
}

// noteTake comes before the candidates follow a new plan.
func (s *Splicer) noteTake(plan []route.Route) {
	k := &s.take
	if k.routed = len(plan) > 0 && plan[0].Taken != 0; !k.routed || plan[0].Taken == k.turn && plan[0].Source == k.source {
		return
	}
	first, displaces := plan[0], k.source != "" && k.source != plan[0].Source && !k.byOperator
	*k = take{source: first.Source, turn: first.Taken, routed: true, byOperator: first.ByOperator, onAir: k.onAir}
	// A source that lost its place for being blank has it back when it reconnects, only because it has yet to be judged again.
	connects := !slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.route.Source == first.Source && c.healthy() })
	if displaces && connects && !first.ByOperator && !s.channel.Bridge {
		k.tries = takeTries
	}
}

// reported returns the cause that operators are told. The line-up's preference is no take to them.
func (k *take) reported(cause string) string {
	if cause == causeTake && !k.byOperator {
		return causeFailback
	}
	return cause
}

// taken holds for the path that the source had as a standby too. That can supply a group before its best path has answered.
func (c *candidate) taken() bool {
	return c.splicer.take.routed && c.route.Source == c.splicer.take.source && c.Role != dating.Detour
}

// toTake returns the route to go on with from the next group, if the track is not on the taken source and can be.
func (s *Splicer) toTake(now time.Time) *candidate {
	c := s.takeable(now)
	if c == nil || s.offered(now, s.active, true) != nil || s.awaitsSiblings(now, c) { // the next group may be here already, as at a join
		return nil
	}
	s.take.tries++
	return c
}

// takeable returns the route by which the track could go to the taken source at once, or nil.
func (s *Splicer) takeable(now time.Time) *candidate {
	k := &s.take
	if s.active.route.Source == k.source {
		return nil
	}
	for _, c := range s.candidates {
		if !c.taken() || !c.healthy() || s.delay(now, c) > unknownSkew {
			continue
		}
		proved := now.Sub(latest(c.healthySince, c.lateAt)) >= takeProved
		if k.tries < takeTries && !k.obeyed || (k.tries < takeTries || proved) && s.rejoins(now, c) {
			return c
		}
	}
	return nil
}

// Sources that start together after an outage open a track within the allowed skew of each other, in any order. The taken one goes first.

// resumeOnTaken makes the taken source active, if viewers have nothing and it works.
func (s *Splicer) resumeOnTaken(now time.Time) {
	if c := s.candidates[0]; !s.active.taken() && c.insisted() && c.healthy() && s.opensBesideTaken(now, s.active) {
		s.promote(now, c, causeTake)
	}
}

// opensBesideTaken reports whether c is opening the track after an outage, and the taken source is too, or may be about to.
func (s *Splicer) opensBesideTaken(now time.Time, c *candidate) bool {
	if s.relinks(now, c) {
		return true
	}
	if !s.take.routed || s.flows(now) || c.taken() || c == s.output.from || !s.opens(c) {
		return false
	}
	taken, by := s.candidates[0], c.opened().Add(unknownSkew)
	if !taken.insisted() || !taken.Aligned() {
		return false
	}
	if !s.working(now, taken) {
		return !s.passed(now, by) // its ingress says that it is away until it has begun a group
	}
	return taken.opened().Before(by) && !taken.queues() && !s.passed(now, by.Add(s.edge.LikelyPeriod()+lateAllowance))
}

// relinks reports whether c is only the first to be back after this relay was paused or had no path at all. Its links come back one by one.
func (s *Splicer) relinks(now time.Time, c *candidate) bool {
	k := &s.take
	return k.byOperator && !k.since.IsZero() && c.route.Source != k.source && !s.passed(now, k.isolated.Add(relinksWithin))
}

// noteIsolation follows each look at the routes.
func (s *Splicer) noteIsolation(now time.Time) {
	k, p := &s.take, &s.pauses
	if p.length >= starvedFor {
		k.isolated = latest(k.isolated, p.latest)
	}
	pathless := !slices.ContainsFunc(s.candidates, func(c *candidate) bool { return !c.cutOff() })
	if pathless || k.pathless {
		k.isolated = now
	}
	k.pathless = pathless
}

// opens reports whether c's source has begun to send while viewers had nothing. A new track goes by its ingress's word.
func (s *Splicer) opens(c *candidate) bool {
	switch {
	case c.Clock == nil:
		return false
	case s.output.Started:
		return !c.opened().Before(s.output.At)
	}
	return c.Report.Opening || c.opened().After(c.Clock.Appeared) || c.Clock.Appeared.Sub(s.created) > answerWithin
}

// opened returns when c's source last began to send, on a new connection or after a stall. It needs a Clock.
func (c *candidate) opened() time.Time {
	if ahead := c.Hold.Since(c.Report.Head + 1); !c.healthy() && len(ahead) > 0 {
		return ahead[0].Grew // a backlog has outrun the reports
	}
	return latest(c.Clock.Appeared, c.healthySince)
}

// siblingHears reports whether c's source is sending another track of the channel to this relay's viewers, on time.
// A gap in this one is then in its feed, and is no failure of the source or the path.
func (s *Splicer) siblingHears(now time.Time, c *candidate) bool {
	return slices.ContainsFunc(s.channel.tracks, func(other *Splicer) bool {
		its := other.active
		return other != s && other.continuous() && its != nil && its.Source == c.Source && its.answered &&
			now.Sub(its.heard) < its.tolerated() && its.heard.Sub(other.reached(its)) < slipsAfter
	})
}

// rejoins reports whether the track can go back to the taken source, which has since finished a group on time. Reports don't show
// that a link has room again. Under manual failback a source that failed by itself is about to lose its place, and only its ingress knows.
func (s *Splicer) rejoins(now time.Time, c *candidate) bool {
	past := s.penalty(c)
	keepsPlace := !s.channel.Entry.Manual || c.route.KeepsPlace || s.take.byOperator && s.take.outage || s.siblingHears(now, c)
	return c.insisted() && keepsPlace && c.Planned() && past.queued != c.key() && c.DoneAt.After(past.at) && s.delay(now, c) <= c.allowing(lateAllowance)
}

// noteSupply comes with each delivery, before the position moves on.
func (s *Splicer) noteSupply(now time.Time, c *candidate) {
	k := &s.take
	k.onAir = c.allowedTrail()
	if k.byOperator && s.output.Started && now.Sub(s.output.At) > unavailableAfter {
		k.tries, k.obeyed, k.trail = 0, false, trail{} // both sources start afresh
	}
	if c.route.Source != k.source {
		k.since, k.outage = time.Time{}, k.outage || s.output.Started && !s.flows(now)
		return
	}
	k.obeyed, k.outage = k.obeyed || c.DoneAt.Sub(c.answeredAt) > gapAllowance, false
	if k.since = cmp.Or(k.since, now); now.Sub(k.since)+s.edge.Period >= takeProved-lateAllowance {
		k.tries = 0
	}
}

// headStart is how long a route that is asked to carry may be silent before that counts. A take asks for a group
// as soon as the other source has finished the last, which is before one that trails has begun it.
func (s *Splicer) headStart(c *candidate) time.Duration {
	if c != s.active || s.switchFrom == nil || !c.taken() && !c.cramped.tried {
		return 0
	}
	if !s.edge.Steady || !s.switchFrom.Report.Steady {
		return unknownSkew + c.indulgence() // how far it trails is not known yet
	}
	if later := c.Clock.BeginsAfter(s.switchFrom.Clock); later > 0 {
		return later + firstTransit
	}
	// Without timestamps, only the ends of their groups show it.
	byEnds := c.DoneAt.Add(s.edge.Span(c.Done, s.switchFrom.Done)).Sub(s.switchFrom.DoneAt)
	return min(max(s.edge.Trails(c.Feed)+c.uplinkDelay(), byEnds)+firstTransit, unknownSkew+c.indulgence())
}
