package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/route"
)

const (
	causeTake = "take"
	// takeTries is how often the track goes to it at once, if it supplies nothing.
	takeTries = 2
)

// take is the source that routing ranks first whatever it costs. The track goes to it at the next
// boundary, with no hold and no trial. If it then fails here, it comes back as any source does, but see rejoins.
type take struct {
	source     string
	turn       uint64 // see route.Route.Taken
	routed     bool   // it is in force, and the source is in the plan
	byOperator bool
	tries      int
	obeyed     bool // it has supplied a group, and not only from a cache
	// trail is what its source is allowed. onAir is that of the last group's source, which keeps it until a planned move.
	trail, onAir trail
}

func (k *take) note(plan []route.Route) {
	if k.routed = len(plan) > 0 && plan[0].Taken != 0; k.routed && (plan[0].Taken != k.turn || plan[0].Source != k.source) {
		*k = take{source: plan[0].Source, turn: plan[0].Taken, routed: true, byOperator: plan[0].ByOperator, onAir: k.onAir}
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

// toTake returns the route to go on with from the next group, if the track has yet to obey a take and can.
func (s *Splicer) toTake(now time.Time) *candidate {
	k := &s.take
	if !k.routed || s.active.route.Source == k.source {
		return nil
	}
	if s.offered(now, s.active, true) != nil {
		return nil // the next group is here already, as at a join
	}
	for _, c := range s.candidates {
		if k.obeyed && s.rejoins(now, c) {
			return c
		}
		if !k.obeyed && k.tries < takeTries && c.taken() && c.healthy() && s.delay(now, c) <= unknownSkew {
			k.tries++
			return c
		}
	}
	return nil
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

// rejoins reports whether a track that had a gap at the taken source can go back to it, where its siblings have stayed.
// After a second gap it waits out its hold.
func (s *Splicer) rejoins(now time.Time, c *candidate) bool {
	past := s.failback.failures[c.key()]
	return c.insisted() && c.role == planned && past.count == 1 && !past.queued && c.healthy() && c.DoneAt.After(past.at) &&
		s.delay(now, c) <= lateAllowance && s.siblingHears(now, c)
}

// noteSupply follows each delivery.
func (s *Splicer) noteSupply(c *candidate) {
	k := &s.take
	k.onAir = c.allowedTrail()
	k.obeyed = k.obeyed || c.route.Source == k.source && c.DoneAt.Sub(c.answeredAt) > gapAllowance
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
	// Without timestamps, only the ends of their groups show it.
	byEnds := c.DoneAt.Add(s.edge.Span(c.Done, s.switchFrom.Done)).Sub(s.switchFrom.DoneAt)
	return min(max(s.edge.Trails(c.Feed)+c.uplinkDelay(), byEnds)+firstTransit, unknownSkew+c.indulgence())
}
