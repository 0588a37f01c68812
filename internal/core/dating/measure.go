package dating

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

// AwaitsMeasure holds back one of a source's first groups, which its ingress has nothing to compare with, until another
// source has ended that group too. If that goes on with it for markedly longer, the copy is short.
func (e *Edge) AwaitsMeasure(now time.Time, from *Feed, g *feed.Copy) (waits bool) {
	if e.outlasted.is(g) {
		e.outlasted = groupID{} // the other's frames may have come since
	}
	usual := e.Steady && len(g.Frames) == e.position.Frames
	if usual || from.Report.Steady || g.Seq > from.Clock.First.Seq+firstGroups || e.Short(from, g) {
		return false
	}
	began, ended := extent(from, g)
	for _, c := range e.Feeds {
		if c.Source == from.Source || !c.Usable() || c.InProgress() > e.Stride.Next(g.Seq) {
			continue
		}
		// Its reports don't say when a group begins that follows a whole one. A period says so only of several frames.
		follows := c.Report.Whole && e.Stride.Follows(c.Report.Head, g.Seq)
		if c.Waiting() || c.InProgress() < g.Seq || c.Report.Head != g.Seq && (c.Report.Period == 0 && !follows || len(g.Frames) < 2) {
			waits = waits || len(g.Frames) > 1 && !c.Finished(g.Seq) && now.Sub(from.Birth(g)) < UnknownSkew // it may have yet to begin
			waits = waits || len(g.Frames) > 1 && c.Waiting() && now.Sub(g.Grew) < AnswerWithin              // its numbers may show g to be old
			continue
		}
		theirs := c.Report.Born.Add(e.Stride.Span(c.Report.Head, g.Seq, c.Report.Period))
		if follows && c.Report.Period == 0 {
			theirs = c.DoneAt // without timestamps, a group that was joined shows no period
		}
		if theirs.Sub(from.Birth(g)).Abs() > UnknownSkew || c.isNoLonger(from, g) {
			continue // its dates are still too rough, or its groups are no longer
		}
		// It ends its groups as much later as it begins them, and a batch may hold back the last frames.
		ends, done := ended.Add(min(theirs.Sub(began), UnknownSkew)+max(c.Report.Gap, LateAllowance)), c.Finished(g.Seq)
		if done && c.DoneAt.After(ends) || !done && now.After(ends) {
			if c.hasNoMore(now, g) {
				continue // it is only slow
			}
			e.outlasted = groupID{g.Life, g.Seq}
			return false
		}
		waits = waits || !done
	}
	return waits
}

// isNoLonger reports whether c's groups are known to last no longer than another source's whole copy does.
func (c *Feed) isNoLonger(from *Feed, g *feed.Copy) bool {
	lasts := from.PlayTime(g)
	if _, moves := steps(from, g); moves > 2 { // its last frame, or batch, lasts as long as the others
		lasts += max(lasts/moves-LateAllowance/2, 0)
	}
	return c.Report.Period > 0 && c.Report.Period < lasts+LateAllowance
}

// OutlastedElsewhere reports whether another source went on with g's group for longer, and has finished it.
// The report that says so may have been slow on its way, and then shows by its period that g is as long.
func (e *Edge) OutlastedElsewhere(from *Feed, g *feed.Copy) bool {
	return e.outlasted.is(g) && slices.ContainsFunc(e.Feeds, func(c *Feed) bool {
		return c.Source != from.Source && c.Finished(g.Seq) && !c.isNoLonger(from, g)
	})
}

// matched reports whether another source's whole copy of g has come, and has no more frames.
func (e *Edge) matched(g *feed.Copy) bool {
	return slices.ContainsFunc(e.Feeds, func(c *Feed) bool {
		theirs := c.Hold.Copy(g.Seq)
		return theirs != nil && theirs.Whole && theirs.Life != g.Life && len(theirs.Frames) <= len(g.Frames)
	})
}

// hasNoMore reports whether c has had time to bring what its source has of a group, and that is no more than another's copy.
func (c *Feed) hasNoMore(now time.Time, g *feed.Copy) bool {
	own := c.Hold.Copy(g.Seq)
	return c.Want.Carry && own != nil && len(own.Frames) <= len(g.Frames) && (own.Whole || now.Sub(c.CouldSend) > AnswerWithin)
}

// steps returns the longest step between a copy's timestamps, and how many frames are stamped apart from the one before.
func steps(c *Feed, g *feed.Copy) (longest, moves time.Duration) {
	for _, f := range g.Frames[min(1, len(g.Frames)):] {
		delta, _, _ := f.Split()
		if took := media.TimeOf(delta, max(c.Report.Timescale, 1)); took.Abs() > 2*time.Millisecond {
			longest, moves = max(longest, took), moves+1
		}
	}
	return longest, moves
}

// extent returns the earliest that a whole copy can have begun, and the latest that its end can have been due here.
func extent(c *Feed, g *feed.Copy) (began, ended time.Time) {
	step, moves := steps(c, g)
	began, ended = c.Birth(g), g.Grew
	played := c.PlayTime(g)
	// A joiner's copy comes long after its end. Frames that were stamped at once lasted as long as the others.
	if moves > 0 && played >= LateAllowance && played < media.MaxBudget {
		ended = began.Add(min(ended.Sub(began), played/moves*time.Duration(len(g.Frames))+FirstTransit))
	}
	switch { // without timestamps, its first frames may have waited for a batch
	case !c.Report.Unstamped:
	case played < LateAllowance:
		began = began.Add(-Forever)
	default:
		began = began.Add(-step)
	}
	return began, ended
}

// Short reports whether a copy was finished early. An ingress can't tell until
// it has seen a few of its source's groups.
func (e *Edge) Short(c *Feed, g *feed.Copy) bool {
	return g.Short || g.Whole && (e.Steady && !c.Report.Steady && len(g.Frames)+1 < e.position.Frames || e.outlasted.is(g) && !e.matched(g))
}

// Outlasted returns c's copy of the group that another source went on with for longer, or nil.
func (e *Edge) Outlasted(c *Feed) *feed.Copy {
	if g := c.Hold.Copy(e.outlasted.seq); g != nil && e.OutlastedElsewhere(c, g) {
		return g
	}
	return nil
}

// LongerElsewhere reports whether another source has been seen to go on with g's group for longer.
func (e *Edge) LongerElsewhere(g *feed.Copy) bool { return e.outlasted.is(g) }
