package splice

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
)

// A track that has yet to deliver a group chooses whose numbers to go by, and which route to start on.

// strayLimit bounds the wait for the channel's own count, while only a stray one is known.
const strayLimit = 1500 * time.Millisecond

// awaitsOwnCount reports whether a stray count is still to be passed over. A viewer who comes from another relay with other
// numbers would lose its place on it. So while a source may yet have those, it waits nearly as long as it would have there.
func (s *Splicer) awaitsOwnCount(now time.Time) bool {
	const moverLimit = unavailableAfter - workingSlack
	if !s.passed(now, s.created.Add(strayLimit)) {
		return true
	}
	if s.resumesAt == nil || s.passed(now, s.created.Add(moverLimit)) {
		return false
	}
	mayReturn, near := len(s.channel.Absent(now.Add(-moverLimit))) > 0, dating.NearGroups*s.edge.Stride.Step()
	for _, c := range s.candidates {
		if c.Stray() && c.Report.Head+near > *s.resumesAt && *s.resumesAt+near > c.Report.Head {
			return false // that is the viewer's
		}
		mayReturn = mayReturn || !c.Report.Stray && c.Role != dating.Retired
	}
	return mayReturn
}

// firstCount returns the route whose numbers a track goes by until it has delivered a group.
func (s *Splicer) firstCount(now time.Time) *candidate {
	trusted := s.leastAstray(now)
	best := s.bestProgressing(now, trusted)
	if best != nil && best.Stray() && s.awaitsOwnCount(now) {
		// The channel's own count may only be stuck behind a link, and there is time to look for another path.
		for _, c := range s.candidates {
			if c.Live() && !c.Stray() && c.Clock != nil {
				return c
			}
		}
	}
	if best == nil || best.Report.Whole && (s.fresh(now, best.Report.Born) || s.nextIsNear(now, best)) {
		return best
	}
	// It has no group to give. Another source's is taken if it is here, or if this one has already left one unfinished.
	for _, c := range trusted {
		if c != best && c.Report.Whole && c.Progressing(now) && (best.Report.Whole || best.Report.Head > best.Clock.First.Seq || s.offered(now, c, true) != nil) {
			return c
		}
	}
	return best
}

// nextIsNear reports whether c is about to finish the group after its latest, in time for a joiner. Another count's would take as long to fetch.
func (s *Splicer) nextIsNear(now time.Time, c *candidate) bool {
	due := c.Report.Born.Add(2 * c.Report.Period)
	return c.Want.Carry && c.Report.Steady && !s.failsJoiner(now, c) && now.After(due.Add(-unknownSkew)) && now.Before(due.Add(answerWithin)) &&
		due.Sub(c.CouldSend) < guessedPeriod+lateAllowance
}

// leastAstray returns the routes that a track with no history may take its count from. It passes
// over a source that an edge has seen to leave the channel's count, and then one that has only
// just started again from nothing, as long as some other keeps up. Then it passes over those that don't.
func (s *Splicer) leastAstray(now time.Time) []*candidate {
	restarted := func(c *candidate) bool {
		return c.Report.Leeway > 0 && s.edge.Stride.Span(0, c.Report.Head, c.Report.Period) < countLasts
	}
	keepsUp := func(c *candidate) bool {
		return (c.Report.Whole || s.endsInTime(now, c)) && c.Progressing(now) && c.ownDelay(now)+c.Report.Lag < workingSlack && !s.failsJoiner(now, c)
	}
	trusted := s.candidates
	for _, astray := range []func(*candidate) bool{(*candidate).Stray, restarted, func(c *candidate) bool { return !keepsUp(c) }} {
		if rest := slices.DeleteFunc(slices.Clone(trusted), astray); slices.ContainsFunc(rest, keepsUp) {
			trusted = rest
		}
	}
	return trusted
}

// endsInTime reports whether c's open group can still be whole within a period, and the sources' skew, of when viewers began to wait.
func (s *Splicer) endsInTime(now time.Time, c *candidate) bool {
	period := cmp.Or(c.Report.Period, guessedPeriod)
	limit := s.condition.since.Add(max(period, guessedPeriod) + unknownSkew)
	return c.Report.Born.Add(period).Before(limit) && !s.passed(now, limit)
}

// noteTooOld finds the routes whose latest group was too old for a joiner's budget as soon as it was finished.
// Only the chosen count's groups can be dated, so the answer is kept for after that has changed.
func (s *Splicer) noteTooOld(now time.Time) {
	for _, c := range s.candidates {
		// A first report doesn't say when its group was finished.
		seen := c.Live() && c.Clock != nil && c.DoneAt.After(c.Clock.Appeared)
		if r := &c.Report; seen && c.Aligned() && r.Whole && c.tooOldAt.Before(c.DoneAt) && !s.fresh(c.DoneAt, s.reportedBirth(c, r.Head)) {
			c.tooOldAt = c.DoneAt
			s.lookAgain(now) // another count may have a group that is still fresh
		}
		if c.Live() && c.Want.Carry && c.answered && c.paced() && s.passed(s.readUntil(now, c), c.heard.Add(c.Report.Gap+hopelessAfter)) {
			c.tooOldAt = now // it has stalled for so long that its group will be
		}
		if c.Live() && c.Want.Carry && !c.answered && c.Report.Steady && s.passed(s.readUntil(now, c), c.CouldSend.Add(max(c.Report.Period, guessedPeriod)+lateAllowance)) {
			c.tooOldAt = now // not one frame has come in a group's time
		}
	}
}

