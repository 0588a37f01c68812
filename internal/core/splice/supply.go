package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
)

// Hears reports whether a route that keeps up with the live edge is bringing frames.
func (s *Splicer) Hears(now time.Time) bool {
	return slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		return c.healthy() && c.Want.Carry && c.answered && !c.longSilent(now)
	})
}

// HasEvents reports whether the track is one of events.
func (s *Splicer) HasEvents() bool { return s.edge.Events() }

// HasPictures reports whether the track is video.
func (s *Splicer) HasPictures() bool { return s.edge.Kind() == dating.Video }
