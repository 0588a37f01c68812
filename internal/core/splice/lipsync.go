package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
)

// Tracks choose their sources one by one, and their timestamps keep them in step. They don't if the sources' shifts
// differ, so sound then comes from the source of the picture. See journal/two-encoders.md.

// outOfStep reports whether c's sound does not go with the picture that plays, while that picture's own is to be had.
// A source to which the picture is about to move is not.
func (s *Splicer) outOfStep(now time.Time, c *candidate) bool {
	if s.edge.Kind() != dating.Sound || c.taken() {
		return false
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
