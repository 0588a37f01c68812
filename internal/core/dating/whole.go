package dating

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// A group that its source finished is whole, unless a partner's copy lasts longer. Each report gives the length
// of its source's latest group, so copies are compared without being fetched. An edge waits for that word only
// if it has a suspicion: the ingress's, or that the ingress is too new to have one.

// firstGroups is how many after its first a source may need to show what is usual. Each feed remembers the lengths of more.
const firstGroups, maxLengths = 2, 4

// groupID names one source's group, by whichever path it comes.
type groupID struct {
	life wire.Life
	seq  media.Seq
}

func (id groupID) is(g *feed.Copy) bool { return id == groupID{g.Life, g.Seq} }

// noteLength remembers the length that k's source has just reported.
func (k *Clock) noteLength(l wire.Length) {
	if l.Frames > 0 && !slices.Contains(k.lengths, l) {
		k.lengths = append(k.lengths[max(len(k.lengths)+1-maxLengths, 0):], l)
	}
}

// longer reports whether c's source has more of a group than from's copy holds: over a frame and a half more, since frame
// rates may differ. Without a clock that time may be the time of sending, so it must have more frames too.
func (c *Feed) longer(theirs wire.Length, from *Feed, g *feed.Copy) bool {
	reach, more := from.PlayTime(g), theirs.Frames > len(g.Frames)
	ourFrame, theirFrame := reach/time.Duration(max(len(g.Frames)-1, 1)), theirs.Reach/time.Duration(max(theirs.Frames-1, 1))
	slack := max(ourFrame, theirFrame) * 3 / 2
	if c.Report.Unstamped || from.Report.Unstamped {
		slack = LateAllowance
	}
	outlasts := theirs.Reach+theirFrame-reach-ourFrame > slack
	return more && outlasts || g.Short && theirs.Frames > undoubted(g) || outlasts && c.clocked() && from.clocked()
}

// undoubted counts the frames of a copy as a wire.Length does.
func undoubted(g *feed.Copy) (n int) {
	for _, f := range g.Frames {
		if _, payload, _ := f.Split(); !fmp4.Doubted(payload) {
			n++
		}
	}
	return n
}

// clocked reports whether its source has a clock.
func (c *Feed) clocked() bool {
	return !c.Report.Unstamped && (c.Report.Basis == media.Stamped || c.Report.Basis == media.Declared)
}

// outlasts reports whether c's source has ended g's group, and whether its copy is then longer.
func (c *Feed) outlasts(from *Feed, g *feed.Copy) (longer, known bool) {
	if c.Clock == nil || c.Source == from.Source || !c.Aligned() {
		return false, false
	}
	i := slices.IndexFunc(c.Clock.lengths, func(l wire.Length) bool { return l.Seq == g.Seq })
	return i >= 0 && c.longer(c.Clock.lengths[i], from, g), i >= 0
}

// unmeasured reports whether g is one of its source's first groups, which its ingress has nothing to compare with.
func (e *Edge) unmeasured(c *Feed, g *feed.Copy) bool {
	return !c.Report.Steady && c.Clock != nil && g.Seq <= c.Clock.First.Seq+firstGroups && g.Whole && len(g.Frames) > 1 &&
		(!e.Steady || len(g.Frames) != e.position.Frames)
}

// Outlasted reports whether another source has said that it has more of one of c's first groups.
func (e *Edge) Outlasted(c *Feed, g *feed.Copy) bool {
	return e.unmeasured(c, g) && e.HasLonger(c, g)
}

// HasLonger reports whether another source has said that it has more of a group.
func (e *Edge) HasLonger(c *Feed, g *feed.Copy) bool {
	return slices.ContainsFunc(e.Feeds, func(other *Feed) bool {
		longer, _ := other.outlasts(c, g)
		return longer
	})
}

// Overrun reports whether another source is going on with g's group, well after g's end.
func (e *Edge) Overrun(g *feed.Copy) bool { return e.overrun.is(g) }

// suspect reports whether a copy may have been finished early.
func (e *Edge) suspect(c *Feed, g *feed.Copy) bool {
	return g.Short && (!c.Kept || undoubted(g) == len(g.Frames)) ||
		g.Whole && e.Steady && !c.Report.Steady && len(g.Frames)+1 < e.position.Frames || e.Overrun(g) || e.Outlasted(c, g)
}

// Short reports whether a copy is suspect, and some other source may have more of it.
func (e *Edge) Short(c *Feed, g *feed.Copy) bool {
	if !e.suspect(c, g) {
		return false
	}
	matched := false
	for _, other := range e.Feeds {
		longer, known := other.outlasts(c, g)
		if longer || !known && other.Source != c.Source && other.Usable() {
			return true
		}
		matched = matched || known
	}
	return !matched
}

// AwaitsMeasure holds back one of a source's first groups until the other sources have ended it too, for as long as
// they may be behind. One that then goes on with it makes the copy suspect, until its own shows that it is only slow.
func (e *Edge) AwaitsMeasure(now time.Time, from *Feed, g *feed.Copy) (waits bool) {
	if e.overrun.is(g) {
		e.overrun = groupID{} // the other's frames may have come since
	}
	if !e.unmeasured(from, g) || e.suspect(from, g) {
		return false
	}
	for _, c := range e.Feeds {
		switch {
		case c.Source == from.Source || !c.Usable() || c.Finished(g.Seq):
		case c.Waiting():
			waits = waits || now.Sub(g.Grew) < AnswerWithin // its numbers may show g to be old
		case c.InProgress() < g.Seq:
			waits = waits || now.Sub(from.Birth(g)) < UnknownSkew // it may have yet to begin
		case c.Report.Period > 0 && c.Report.Period < from.PlayTime(g)+LateAllowance: // its groups are no longer
		case now.Sub(g.Grew) < UnknownSkew:
			waits = true
		case !c.hasNoMore(now, from, g):
			e.overrun = groupID{g.Life, g.Seq}
			return false
		}
	}
	return waits
}

// hasNoMore reports whether c has had time to bring what its source has of a group, and that is no more than another's copy.
func (c *Feed) hasNoMore(now time.Time, from *Feed, g *feed.Copy) bool {
	own := c.Hold.Copy(g.Seq)
	if !c.Want.Carry || own == nil || !own.Whole && now.Sub(c.CouldSend) <= AnswerWithin {
		return false
	}
	return len(own.Frames) <= len(g.Frames) && !c.longer(wire.Length{Frames: len(own.Frames), Reach: c.PlayTime(own)}, from, g)
}
