package splice

import (
	"time"

	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	causeTake = "take"

	// takenSkew is how far a source that an operator has taken may be behind the earliest, with its path. Takes are refused well short of it.
	takenSkew = 1450 * time.Millisecond
	// takeTries is how often the track goes to it at once, if it supplies nothing.
	takeTries = 2
)

// take is the source that routing ranks first whatever it costs. The track goes to it at the next
// boundary, with no hold and no trial. If it then fails here, it comes back as any source does.
type take struct {
	source     string
	turn       uint64 // see route.Route.Taken
	routed     bool   // it is in force, and the source is in the plan
	byOperator bool
	tries      int
	obeyed     bool // it has supplied a group, and not only from a cache
	// trailing is the source of the last group, if that was insisted on and trails. It keeps its indulgence until a planned move.
	trailing string
}

func (k *take) note(plan []route.Route) {
	if k.routed = len(plan) > 0 && plan[0].Taken != 0; k.routed && (plan[0].Taken != k.turn || plan[0].Source != k.source) {
		*k = take{source: plan[0].Source, turn: plan[0].Taken, routed: true, byOperator: plan[0].ByOperator, trailing: k.trailing}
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
	return c.splicer.take.routed && c.route.Source == c.splicer.take.source && c.role != detour
}

// insisted reports whether c's source is to be used even if it trails another, since only an operator may decide against it.
func (c *candidate) insisted() bool {
	s := c.splicer
	return s.take.trailing != "" && c.route.Source == s.take.trailing ||
		s.take.routed && c.route.Source == s.take.source && (s.take.byOperator || s.channel.Entry.Manual && !s.channel.Preview)
}

// indulgence is what is added to each limit on skew for c: how far beyond the allowed skew it usually is, if it is insisted on.
func (s *Splicer) indulgence(c *candidate) time.Duration {
	if !c.insisted() {
		return 0
	}
	return max(min(s.edge.Trails(c.Feed)+c.transit+firstTransit, takenSkew)-unknownSkew, 0)
}

// acceptedTransit is c's transit if it is insisted on, and else 0.
func (c *candidate) acceptedTransit() time.Duration {
	if !c.insisted() {
		return 0
	}
	return c.transit
}

// uplinkDelay is the part of that which no path explains.
func (c *candidate) uplinkDelay() time.Duration { return max(c.acceptedTransit()-firstTransit, 0) }

// mostTransit bounds what may count as usual for c.
func (c *candidate) mostTransit() time.Duration {
	if !c.insisted() {
		return unknownSkew
	}
	return max(takenSkew-c.splicer.edge.Trails(c.Feed), unknownSkew)
}

// acceptDelay makes the lateness of a source that has just been taken usual at once. That is otherwise learnt over many groups, and it would lose each.
func (c *candidate) acceptDelay() {
	if c.lateBy > gapAllowance && !c.splicer.take.obeyed && c.insisted() && c.transit+c.lateBy <= c.mostTransit() {
		c.transit, c.lateBy = c.transit+c.lateBy, 0
	}
}

// toTake returns the route to go on with from the next group, if the track has yet to obey a take and can.
func (s *Splicer) toTake(now time.Time) *candidate {
	k := &s.take
	if !k.routed || k.obeyed || k.tries == takeTries || s.active.route.Source == k.source {
		return nil
	}
	if s.offered(now, s.active, true) != nil {
		return nil // the next group is here already, as at a join
	}
	for _, c := range s.candidates {
		if c.taken() && c.healthy() && s.delay(now, c) <= unknownSkew {
			k.tries++
			return c
		}
	}
	return nil
}

// noteSupply follows each delivery.
func (s *Splicer) noteSupply(c *candidate) {
	k, trails := &s.take, s.indulgence(c)+c.uplinkDelay() > 0
	if k.trailing = ""; trails {
		k.trailing = c.route.Source
	}
	k.obeyed = k.obeyed || c.route.Source == k.source && c.DoneAt.Sub(c.answeredAt) > gapAllowance
}

// learnsDelay reports whether the active route is late only by what a track that has just come to a taken source may not know of it.
func (s *Splicer) learnsDelay(now time.Time, cause string) bool {
	c := s.active
	return c.insisted() && !s.take.obeyed && transient(cause) && now.Sub(c.heard) < c.tolerated()+shortGrace &&
		now.Sub(latest(s.output.At, s.created)) < s.edge.Period+playersWait+s.indulgence(c)
}

// headStart is how long a route that is asked to carry may be silent before that counts. A take asks for a group
// as soon as the other source has finished the last, which is before one that trails has begun it.
func (s *Splicer) headStart(c *candidate) time.Duration {
	if c != s.active || s.switchFrom == nil || !c.taken() {
		return 0
	}
	if !s.edge.Steady || !s.switchFrom.Report.Steady {
		return unknownSkew + s.indulgence(c) // how far it trails is not known yet
	}
	// Without timestamps, only the ends of their groups show it.
	byEnds := c.DoneAt.Add(s.edge.Span(c.Done, s.switchFrom.Done)).Sub(s.switchFrom.DoneAt)
	return min(max(s.edge.Trails(c.Feed)+c.uplinkDelay(), byEnds)+firstTransit, unknownSkew+s.indulgence(c))
}

// toTakeAtRest is toTake between two events, of which the next may be hours away.
func (s *Splicer) toTakeAtRest(now time.Time) *candidate {
	if s.active.Report.Basis != media.Events || s.output.open != nil {
		return nil
	}
	return s.toTake(now)
}
