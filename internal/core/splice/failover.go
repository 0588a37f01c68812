package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// Why a segment ended.
const (
	causeLost       = "source_lost"
	causeEnded      = "source_ended"
	causeBroken     = "path_broken"
	causeSilent     = "silent"
	causeLate       = "late"
	causeIncomplete = "incomplete"
	causeMisaligned = "misaligned"
	causeFailback   = "failback"
	causeReroute    = "reroute"
)

const (
	// slowAllowance is how far frames that still come may fall behind. It leaves a
	// standby a round trip and a retransmission before the long grace is over.
	slowAllowance = 220 * time.Millisecond
	// overdueAfter is how late a group may be when there is nothing else to go by.
	overdueAfter = 450 * time.Millisecond
	// lastCall: with this little of the budget left, usual skew is no excuse.
	lastCall = 400 * time.Millisecond
)

// causeOfLoss names the reason that an unusable route gives.
func causeOfLoss(c *candidate) string {
	switch {
	case c.Report.State == wire.Away:
		return causeLost
	case c.Report.State == wire.Ended:
		return causeEnded
	case !c.Aligned():
		return causeMisaligned
	default:
		return causeBroken
	}
}

// trouble returns the evidence that a carrying route won't supply the next
// group on time, or "" if there is none.
func (s *Splicer) trouble(now time.Time, c *candidate) string {
	if !c.Usable() {
		return causeOfLoss(c)
	}
	read := s.readUntil(now, c)
	if !c.Want.Carry || !c.answered && !s.passed(read, c.CouldSend.Add(answerWithin)) {
		return ""
	}
	g := s.awaited(c)
	switch {
	case s.statedToRest(c) && (g == nil || g.Whole) && !s.late(read, c):
		return ""
	case s.leavesMoverOut(now, c):
		return causeIncomplete
	case g != nil && g.Whole && c.Clock != nil && !s.edge.Short(c.Feed, g) && s.fresh(now, s.bornOf(c, g)):
		return ""
	case g != nil && (g.Dead || s.edge.Short(c.Feed, g)), s.leavesJoinerOut(now, c), c.answered && s.mayLack(c), !s.output.gap.IsZero() && now.Sub(s.output.gap) > gapAllowance:
		return causeIncomplete
	case s.silent(read, c), s.missesFirstBatch(read, c):
		return causeSilent
	case s.passed(read, c.CouldSend.Add(answerWithin)) && (s.slow(read, c) || s.late(read, c) || s.overdue(read, c, g)):
		return causeLate
	}
	return ""
}

// awaited returns c's copy of the next group. Before the first, that is the newest of its present life.
func (s *Splicer) awaited(c *candidate) *feed.Copy {
	if s.output.Started {
		return c.Hold.Copy(s.output.Next)
	}
	for _, g := range slices.Backward(c.Hold.Copies()) {
		if g.Life == c.Report.Life {
			return g
		}
	}
	return nil
}

// overdue reports whether a group is still trickling in long after its own
// source should have finished it. That needs no standby to compare with.
func (s *Splicer) overdue(now time.Time, c *candidate, g *feed.Copy) bool {
	born, known := s.began(c, g)
	if s.missesUsualPace(now, c) {
		return true
	}
	if s.edge.Period == 0 { // a first group, which is older than its Born yet shows
		return known && !s.output.Started && s.passed(now, born.Add(s.edge.LikelyPeriod()+lateAllowance))
	}
	due := s.dueBy(c, born)
	if !s.edge.Steady && s.output.Started {
		// Word that a new track is steady may be stuck behind this very group. An older one's groups come as they please.
		known, due = known && now.Sub(s.edge.Since) < countLasts, born.Add(max(guessedPeriod, s.output.Played+s.frameTime())+c.transit)
	}
	return known && s.passed(now, due.Add(overdueAfter))
}

// missesUsualPace reports whether a new track of video or sound has gone too long without a group. It has no schedule
// yet, and the word that would give it one may be stuck behind the group. A route that has just been asked gets time to answer.
func (s *Splicer) missesUsualPace(now time.Time, c *candidate) bool {
	o := &s.output
	if s.edge.Steady || o.Frames < 2 || now.Sub(s.edge.Since) >= countLasts {
		return false
	}
	usual := max(s.edge.Period, guessedPeriod, o.Played+o.Played/time.Duration(o.Frames-1))
	return s.passed(now, o.At.Add(usual+lateAllowance)) && s.passed(now, c.CouldSend.Add(answerWithin+slowAllowance)) && s.edge.Kind().Media()
}

// silent reports whether frames have stopped for longer than can be afforded.
func (s *Splicer) silent(now time.Time, c *candidate) bool {
	if !c.paced() {
		// With no pace to go by, only a path that says nothing at all is silent.
		return (c.Waiting() || c.Report.Doubt) && s.passed(now, c.heard.Add(answerWithin))
	}
	return s.unaffordable(now, c, c.heard.Add(c.tolerated()))
}

// missesFirstBatch reports whether the active route has sent nothing of a group that should have ended, and can't be judged by its
// latest frame: that came from a cache, or the source's gaps are not yet known.
func (s *Splicer) missesFirstBatch(now time.Time, c *candidate) bool {
	return c == s.active && s.output.Started && s.edge.Steady && s.edge.Period >= longGroup && c.Live() && s.awaited(c) == nil &&
		(c.Report.Gap == 0 || c.DoneAt.Before(c.CouldSend)) && s.passed(now, s.lastFrame(c).Add(gapAllowance)) && s.passed(now, c.heard.Add(gapAllowance))
}

