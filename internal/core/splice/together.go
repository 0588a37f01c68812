package splice

import (
	"slices"
	"time"
)

// A channel's tracks reach a boundary moments apart, and each decides for itself. Without
// a look at the others, viewers could have one source's picture with another's sound.

// awaitsSiblings reports whether a planned move to c's source is put off, because another track can't make it at this boundary.
// That is never so at two boundaries in a row.
func (s *Splicer) awaitsSiblings(now time.Time, c *candidate) bool {
	f, o := &s.failback, &s.output
	if f.putOff == o.Last.Seq || !slices.ContainsFunc(s.channel.tracks, func(other *Splicer) bool {
		return other != s && other.headsFor(now, c) && other.edge.Period == s.edge.Period && (other.output.Next >= o.Next || !other.passedTrial(now) && other.takeable(now) == nil)
	}) {
		return false
	}
	f.putOff = o.Next
	return true
}

// headsFor reports whether the track plays from another source than that of a sibling's route, and is about to move to it.
func (s *Splicer) headsFor(now time.Time, to *candidate) bool {
	return s.continuous() && s.flows(now) && s.active != nil && s.active.Source != to.Source && slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		return c.Source == to.Source && (c == s.failback.successor || c.taken() && c.Live())
	})
}
