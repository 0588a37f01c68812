package ingress

import (
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
)

// cover follows how long before its birth the time that a group covers began.
//
// A frame is sent once the time that it covers is over, so that is a frame's time. But births go by
// the frame that came soonest, which may have been of another frame rate. The starts keep to the period.
type cover struct {
	stride media.Stride // the track's

	// Of the latest whole group. start is zero before the first.
	seq   media.Seq
	start time.Time
	frame time.Duration // the most by which its birth can have followed its start

	stated time.Duration // by the source, with its latest birth; 0 if it has not

	late      time.Duration // how long after its time it ended,
	lateSince time.Time     // and since when groups have been about as late
}

// startSlack is how far a birth may wander ahead of its group's start before the earlier groups say nothing of that.
const startSlack = 100 * time.Millisecond

// lateSlack is more than the ends of groups wander by while their source keeps pace.
const lateSlack = 300 * time.Millisecond

// of returns a group's cover, in whole µs, or 0 if that is not known.
func (c *cover) of(seq media.Seq, born time.Time, period time.Duration) time.Duration {
	if c.start.IsZero() {
		return c.stated.Truncate(time.Microsecond)
	}
	since := born.Sub(c.startOf(seq, period))
	if since < -startSlack || since > c.frame {
		since = c.frame
	}
	return max(since.Truncate(time.Microsecond), time.Microsecond)
}

// startOf returns when a group's time begins, going by the latest.
func (c *cover) startOf(seq media.Seq, period time.Duration) time.Time {
	return c.start.Add(c.stride.Span(c.seq, seq, period))
}

// staysLate reports whether a group is as late as those before it, and the source has not yet been called live again.
func (c *cover) staysLate(g *group, born time.Time, period time.Duration) bool {
	start := c.startOf(g.Seq, period)
	return c.late > lateSlack && (g.Ended.Sub(start)-period-c.late).Abs() < lateSlack &&
		g.Ended.Sub(c.lateSince) < timetable.LateForGood && born.Sub(start) < c.frame+startSlack
}

// heldUp reports whether a source that was on time has sent a group of shorter frames in a burst. None of them came
// when it was due, so the birth may still follow the start by as much as one of the longer frames.
func (c *cover) heldUp(g *group, born time.Time, period, frame time.Duration) bool {
	since := born.Sub(c.startOf(g.Seq, period))
	return !c.start.IsZero() && c.late <= lateSlack && g.Grew.Sub(g.Begun) < g.Reach-startSlack && since > frame+startSlack && since < c.frame+startSlack
}

// learn takes a whole group. unstamped says that timestamps are only times of arrival.
func (c *cover) learn(g *group, born time.Time, period time.Duration, unstamped bool) {
	if g.Frames == 0 {
		return
	}
	frame := period / time.Duration(g.Frames)
	if !unstamped {
		frame = min(frame, period-g.Reach)
	}
	// A source that ends a group long after its last frame sends each one as its time begins.
	frame = max(frame-g.Ended.Sub(g.Grew), 0)
	if c.staysLate(g, born, period) || c.heldUp(g, born, period, frame) {
		frame = max(frame, c.frame) // shorter frames come no sooner, so its births still follow its starts by a long one
	}
	c.frame = frame
	took := c.frame
	if !c.start.IsZero() { // a group can't end before its time is over
		took = min(max(c.of(g.Seq, born, period), born.Add(period).Sub(g.Ended)), c.frame)
	} else if c.stated > 0 {
		took = min(took, c.stated)
	}
	c.seq, c.start = g.Seq, born.Add(-took)
	if late := g.Ended.Sub(c.start) - period; (late - c.late).Abs() >= lateSlack {
		c.late, c.lateSince = late, g.Ended
	}
}
