package splice

import (
	"cmp"
	"slices"
	"time"
)

// A source that trails another can work, and yet be of no use to the viewers with the shortest budget.

// viewerMargin is what a viewer's subscription needs of a group's budget, on a short line.
const viewerMargin = 80 * time.Millisecond

// leastBudget returns the shortest among the viewers.
func (s *Splicer) leastBudget() time.Duration { return cmp.Or(s.least, s.budget) }

// timeLeft returns what is usually left of the shortest budget when c has brought a group.
func (s *Splicer) timeLeft(c *candidate) time.Duration {
	return s.leastBudget() - viewerMargin - s.edge.Trails(c.Feed) - s.edge.Cover - s.edge.Period - c.transit
}

// tooLate reports whether c's groups miss the shortest budget, or come within some time of that, only because its source trails.
func (s *Splicer) tooLate(c *candidate, within time.Duration) bool {
	trails, left := s.edge.Trails(c.Feed), s.timeLeft(c)
	return trails > lagStep && left < within && left+trails > 0
}

// relieves reports whether c would serve viewers who get nothing from the active route. They can't wait for it to prove itself.
func (s *Splicer) relieves(c *candidate) bool {
	a := s.active
	return s.output.Started && c.role == planned && c.Source != a.Source && c.healthy() && c.Report.Steady &&
		s.tooLate(a, 0) && s.timeLeft(c) > 0 && s.edge.Trails(a.Feed)-s.edge.Trails(c.Feed) > lagStep
}

// relief returns the best route that does, or nil.
func (s *Splicer) relief() *candidate {
	if i := slices.IndexFunc(s.candidates, s.relieves); i >= 0 {
		return s.candidates[i]
	}
	return nil
}
