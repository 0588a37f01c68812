package splice

import (
	"slices"
	"time"
)

// A link that both routes cross may have room for either, and not for both. No trial can then pass.

// crampedTrials is how many trials must fall behind before the track moves without one.
const crampedTrials = 2

// cramped counts the trials in a row in which a route's frames waited at such a link, though its source was even.
type cramped struct {
	trials int
	latest time.Time // when the last of those began
	tried  bool      // it has had its move without one
}

// noteCramped looks at the route that is on trial.
func (s *Splicer) noteCramped(c *candidate) {
	f, k := &s.failback, &c.cramped
	switch {
	case s.active == nil:
	case !c.Live() || c.jerky() || c.queues() && !c.queuesWith(s.active):
		k.trials = 0
	case c == f.successor && !k.latest.Equal(f.since) && s.lacksRoom(c):
		k.trials, k.latest = k.trials+1, f.since
	case c == s.active && c.heard.Sub(k.latest) > recentChange:
		*k = cramped{}
	}
}

// lacksRoom reports whether the frames of a route on trial are falling behind, at a link that the active route may be filling.
func (s *Splicer) lacksRoom(c *candidate) bool {
	if c.queues() {
		return c.queuesWith(s.active)
	}
	// Word of its backlog may be waiting there too.
	return c.meets(s.active) && c.heard.Sub(s.reachedIn(c, c.Hold.Copy(s.failback.awaited))) > slipsAfter
}

// withoutTrial returns the route to go on with, if it would be on trial but for that. A link of its own may be narrower still, so it gets one chance.
func (s *Splicer) withoutTrial(now time.Time) *candidate {
	a := s.active
	i := slices.IndexFunc(s.candidates, func(c *candidate) bool {
		return c.cramped.trials >= crampedTrials && !c.cramped.tried && c.Source != a.Source && c == s.preferred(now)
	})
	if i < 0 || s.failback.successor != nil || a.queues() || !s.mayStartTrial(now, s.candidates[i]) {
		return nil
	}
	c := s.candidates[i]
	c.cramped = cramped{latest: now, tried: true}
	return c
}
