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
	return s.output.Started && !a.taken() && c.Planned() && c.Source != a.Source && c.healthy() && c.Report.Steady &&
		s.tooLate(a, -a.guessedTransit()) && s.timeLeft(c) > 0 && s.edge.Trails(a.Feed)-s.edge.Trails(c.Feed) > lagStep
}

// guessedTransit returns c's while that has yet to be measured. Only what is known is reason to cut a group.
func (c *candidate) guessedTransit() time.Duration {
	if c.ends.seen {
		return 0
	}
	return c.transit
}

// relief returns the best route that does, or nil.
func (s *Splicer) relief() *candidate {
	if i := slices.IndexFunc(s.candidates, s.relieves); i >= 0 {
		return s.candidates[i]
	}
	return nil
}

// Viewers with a short budget among longer ones can't have that relief, which cuts the open group and skips the hold.
// For them the track moves only as a failback does, at a group's end, and stays until they have long gone.

// tightFor is how long that is.
const tightFor = 10 * time.Minute

// tight is the shortest budget that a viewer has lately had, of those that the earliest source can meet.
type tight struct {
	asked  []time.Duration // see contract.ShortBudgets
	budget time.Duration
	seen   time.Time
}

// SetShortBudgets is contract.ShortBudgets'.
func (s *Splicer) SetShortBudgets(budgets []time.Duration) { s.tight.asked = budgets }

// noteTight brings that up to date, after a delivery.
func (s *Splicer) noteTight(now time.Time) {
	t, needs := &s.tight, viewerMargin+s.edge.Cover+s.edge.Period+s.active.transit
	if now.Sub(t.seen) > tightFor {
		t.budget = 0
	}
	if i := slices.IndexFunc(t.asked, func(b time.Duration) bool { return b > needs }); i >= 0 && (t.budget == 0 || t.asked[i] <= t.budget) {
		t.budget, t.seen = t.asked[i], now
	}
}

// tightLeft is timeLeft for that budget.
func (s *Splicer) tightLeft(c *candidate) time.Duration {
	return s.timeLeft(c) - s.leastBudget() + s.tight.budget
}

// meetsTight returns the best route to a source that is earlier than c's and meets that budget, if c misses it. A route that is not active needs a margin.
func (s *Splicer) meetsTight(c *candidate) *candidate {
	if s.tight.budget == 0 || c.taken() || s.tightLeft(c) >= 2*lagStep || c == s.active && s.tightLeft(c) >= 0 {
		return nil
	}
	for _, other := range s.candidates {
		if other.Planned() && other.healthy() && other.Report.Steady && !other.route.Draining && s.tightLeft(other) > 0 &&
			s.edge.Trails(c.Feed)-s.edge.Trails(other.Feed) > lagStep {
			return other
		}
	}
	return nil
}

// haven returns the route to go on with at once for such viewers, or nil. One that has failed more than once waits out its hold and its trial.
func (s *Splicer) haven(now time.Time) *candidate {
	s.noteTight(now)
	c := s.meetsTight(s.active)
	if c == nil || !s.tight.seen.Equal(now) || !c.Finished(s.output.Last.Seq) || s.delay(now, c) > lateAllowance || s.active.queuesWith(c) {
		return nil
	}
	if s.penalty(c).left(now) > leastPenalty {
		return nil
	}
	return c
}
