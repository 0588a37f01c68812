package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
)

// Tracks choose their sources one by one, and their timestamps keep them in step. They don't if the sources' shifts
// differ, so sound then comes from the source of the picture. See journal/two-encoders.md.

// outOfStep reports whether c's sound does not go with the picture that plays, while that picture's own is to be had.
// A source to which the picture is about to move is not. A picture is if its sound has had to leave it.
func (s *Splicer) outOfStep(now time.Time, c *candidate) bool {
	if s.edge.Kind() != dating.Sound || c.taken() {
		return s.edge.Kind() == dating.Video && !c.taken() && s.leftBySound(now, c)
	}
	return slices.ContainsFunc(s.candidates, func(own *candidate) bool {
		if own.Source == c.Source || !own.healthy() || !own.Clock.OtherShift(c.Clock) {
			return false
		}
		lead := s.channel.leadTrack(now)
		return lead != nil && lead.edge.Kind() == dating.Video && lead.flows(now) && lead.switchFrom == nil &&
			lead.active.Source == own.Source && lead.failover.since.IsZero() && (lead.failback.successor == nil || lead.failback.successor.Source != c.Source)
	})
}

// leftBySound reports whether c's source has lost a sound that now plays from an encoder with another clock, which has all the rest too.
func (s *Splicer) leftBySound(now time.Time, c *candidate) bool {
	return slices.ContainsFunc(s.candidates, func(other *candidate) bool {
		if !other.healthy() || !c.Clock.OwnClock(other.Clock) {
			return false
		}
		left := false
		for _, sound := range s.channel.tracks {
			if sound.edge.Kind() != dating.Sound || !sound.flows(now) || sound.active == nil {
				continue
			}
			if !sound.hasWorkedAt(other.Source, now) {
				return false
			}
			// The picture may have given up a group by the time that the sound is back.
			lost := !sound.hasWorkedAt(c.Source, s.output.At)
			left = left || lost && sound.active.Source == other.Source && sound.switchFrom == nil
		}
		return left
	})
}

func (s *Splicer) hasWorkedAt(source dating.SourceID, since time.Time) bool {
	return slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.Source == source && c.healthy() && !c.healthySince.After(since) })
}