// failsJoiner reports whether c has shown that viewers would wait too long for a first group, however punctual its reports are.
// Either its latest group was too old for their budget as soon as it was whole, or they have waited for a group behind a full link.
func (s *Splicer) failsJoiner(now time.Time, c *candidate) bool {
	if now.Sub(c.tooOldAt) < c.Report.Period+workingSlack {
		return true
	}
	b := &s.failover.bottleneck
	return now.Sub(b.queuedAt) < narrowFor && c.crosses(b.link) && s.passed(now, s.condition.since.Add(max(c.Report.Period, guessedPeriod)+lateAllowance))
}

// ownDelay is Splicer.delay by the source's own period. The track's depends on the count that is chosen, so that choice can't go by it.
func (c *candidate) ownDelay(now time.Time) time.Duration {
	r := &c.Report
	if !r.Steady {
		return 0
	}
	return max(c.lateBy, now.Sub(r.Born.Add(r.Stride.Span(r.Head, c.InProgress(), r.Period)+r.Period+c.transit)))
}

// awaitsCount reports whether every source that has answered is known to be astray. A relay
// that has just started may not have the route to another yet.
func (s *Splicer) awaitsCount(now time.Time) bool {
	astray := false
	for _, c := range s.candidates {
		if c.Live() && !c.Report.Stray {
			return false
		}
		astray = astray || c.Live()
	}
	return astray && s.awaitsOwnCount(now)
}

// startsAsSoon reports whether c ranks before the active route, has turned up since, and is as far on.
// Encoders that start together connect in any order, and the viewer would be moved a few groups later.
func (s *Splicer) startsAsSoon(now time.Time, c *candidate) bool {
	a := s.active
	untried := c.CouldSend.IsZero() && c.Created.After(a.Created) && slices.Index(s.candidates, c) < slices.Index(s.candidates, a)
	asFarOn := c.healthy() && c.InProgress() == a.InProgress() && c.Report.Born.Sub(a.Report.Born).Abs() < lateAllowance
	return untried && asFarOn && a.Live() && s.offered(now, a, true) == nil
}

// startsBeside reports whether c is to be waited for, though the active route has a group.
func (s *Splicer) startsBeside(now time.Time, c *candidate) bool {
	return s.aboutToOpen(now, c, s.active)
}

// aboutToOpen reports whether c ranks before a rival whose source has just opened the track with a whole group, and may be about to do the same.
// Receivers of one feed hold their first group until they have found its keyframes, so the race between them says nothing of either.
func (s *Splicer) aboutToOpen(now time.Time, c, rival *candidate) bool {
	opened := func(c *candidate) bool {
		return c.Live() && c.Clock != nil && c.Clock.Appeared.Sub(c.Created) > answerWithin && !s.passed(now, c.Clock.Appeared.Add(unknownSkew))
	}
	if c.Source == rival.Source || slices.Index(s.candidates, c) > slices.Index(s.candidates, rival) || !opened(rival) {
		return false
	}
	g := s.offered(now, rival, true)
	return g != nil && !s.nearlyStale(now, s.bornOf(rival, g)) && (c.pending() && c.Report.Life == 0 || opened(c) && c.Aligned() && c.Report.Head >= g.Seq)
}

// startsInStep reports whether c's source is within the allowed skew, and the active one is not.
func (s *Splicer) startsInStep(_ time.Time, c *candidate) bool {
	return s.edge.Trails(s.active.Feed) > inStep && (!s.active.insisted() || s.edge.Trails(s.active.Feed) > takenSkew) &&
		c.healthy() && c.Report.Steady && s.edge.Trails(c.Feed) <= inStep
}

// bestProgressing returns the best-ranked route whose source is getting on,
// preferring one that keeps to its own time.
func (s *Splicer) bestProgressing(now time.Time, among []*candidate) *candidate {
	var best *candidate
	for _, c := range among {
		if !c.Progressing(now) {
			continue
		}
		allowed := s.edge.LikelyPeriod() + lateAllowance
		if c.Report.Whole {
			allowed += s.edge.LikelyPeriod()
		}
		if now.Sub(c.Report.Born) < allowed && c.Report.Lag < workingSlack {
			return c
		}
		best = cmp.Or(best, c)
	}
	return best
}
