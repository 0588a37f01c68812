package cursor

import (
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
)

// Every write has one deadline, and the earliest goes first. See journal/one-queue.md.

// The deadlines of writes that no group's timing decides, from when they are asked for.
const (
	// liveLead puts the newest frames of a viewer with a stated buffer before all else. Its seat pays for that.
	liveLead = moverLead + media.DefaultBudget
	// moverLead puts a mover's first group, if that is late already, before any other group.
	moverLead = 2 * time.Second
	// earlyPatience puts other early frames behind a burst of whole groups, but not behind two.
	earlyPatience = 800 * time.Millisecond
	// JoinPatience puts a newcomer, who has no picture to lose, behind whatever is due within it.
	JoinPatience = time.Second
	// catchUpPatience puts a backlog, which no seat pays for, behind every live group.
	catchUpPatience = 4 * time.Second
)

const (
	// lastTurn is that of the last in a burst which still meets the default budget.
	lastTurn = 1600 * time.Millisecond
	// waitGrain rounds the waits that players are used to, so that viewers of one track are served together, from the core's cache.
	waitGrain = 25 * time.Millisecond
)

// Urgency returns since when the next turn is owed, and its deadline.
func (c *Cursor) Urgency(v *fanout.View, now time.Time) (from, by time.Time) {
	var patience time.Duration
	switch rest := v.From(c.next); {
	case c.placed && c.Terms.MaxLatency > media.DefaultBudget && len(rest) > 1 && now.Sub(rest[0].Born) > media.DefaultBudget:
		return now.Add(catchUpPatience), now.Add(catchUpPatience)
	case !c.joined && c.Mover && !c.SentAhead && c.Holds && c.awaited(v):
		return v.UsuallyWhole, c.groupDue(v, v.Latest().Born, v.UsuallyWhole, v.FailedAt)
	case !c.joined && c.Mover && !c.Dark:
		patience = -moverLead
	case !c.joined && !c.State:
		patience = JoinPatience
	case c.Buffer > 0 && !c.keepsUp(v, now): // its frames overtake whole groups once it has caught up
		patience = catchUpPatience
	case c.Buffer > 0 && !v.Open.CutAt.IsZero(): // a short second copy passes for keeping up, and must not delay a bridge
		patience = -moverLead / 2
	case c.Buffer > 0:
		patience = -liveLead
	case v.Latest() == nil, c.State:
	case len(rest) > 0:
		return v.UsuallyWhole, c.groupDue(v, v.Latest().Born, v.UsuallyWhole, v.FailedAt)
	case c.Delivery == fanout.Ahead && len(v.Open.Batches) > 0, c.hasOwnBatches(v):
		failed := v.Open.CutAt
		if v.ResumesWith == lite.At(c.next) {
			failed = v.FailedAt
		}
		return v.Due, c.groupDue(v, v.Open.Born, v.Due, failed)
	case c.Delivery == fanout.Early:
		if by = now.Add(earlyPatience); !v.FailedAt.IsZero() { // the second copies have no time to spare for these frames
			by = later(now, v.UsuallyWhole.Add(min(v.Period, usualPeriod)))
		}
		return by, by
	}
	return now, now.Add(patience)
}

// groupDue is the deadline for sending a group, or a batch of it, that is usually whole at some time. Its source may have failed.
// It is when the player expects the group, or the last moment that keeps a promise, less the line's time.
func (c *Cursor) groupDue(v *fanout.View, born, whole, failed time.Time) time.Time {
	// secondCopy is how much of its player's margin a group may take that is sent again. An untouched one goes first.
	const secondCopy = 850 * time.Millisecond
	// afterStock is how far even a library that is in a hurry gives way. It takes a stock viewer to the head of a burst in a few groups.
	const afterStock = 150 * time.Millisecond
	place := c.shortestWait
	if place >= lastTurn { // it has none yet
		place = lastTurn / 2
	}
	due := whole.Add(place/2 - place/16) // with all of it, every other channel would overtake the end of a burst
	switch {
	case c.SentAhead:
		due = due.Add(usualHold(v.Period))
	case c.Holds && c.Mover && whole.Sub(c.asked) < room.ResumeWithin: // the promise to resume may rest on it
		due = whole.Add(afterStock)
	case c.Holds: // its player has no place to keep, and the longest wait is least if no channel overtakes another
		due = whole.Add(afterStock + usualHold(v.Period))
	}
	last := born.Add(min(c.Terms.MaxLatency, max(media.DefaultBudget, v.Period+lastTurn)) - endMargin)
	if !failed.IsZero() {
		if last = earlier(last, failed.Add(room.ResumeWithin-endMargin)); c.SentAhead {
			due = due.Add(secondCopy)
		}
	}
	// One who can't be in time overtakes no earlier group. Those whose deadlines are alike keep their places, whichever channel is a moment earlier.
	return later(whole, earlier(due, last.Add(-c.lineTime(v)))).Add(place / 16)
}

// awaited reports whether a viewer who has been sent nothing yet asked for the latest group before that had ended.
func (c *Cursor) awaited(v *fanout.View) bool {
	g := v.Latest()
	return g != nil && c.placed && c.next == g.Seq && c.since.Before(g.Born.Add(v.Period))
}

// noteWait learns from the turn in which the latest group is sent. A newcomer's first group sets no pace.
func (t *Turn) noteWait() {
	if v := &t.View; (t.joined || t.Terms.Start != 0) && t.Parcel.Group == v.Latest() {
		t.shortestWait = min(t.shortestWait, t.now.Sub(v.UsuallyWhole).Truncate(waitGrain))
	}
}

// NextWrite is about how many bytes the next turn will send, of groups and batches of these sizes.
func (c *Cursor) NextWrite(group, batch int) int {
	switch {
	case c.Delivery == fanout.Early, !c.endAt.IsZero():
		return 0
	case c.takesBatches():
		return min(group, batch)
	}
	return group
}

// EarlyCopy returns the bytes that a viewer of early frames is owed at once after a failover, which NextWrite leaves out.
// They are a second copy, or what has gathered of the next group behind that.
func (c *Cursor) EarlyCopy(v *fanout.View) (size int) {
	o := &v.Open
	cut := c.writing && c.attempt == o.LastCut || !c.writing && !c.brokeOff.IsZero()
	if behind := !c.writing && !v.FailedAt.IsZero(); c.Delivery != fanout.Early || !cut && !behind {
		return 0
	}
	if rest := v.From(c.next); len(rest) > 0 {
		return rest[0].Size
	}
	for _, f := range o.Frames {
		size += len(f)
	}
	return size
}
