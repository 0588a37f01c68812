package splice

import "time"

// A source that trails another by more than the allowed skew is normally left. One that an operator has taken is
// allowed to trail as far as it did when the track came to it. If it falls further behind, it fails over like any other.

// takenSkew bounds that, with the source's path. Takes are refused well short of it.
const takenSkew = 1450 * time.Millisecond

// trail is how late one source may be.
type trail struct {
	source  string
	excess  time.Duration // beyond the allowed skew
	transit time.Duration // from a group's end until it is here
	known   bool          // the transit has been measured
}

// ends is how long after its two latest groups ended a route has said so.
type ends struct {
	seen         bool
	last, before time.Duration
}

func (e *ends) note(late time.Duration) {
	if e.before = e.last; !e.seen {
		e.before = late
	}
	e.seen, e.last = true, late
}

// insisted reports whether c's source ranks first until an operator decides otherwise.
func (c *candidate) insisted() bool {
	s := c.splicer
	return s.take.routed && c.route.Source == s.take.source && (s.take.byOperator || s.channel.Entry.Manual && !s.channel.Preview)
}

func (c *candidate) allowedTrail() trail {
	switch k := &c.splicer.take; {
	case c.insisted():
		return k.trail
	case k.onAir.source == c.route.Source:
		return k.onAir
	}
	return trail{}
}

// indulgence is what is added to each limit on c's skew.
func (c *candidate) indulgence() time.Duration { return c.allowedTrail().excess }

// uplinkDelay is the part of c's allowed transit that no path explains.
func (c *candidate) uplinkDelay() time.Duration {
	return max(min(c.allowedTrail().transit, c.transit)-firstTransit, 0)
}

// allowTrail makes the lateness of a source that has just been taken usual at once. That is otherwise learnt
// over many groups, and it would lose each. It goes by the quickest path, since the rest is not the source's doing.
func (s *Splicer) allowTrail() {
	k := &s.take
	if !k.routed {
		return
	}
	if !k.trail.known {
		k.trail = trail{}
		for _, c := range s.candidates {
			own := trail{source: k.source, transit: min(c.ends.last, c.ends.before), known: c.ends.seen && s.edge.Steady}
			behind := s.edge.Trails(c.Feed) + own.transit
			if own.excess = max(behind+firstTransit-unknownSkew, 0); c.insisted() && c.Live() && behind <= takenSkew && (!k.trail.known || own.known && own.transit < k.trail.transit) {
				k.trail = own
			}
		}
	}
	for _, c := range s.candidates {
		if more := min(k.trail.transit-c.transit, c.lateBy); c.insisted() && k.trail.transit > firstTransit && more > 0 {
			c.transit, c.lateBy = c.transit+more, c.lateBy-more
		}
	}
}

// learnsTrail reports whether the active route is late only by what a new track can't yet know of a taken source.
func (s *Splicer) learnsTrail(now time.Time, cause string, earliest time.Time) bool {
	c := s.active
	if s.output.Started && s.nearlyStale(now, earliest) || !s.fresh(now.Add(sendMargin), earliest) {
		return false
	}
	return (!s.take.trail.known || !s.output.Started) && !s.take.obeyed && transient(cause) && now.Sub(c.heard) < c.tolerated()+shortGrace &&
		now.Sub(latest(s.output.At, s.created)) < s.edge.Period+playersWait+c.indulgence()
}

// sharesDelay reports whether the active source is insisted on, and may be only a moment behind a rival that
// has just got over a delay of its own. A stall of a feed that they share would else go to whichever came first.
func (s *Splicer) sharesDelay(now time.Time, rival *candidate, since time.Time) bool {
	return s.active.insisted() && s.delay(now, rival) > lateAllowance && !s.passed(now, since.Add(shortGrace))
}
