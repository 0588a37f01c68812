package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
)

// sourceFinished returns when a source finished the next group, if any route has brought word of that.
func (s *Splicer) sourceFinished(source dating.SourceID) (at time.Time, finished bool) {
	for _, c := range s.candidates {
		if c.Source != source || !s.output.Started || !c.Aligned() || !c.Finished(s.output.Next) || s.mayLack(c) {
			continue
		}
		if its := s.finishedAt(c, s.output.Next); !finished || its.Before(at) {
			at, finished = its, true
		}
	}
	return at, finished
}

// mayLack reports whether c's source seems to have gone past the next group without finishing it.
// The start of a long group is reported only if the end of the last was not.
func (s *Splicer) mayLack(c *candidate) bool {
	next := s.output.Next
	g := c.Hold.Copy(next)
	return s.output.Started && s.edge.Period >= longGroup && !c.Report.Whole && s.edge.Stride.Follows(next, c.Report.Head) && (g == nil || g.Dead)
}

// othersAreReady reports whether viewers would wait for c's group while another standby has it, or a joiner while one has any.
func (s *Splicer) othersAreReady(now time.Time, c *candidate) bool {
	if next := s.output.Next; s.output.Started {
		return !c.Finished(next) && !s.keepsSchedule(now, c) && slices.ContainsFunc(s.candidates, func(other *candidate) bool {
			return other.Source != s.active.Source && other.Source != c.Source && other.healthy() && other.Finished(next) && !s.mayLack(other)
		})
	}
	return !c.Report.Whole && slices.ContainsFunc(s.candidates, func(other *candidate) bool {
		return other != s.active && other.healthy() && other.Report.Whole
	})
}

// keepsSchedule reports whether c will finish the next group no later than the active source would have. Viewers then
// lose nothing by waiting for it, and a source that ranks lower would only have to hand them on.
func (s *Splicer) keepsSchedule(now time.Time, c *candidate) bool {
	ends := s.lastFrame(c)
	return s.edge.Steady && c.healthy() && s.edge.Trails(c.Feed) <= inStep && now.Before(ends) && ends.Before(s.lastFrame(s.active).Add(lagStep))
}
