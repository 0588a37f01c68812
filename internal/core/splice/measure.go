package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// firstGroups is how many after its first a source may need to show what is usual.
const firstGroups = 2

// groupID names one source's group, by whichever path it comes.
type groupID struct {
	life wire.Life
	seq  media.Seq
}

func (id groupID) is(g *feed.Copy) bool { return id == groupID{g.Life, g.Seq} }

// awaitsMeasure holds back one of a source's first groups, which its ingress has nothing to compare with, until another
// source has ended that group too. If that goes on with it for markedly longer, the copy is short.
func (s *Splicer) awaitsMeasure(now time.Time, from *candidate, g *feed.Copy) (waits bool) {
	if s.outlasted.is(g) {
		s.outlasted = groupID{} // the other's frames may have come since
	}
	usual := s.edge.steady && len(g.Frames) == s.output.frames
	if usual || from.report.Steady || g.Seq > from.clock.first.seq+firstGroups || s.short(from, g) {
		return false
	}
	began, ended := extent(from, g)
	for _, c := range s.candidates {
		if c.source == from.source || !c.usable() || c.inProgress() > s.edge.stride.Next(g.Seq) {
			continue
		}
		// Its reports don't say when a group begins that follows a whole one. A period says so only of several frames.
		follows := c.report.Whole && s.edge.stride.Follows(c.report.Head, g.Seq)
		if c.waiting() || c.inProgress() < g.Seq || c.report.Head != g.Seq && (c.report.Period == 0 && !follows || len(g.Frames) < 2) {
			waits = waits || len(g.Frames) > 1 && !c.finished(g.Seq) && now.Sub(from.birth(g)) < unknownSkew // it may have yet to begin
			waits = waits || len(g.Frames) > 1 && c.waiting() && now.Sub(g.Grew) < answerWithin              // its numbers may show g to be old
			continue
		}
		theirs := c.report.Born.Add(s.edge.stride.Span(c.report.Head, g.Seq, c.report.Period))
		if follows && c.report.Period == 0 {
			theirs = c.doneAt // without timestamps, a group that was joined shows no period
		}
		if theirs.Sub(from.birth(g)).Abs() > unknownSkew || c.isNoLonger(from, g) {
			continue // its dates are still too rough, or its groups are no longer
		}
		// It ends its groups as much later as it begins them, and a batch may hold back the last frames.
		ends, done := ended.Add(min(theirs.Sub(began), unknownSkew)+max(c.report.Gap, lateAllowance)), c.finished(g.Seq)
		if done && c.doneAt.After(ends) || !done && now.After(ends) {
			if c.hasNoMore(now, g) {
				continue // it is only slow
			}
			s.outlasted = groupID{g.Life, g.Seq}
			return false
		}
		waits = waits || !done
	}
	return waits && !s.nearlyStale(now, s.bornOf(from, g))
}

// isNoLonger reports whether c's groups are known to last no longer than another source's whole copy does.
func (c *candidate) isNoLonger(from *candidate, g *feed.Copy) bool {
	lasts := playTime(from, g)
	if _, moves := steps(from, g); moves > 2 { // its last frame, or batch, lasts as long as the others
		lasts += max(lasts/moves-lateAllowance/2, 0)
	}
	return c.report.Period > 0 && c.report.Period < lasts+lateAllowance
}

// outlastedElsewhere reports whether another source went on with g's group for longer, and has finished it.
// The report that says so may have been slow on its way, and then shows by its period that g is as long.
func (s *Splicer) outlastedElsewhere(from *candidate, g *feed.Copy) bool {
	return s.outlasted.is(g) && slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		return c.source != from.source && c.finished(g.Seq) && !c.isNoLonger(from, g)
	})
}

// leavesJoinerOut reports whether a joiner has passed over c's copy of a group as short, and could still start on another source's.
func (s *Splicer) leavesJoinerOut(now time.Time, c *candidate) bool {
	g := c.hold.Copy(s.outlasted.seq)
	return !s.output.started && g != nil && s.outlastedElsewhere(c, g) && s.fresh(now, s.bornOf(c, g))
}

// matched reports whether another source's whole copy of g has come, and has no more frames.
func (s *Splicer) matched(g *feed.Copy) bool {
	return slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		theirs := c.hold.Copy(g.Seq)
		return theirs != nil && theirs.Whole && theirs.Life != g.Life && len(theirs.Frames) <= len(g.Frames)
	})
}

// hasNoMore reports whether c has had time to bring what its source has of a group, and that is no more than another's copy.
func (c *candidate) hasNoMore(now time.Time, g *feed.Copy) bool {
	own := c.hold.Copy(g.Seq)
	return c.want.Carry && own != nil && len(own.Frames) <= len(g.Frames) && (own.Whole || now.Sub(c.couldSend) > answerWithin)
}

// steps returns the longest step between a copy's timestamps, and how many frames are stamped apart from the one before.
func steps(c *candidate, g *feed.Copy) (longest, moves time.Duration) {
	for _, f := range g.Frames[min(1, len(g.Frames)):] {
		delta, _, _ := f.Split()
		if took := media.TimeOf(delta, max(c.report.Timescale, 1)); took.Abs() > 2*time.Millisecond {
			longest, moves = max(longest, took), moves+1
		}
	}
	return longest, moves
}

// extent returns the earliest that a whole copy can have begun, and the latest that its end can have been due here.
func extent(c *candidate, g *feed.Copy) (began, ended time.Time) {
	step, moves := steps(c, g)
	began, ended = c.birth(g), g.Grew
	played := playTime(c, g)
	// A joiner's copy comes long after its end. Frames that were stamped at once lasted as long as the others.
	if moves > 0 && played >= lateAllowance && played < media.MaxBudget {
		ended = began.Add(min(ended.Sub(began), played/moves*time.Duration(len(g.Frames))+firstTransit))
	}
	switch { // without timestamps, its first frames may have waited for a batch
	case !c.report.Unstamped:
	case played < lateAllowance:
		began = began.Add(-forever)
	default:
		began = began.Add(-step)
	}
	return began, ended
}
