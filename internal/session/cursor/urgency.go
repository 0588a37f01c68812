package cursor

import (
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
)

const (
	// moverLead puts a mover's first group, if that is late already, before any other.
	moverLead = 2 * time.Second
	// JoinPatience puts a newcomer, who has no picture to lose, behind whatever is due within it.
	JoinPatience = time.Second
	// batchGrain rounds the turns of batches that are in no hurry, so that many viewers in a row
	// get the same one, from the core's cache. Fetching it anew was a twelfth of a send.
	batchGrain = 400 * time.Millisecond
	// liveLead puts the newest frames of a viewer with a stated buffer before any burst of whole groups, and before
	// a dead neighbour's movers however long they have waited. Its seat pays for that.
	liveLead = moverLead + media.DefaultBudget
	// earlyPatience puts other early frames behind a burst of whole groups, but not behind two.
	earlyPatience = 800 * time.Millisecond
	// catchUpPatience puts a backlog, which no seat pays for, behind every live group.
	catchUpPatience = 4 * time.Second
	// waitGrain rounds the shortest waits, so that viewers of one track are served together, from the core's cache.
	waitGrain = 25 * time.Millisecond
)

// Urgency returns the deadline of the next turn, in two parts: since when it is owed, and an offset that follows
// from the viewer's slot and its shortest wait. So a viewer keeps its place as a burst grows, a channel that a failover
// made late overtakes the rest, and bytes that go ahead take only the time that nobody else wants.
func (c *Cursor) Urgency(v *fanout.View, now time.Time) (from time.Time, offset time.Duration) {
	latest, calm := v.Latest(), v.FailedAt.IsZero() && v.Open.CutAt.IsZero()
	slot := room.Turn(c.Slot, c.lineTime(v), !c.SentAhead)
	if !c.SentAhead { // a player runs a fixed margin behind the earliest that a group has come
		if expected, stated := c.ExpectedWait(v); stated { // movers share a few slots, and would take each other's places
			slot = room.Turn(min(expected, c.shortestWait), c.lineTime(v), true)
		}
		slot = min(slot, c.shortestWait)
	}
	if offset = slot; c.SentAhead && calm {
		// A group that no fault has touched may not be skipped, so it goes before the late second copies.
		offset = min(slot, max(room.ResumeWithin-v.Period, 0))
	}
	switch rest := v.From(c.next); {
	case c.placed && c.Terms.MaxLatency > media.DefaultBudget && len(rest) > 1 && now.Sub(rest[0].Born) > media.DefaultBudget:
		return now.Add(catchUpPatience), 0
	case !c.joined && c.Mover && !c.SentAhead && (c.Holds || c.Terms.Priority != 0) && c.awaited(v):
		return v.UsuallyWhole, slot
	case !c.joined && c.Mover && !c.Dark:
		return now, -moverLead
	case !c.joined && !c.State:
		return now, JoinPatience
	case c.Buffer > 0 && c.keepsUp(v, now):
		if !v.Open.CutAt.IsZero() {
			return now, -moverLead / 2 // a short second copy passes for keeping up, and must not delay a bridge
		}
		return now, -liveLead
	case c.Buffer > 0: // its second copy goes after those of whole groups, since its frames overtake them once it has caught up
		return now, catchUpPatience
	case latest == nil, c.State:
		return now, 0
	case len(rest) > 0:
		from = v.UsuallyWhole
	case c.SentAhead && len(v.Open.Batches) > 0 && v.Due.Sub(now) > batchGrain && calm:
		return v.Due, offset.Truncate(batchGrain)
	case c.Delivery == fanout.Ahead && len(v.Open.Batches) > 0, c.hasOwnBatches(v):
		from = v.Due
	case c.Delivery == fanout.Early && !v.FailedAt.IsZero(): // the second copies have no time to spare for these frames
		return later(now.Add(earlyPatience), v.UsuallyWhole.Add(min(v.Period, usualPeriod))), 0
	case c.Delivery == fanout.Early:
		return now.Add(earlyPatience), 0
	default:
		return now, 0
	}
	if v.ResumesWith == lite.At(c.next) {
		return from, min(slot, v.FailedAt.Add(room.ResumeTurn(slot)).Sub(from))
	}
	return from, offset
}

// ExpectedWait is the wait that would bring the latest group as early as a mover says that any has come.
func (c *Cursor) ExpectedWait(v *fanout.View) (wait time.Duration, stated bool) {
	age, stated := c.Terms.Pace()
	if g := v.Latest(); stated && g != nil && c.Notices {
		return max(g.Born.Add(age).Sub(v.UsuallyWhole), 0).Truncate(waitGrain), true
	}
	return 0, false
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
