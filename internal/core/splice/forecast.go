package splice

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// A forecast says how much later than usual a route will bring the next group, at least. It is the
// time since which the route has owed something: a report, a frame, or the whole group. The zero value owes nothing.
type forecast struct{ since time.Time }

// What is decided by a route's forecast.
const (
	// slowAllowance: a later route is late. That leaves a standby a round trip and a retransmission before the long grace is over.
	slowAllowance = 220 * time.Millisecond
	// hopelessAfter: a later route loses a group that another source has, with no grace.
	hopelessAfter = 700 * time.Millisecond
)

// overdueAfter is how long past its usual time a group makes its route late. That is rougher evidence than the rest.
const overdueAfter = 450 * time.Millisecond

// lateAt takes evidence by which the route is late at a time.
func (f *forecast) lateAt(at time.Time) {
	if at = at.Add(-slowAllowance); f.since.IsZero() || at.Before(f.since) {
		f.since = at
	}
}

// exceeds reports whether a forecast is past an allowance, and has Step look again when it will be.
func (s *Splicer) exceeds(now time.Time, f forecast, allowance time.Duration) bool {
	return !f.since.IsZero() && s.passed(now, f.since.Add(allowance))
}

// late reports whether c can't be counted on for the next group.
func (s *Splicer) late(now time.Time, c *candidate) bool {
	now = s.readUntil(now, c)
	return s.exceeds(now, s.forecast(now, c), slowAllowance)
}

// hopeless reports whether the active route is too far behind to be waited for. Only its own frames count: a rival may just be numbered ahead.
func (s *Splicer) hopeless(now time.Time) bool {
	return now.Sub(s.nextFrame(s.active)) > hopelessAfter
}

// nextFrame returns when a carrying route's next frame should come, going by its timestamps.
func (s *Splicer) nextFrame(c *candidate) time.Time {
	return s.reached(c).Add(cmp.Or(c.Report.Gap, s.edge.Period)) // until its gaps are known, it may send whole groups
}

// forecast weighs all the evidence. A route's reports share its links' queues, so they tell how it is doing before it carries.
func (s *Splicer) forecast(now time.Time, c *candidate) (f forecast) {
	if c != s.active {
		s.byReports(now, c, &f)
	}
	if c.Want.Carry && s.passed(now, c.CouldSend.Add(answerWithin)) {
		if s.byRivals(now, c, &f); !s.statedToRest(c) {
			s.byFrames(c, &f)
			s.bySchedule(now, c, &f)
		}
	}
	return f
}

// byReports takes how late c's reports are: for their source's schedule, and beside another path's. Once its source
// has finished a group that viewers wait for, a hedge has only to send it.
func (s *Splicer) byReports(now time.Time, c *candidate, f *forecast) {
	if delay := s.delay(now, c); delay > slowAllowance {
		f.lateAt(now.Add(slowAllowance - delay))
	}
	first, finished := s.sourceFinished(c.Source)
	if !finished {
		return
	}
	if limit := first.Add(lateAllowance); !c.Finished(s.output.Next) || s.finishedAt(c, s.output.Next).After(limit) {
		f.lateAt(latest(limit, c.Created.Add(lateAllowance)))
	}
	if c.hedged() && s.offered(now, c, true) == nil {
		f.lateAt(latest(first, c.askedAt, s.lastFrame(s.active)).Add(slowAllowance))
	}
}

// byFrames takes how far c's frames are behind their timestamps. A standby starts behind, so only what it has lost since it was asked counts.
func (s *Splicer) byFrames(c *candidate, f *forecast) {
	limit := s.nextFrame(c).Add(slowAllowance)
	switch g := c.Hold.Copy(s.output.Next); {
	case !c.paced():
	case c != s.active:
		if g != nil {
			f.lateAt(limit.Add(max(c.CouldSend.Sub(c.Birth(g)), 0)))
		}
	case s.wasBehind(c): // the next batch need not be waited for, but the rest of this one may be crossing a narrow link
		f.lateAt(limit)
		f.lateAt(c.heard.Add(gapAllowance + min(s.frameTime(), slipsAfter)))
	default:
		f.lateAt(s.patientUntil(c, limit))
	}
}

// bySchedule takes when the group should have been whole.
func (s *Splicer) bySchedule(now time.Time, c *candidate, f *forecast) {
	o := &s.output
	switch born, known := s.began(c, s.awaited(c)); {
	case !known:
	case !o.Started && c.Want.From > 0: // its link was too slow for the groups that it had
		f.lateAt(c.CouldSend)
	case s.edge.Steady || !o.Started && s.edge.Period > 0:
		f.lateAt(s.dueBy(c, born).Add(overdueAfter))
	case !o.Started: // a first group, which is older than its Born yet shows
		f.lateAt(born.Add(s.edge.LikelyPeriod() + lateAllowance))
	case o.Frames > 1 && now.Sub(s.edge.Since) < countLasts && s.edge.Kind().Media():
		// Word that a new track is steady may be stuck behind this very group. An older one's groups come as they please.
		usual := max(s.edge.Period, guessedPeriod, o.Played+o.Played/time.Duration(o.Frames-1))
		f.lateAt(latest(o.At.Add(usual+lateAllowance), c.CouldSend.Add(answerWithin+slowAllowance)))
	}
}

// byRivals takes when other routes finished a fresh group that c lacks, and the usual skew between them.
func (s *Splicer) byRivals(now time.Time, c *candidate, f *forecast) {
	for _, other := range s.candidates {
		if other == c || !other.Finished(s.output.Next) || !other.Live() || !other.Aligned() {
			continue
		}
		if c == s.active && other.Clock.OtherShift(c.Clock) {
			continue // it may only have other boundaries
		}
		born := s.reportedBirth(other, other.Done)
		seq, owed := s.owedBeside(now, c, other)
		if !owed || !s.fresh(now, born) {
			continue
		}
		usual := s.finishedAt(other, seq)
		switch {
		case c != s.active:
			usual = usual.Add(unknownSkew)
		case other.Source == c.Source: // only the paths differ
			usual = other.DoneAt.Add(s.edge.Span(other.Done, seq) + max(c.transit-other.transit, 0))
		case !s.trailsTooFar(c) || s.edge.Trails(other.Feed) > inStep:
			usual = usual.Add(other.skew)
		}
		f.lateAt(usual.Add(slowAllowance))
		f.lateAt(born.Add(s.usualBudget() - s.lineMargin() - lastCall))
	}
}

// owedBeside returns the group that c should have, given what another route has finished. Any first group will do for a joiner. So c then
// owes only the one that it is in, unless it has left one unfinished, or began this one so late that viewers would wait too long.
func (s *Splicer) owedBeside(now time.Time, c, other *candidate) (seq media.Seq, owed bool) {
	if s.output.Started || now.Sub(c.CouldSend) >= s.edge.LikelyPeriod()+workingSlack {
		return s.output.Next, true
	}
	excused := c.Report.Whole || c.Report.Born.Sub(s.condition.since) < unknownSkew && (c.Clock == nil || other.Done < c.Clock.First.Seq)
	return min(c.InProgress(), other.Done), c.Live() && (c.InProgress() <= other.Done || !excused)
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
