package splice

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// A source that runs slow loses its group when the long grace is over. By then a busy relay has
// too little time left for second copies, so it is given up as soon as its pace shows that.

// sinkingSpan is the least time over which that pace is measured. Once the group is overdue, the second copies can spare only overdueSpan.
const sinkingSpan, overdueSpan = 250 * time.Millisecond, 90 * time.Millisecond

// sinking is the frame at which the active route was least behind, since it fell behind.
type sinking struct {
	route *candidate
	at    time.Time
	by    time.Duration
}

// sinks reports whether the active route is not catching up, and at its present pace will miss the long grace.
func (s *Splicer) sinks(now time.Time) bool {
	c, least := s.active, &s.failover.sinking
	g := c.Hold.Copy(s.output.Next)
	if g == nil || len(g.Frames) == 0 {
		return false
	}
	by := g.Grew.Sub(s.reached(c))
	if by <= slowAllowance/2 || !s.edge.Steady { // so that the pace is known by the time that it is late
		*least = sinking{}
		return false
	}
	if least.route != c || by < least.by {
		*least = sinking{c, g.Grew, by}
	}
	span, lost := g.Grew.Sub(least.at), by-least.by
	telling := sinkingSpan
	if now.After(s.lastFrame(c)) {
		telling = overdueSpan
	}
	if span < telling || lost >= span || s.wary(now) || c.queues() || c.insisted() || c.indulgence() > 0 {
		return false
	}
	return by.Seconds()+s.lacks(c, g).Seconds()*lost.Seconds()/(span-lost).Seconds() > longGrace.Seconds()
}

// hasOvertaken reports whether a standby of another source is on time, and has brought more of the group than the active route, but for its usual lag.
func (s *Splicer) hasOvertaken(now time.Time, standby *candidate) bool {
	if g := standby.Hold.Copy(s.output.Next); g != nil && s.edge.Repeats(standby.Feed, g) {
		return false // so a late group is better than none
	}
	lacks := func(c *candidate) time.Duration { return s.lacks(c, c.Hold.Copy(s.output.Next)) }
	lag := min(max(s.edge.Trails(standby.Feed)-s.edge.Trails(s.active.Feed), 0), media.MaxSkew)
	return standby.Source != s.active.Source && lacks(standby)-lag < lacks(s.active) && !s.late(now, standby) && !s.isNoWider(now, standby)
}
