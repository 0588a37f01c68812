package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
)

// tardy reports whether a route's reports or frames are so late that another would be quicker.
func (s *Splicer) tardy(now time.Time, c *candidate) bool {
	return s.delay(now, c) > slowAllowance || s.hedgeOverdue(now, c) || s.reportsLast(now, c)
}

// reportsLast reports whether another path brought word of the next group's end well before c did. That
// tells more of a new route than its own delay, since what is usual for it is not yet known.
func (s *Splicer) reportsLast(now time.Time, c *candidate) bool {
	first, finished := s.sourceFinished(c.Source)
	if c.Finished(s.output.Next) {
		now = s.finishedAt(c, s.output.Next)
	}
	return finished && now.Sub(first) > lateAllowance && now.Sub(c.created) > lateAllowance
}

// hedgeOverdue reports whether a hedge has had time to bring a group that its source has finished, and that
// viewers are waiting for. It has only to send what is there, so its path is slow.
func (s *Splicer) hedgeOverdue(now time.Time, c *candidate) bool {
	if !c.hedged() {
		return false
	}
	at, finished := s.sourceFinished(c.Source)
	if !finished || s.offered(now, c, true) != nil {
		return false
	}
	from := slices.MaxFunc([]time.Time{at, c.askedAt, s.lastFrame(s.active)}, time.Time.Compare)
	return s.passed(s.readUntil(now, c), from.Add(slowAllowance))
}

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
