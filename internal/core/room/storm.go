package room

import (
	"time"

	"github.com/hitless/hitless/internal/core/egress"
)

// A storm of errands loses packets, takes the cores and makes sends late, all of which look like a full relay. One that
// took them for that would slow its viewers or turn them out, and they would add to the storm. So what it measures
// during one can show that it has no room for more, but not that it has less than it had before.

const (
	// A storm is errands that take over stormShare of the port or the cores, by stormOnset in all.
	stormShare, stormOnset = 0.2, 100 * time.Millisecond
	// afterStorm is how long its losses and backlogs last.
	afterStorm = 2 * time.Second
	// longestStorm is how long one is an excuse. A port that has really shrunk keeps its viewers asking for ever.
	longestStorm = time.Minute
)

// storm is a token bucket for all errands.
type storm struct {
	empty       time.Time // until when
	began, last time.Time
}

// calm is what the relay carried at its last reading outside a storm.
type calm struct {
	bits      float64 // a second
	port      float64 // the rate that newcomers would need for that, or the known one if it is lower
	forwarded float64
}

// note counts an errand towards a storm.
func (r *Room) note(e errand, now time.Time) {
	r.packets.ofErrands += 2 * e.packets
	s, depth := &r.storm, over(stormOnset, stormShare)
	if s.empty = now.Add(max(s.empty.Sub(now), 0) + over(r.timeFor(e), stormShare)); s.empty.Sub(now) <= depth {
		return
	}
	if now.Sub(s.last) > egress.ProbeLife {
		s.began = now
	}
	s.empty, s.last = now.Add(depth), now
}

// Stormed reports whether there has been a storm since some time.
func (r *Room) Stormed(since time.Time) bool {
	return r.storm.last.Add(afterStorm).After(since) && r.storm.last.Sub(r.storm.began) < longestStorm
}

// readCalm follows a reading that began at since.
func (r *Room) readCalm(since time.Time) {
	c := &r.cores
	if !r.Stormed(since) {
		r.calm = calm{r.mean.bits, min(r.needs(neighbourDies).bits, r.port().Rate()), c.forwarded}
	} else if r.calm.bits > 0 {
		// Links catch up in bursts then. A gateway keeps room for its sibling's feeds, and for no more.
		c.forwarded = min(c.forwarded, 2*r.calm.forwarded)
	}
}