// slow reports whether a route's frames have fallen behind their timestamps. A standby
// starts behind, so it is slow only if it has lost ground since it was asked.
func (s *Splicer) slow(now time.Time, c *candidate) bool {
	deadline := s.reached(c).Add(c.Report.Gap + slowAllowance)
	if c == s.active {
		// A source that sends in batches shows at the end of each how far it has got.
		if ended := c.heard.Add(gapAllowance); s.wasBehind(c) && ended.Before(deadline) {
			deadline = ended
		}
		return c.paced() && s.unaffordable(now, c, deadline)
	}
	g := c.Hold.Copy(s.output.Next)
	return c.paced() && g != nil && s.passed(now, deadline.Add(max(c.CouldSend.Sub(c.Birth(g)), 0)))
}

// wasBehind reports whether the latest frame of the next group was already late when it came. An older group may have come since, for a joiner.
func (s *Splicer) wasBehind(c *candidate) bool {
	g := c.Hold.Copy(s.output.Next)
	return g != nil && g.Grew.Sub(s.reached(c)) > slowAllowance
}

// unaffordable reports whether a deadline for c's next frame has passed. It is
// put off while the group's end is far away, unless another source has the group to give already.
func (s *Splicer) unaffordable(now time.Time, c *candidate, deadline time.Time) bool {
	if c == s.active && s.output.Started && slices.ContainsFunc(s.candidates, func(other *candidate) bool {
		return other.Source != c.Source && other.healthy() && other.Finished(s.output.Next)
	}) {
		return s.passed(now, deadline)
	}
	if s.wasBehind(c) {
		return s.passed(now, deadline)
	}
	return s.passed(now, deadline.Add(min(max(s.lastFrame(c).Sub(deadline), 0), patience)))
}

// late reports whether another route has been waiting with a group that c still
// lacks, for longer than the usual skew between them.
func (s *Splicer) late(now time.Time, c *candidate) bool {
	for _, other := range s.candidates {
		if other == c || !other.Live() || !other.Aligned() || !other.Finished(s.output.Next) {
			continue
		}
		born := s.bornOf(other, &feed.Copy{Seq: other.Done, Born: s.reported(other, other.Done).Add(other.Shift)})
		if !s.fresh(now, born) {
			continue
		}
		seq := s.output.Next
		if !s.output.Started && now.Sub(c.CouldSend) < s.edge.LikelyPeriod()+workingSlack {
			// Any first group will do, so c is late only with the one that it is in.
			// It is late too if it has gone on from a group without finishing it.
			// Or if that group began so long after the viewers came that they would wait too long for it.
			inTime := c.Report.Whole || c.Report.Born.Sub(s.condition.since) < unknownSkew
			if seq = c.InProgress(); !c.Live() || seq > other.Done && inTime && (c.Report.Whole || c.Clock == nil || other.Done < c.Clock.First.Seq) {
				continue
			}
			seq = min(seq, other.Done)
		}
		usual := s.finishedAt(other, seq).Add(unknownSkew)
		switch {
		case c == s.active && other.Source == c.Source: // only the paths differ
			usual = other.DoneAt.Add(s.edge.Span(other.Done, seq) + max(c.transit-other.transit, 0))
		case c == s.active && s.trailsTooFar(c) && s.edge.Trails(other.Feed) <= inStep:
			usual = s.finishedAt(other, seq)
		case c == s.active:
			usual = s.finishedAt(other, seq).Add(other.skew)
		}
		if s.passed(now, usual.Add(slowAllowance)) || s.passed(now, born.Add(s.usualBudget()-s.lineMargin()-lastCall)) {
			return true
		}
	}
	return false
}

// finishedAt estimates when c finished a group no higher than c.Done.
func (s *Splicer) finishedAt(c *candidate, seq media.Seq) time.Time {
	at := c.DoneAt.Add(s.edge.Span(c.Done, seq))
	if s.edge.Steady { // c.Done may have been cut short
		// Without timestamps, a group is born with its first batch, and its last comes a gap before the next.
		if next := s.reported(c, s.edge.Stride.Next(seq)).Add(c.Shift - max(s.frameTime(), c.Report.Gap)); next.After(at) {
			return next
		}
	}
	return at
}

// trailsTooFar reports whether c's source is so far behind the earliest that playback is no longer within 3 s of
// the last group. That is no skew to wait out, and another source has until then to be fetched, by whichever path.
func (s *Splicer) trailsTooFar(c *candidate) bool {
	return s.output.Started && s.edge.Trails(c.Feed) > longestWait
}

// leavesJoinerOut reports whether a joiner has passed over c's copy of a group as short, and could still start on another source's.
func (s *Splicer) leavesJoinerOut(now time.Time, c *candidate) bool {
	return !s.output.Started && slices.ContainsFunc(c.Hold.Copies(), func(g *feed.Copy) bool {
		return s.edge.Outlasted(c.Feed, g) && s.fresh(now, s.bornOf(c, g))
	})
}
