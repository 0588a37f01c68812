package cursor

import (
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/session/fanout"
)

const (
	// stallNoticed is how long after a group was due its source may yet turn out to have stalled.
	stallNoticed = 300 * time.Millisecond
	// leastHeadStart is the shortest time for a group at which a line may need one. A standby lags
	// by up to 500 ms, so a quicker line has time for the group twice over.
	leastHeadStart = 250 * time.Millisecond
)

// takesBatches reports whether bytes go ahead yet. A newcomer starts with a whole group, at once.
func (c *Cursor) takesBatches() bool {
	return c.Delivery == fanout.Ahead && !c.Unbatched && c.placed && c.Notices
}

// Lead returns how long before the promise to resume runs out the viewer needs a head start, or 0.
//
// A fault at the start of a 2 s group leaves a second of that promise for the standby's lag and the viewer's line.
// Where that is too little for what is usually sent at a group's end, the standby's frames go as they come.
// The standby may fail too, so that is only for a viewer who can take frames back.
func (c *Cursor) Lead() time.Duration {
	if !c.takesFramesBack() {
		return 0
	}
	return c.lead
}

// NeedsHeadStart reports whether a viewer with some Lead must be given the open group's frames now.
func NeedsHeadStart(lead time.Duration, v *fanout.View, now time.Time) bool {
	if lead == 0 || len(v.Open.Frames) == 0 {
		return false
	}
	left, ok := v.LeftToResume(now)
	return ok && left <= lead
}

// takesFrames reports whether the open group's go as they come.
func (t *Turn) takesFrames() bool {
	return t.Delivery == fanout.Early || !t.endAt.IsZero() || NeedsHeadStart(t.Lead(), &t.View, t.now)
}

// takesOpen reports whether the open group has anything that the viewer is sent yet.
func (t *Turn) takesOpen() bool {
	return len(t.View.Open.Frames) > 0 && t.takesFrames() || len(t.View.Open.Batches) > 0 && t.takesBatches()
}

// sendOpen sends more of the open group, and reports whether it does.
func (t *Turn) sendOpen() bool {
	o, p := &t.View.Open, &t.Parcel
	*p = Parcel{Seq: o.Seq, Born: o.Born, frames: o.Frames, size: groupSize(&t.View)}
	switch {
	case !t.takesFrames():
		if !t.planBatch() {
			return false
		}
	case t.Delivery != fanout.Early && t.endAt.IsZero():
		// It ends as near to the usual time as the promise allows, since a player that goes by its earliest group would take
		// every later one for late. The end may be lost once, and TCP then waits for 200 ms and a swollen round trip.
		const repairTrips = 3
		t.checkPacing()
		t.endAt = earlier(t.View.Due.Add(t.took), t.View.FailoverAt.Add(room.ResumeWithin-repairTrips*t.host.MinRTT()))
	case !t.writing:
		if t.secondCopyInDoubt() && !t.planResend(framesFor(o.Frames, p.size/resendTrial)) {
			return false // the rest of the copy is on its way here
		}
		t.brokeOff = time.Time{}
		t.do(Action{Kind: Announce, At: t.View.Due})
	case t.sent == len(o.Frames):
		return false
	}
	t.attempt = o.Attempt
	t.proceed()
	return true
}

// planBatch cuts the Parcel down to one batch, and reports whether that goes now. One at a time
// lets other viewers' ends go between them, and leaves little on the line when a source dies.
func (t *Turn) planBatch() bool {
	o, p := &t.View.Open, &t.Parcel
	b := o.NextBatch(t.sent)
	if b == nil || !t.lineTakes(b) {
		return false
	}
	// A group that has just begun is always tried, since the line may have got faster.
	if behind := !o.CutAt.IsZero() || t.now.Sub(o.Born) > t.View.Period/2; behind && !t.writing && t.tooLateForLine(o.Born, p.size) {
		t.next, t.failedAt = o.Seq+1, o.CutAt
		t.Result.Skipped++
		return false
	}
	// A line that seems slow is timed again with each group, since a crowd may have slowed its first batches.
	// A mover's first has no time for that, and its connection is still starting slowly.
	line := t.lineTime(&t.View)
	untimed := t.Line.timings < lineTimings && (line == 0 || line >= quickLine)
	if t.SentAhead && !t.resumes() && (untimed || !t.writing && line > slowLine/2 && o.CutAt.IsZero()) {
		p.then, p.timed = Confirm, true
	}
	p.frames, t.Result.More = o.Frames[:b.End], b.End < o.Batches[len(o.Batches)-1].End
	return true
}

// lineTakes reports false if a batch would still be on a slow line when that
// is needed: for the end that is held, or for a second copy after a fault at the group's end.
func (t *Turn) lineTakes(b *fanout.Batch) bool {
	if !t.onSlowLine() {
		return true
	}
	v, held := &t.View, t.now.Before(t.heldUntil)
	through := t.Line.arrival(b.Size, groupSize(v), t.now)
	switch {
	case !v.Open.CutAt.IsZero() || !t.failedAt.IsZero(): // the fault has come, and the line must not rest
	case held && through.After(t.heldUntil):
		t.wake(t.heldUntil)
		return false
	case t.now.Before(v.Due.Add(stallNoticed)) && through.After(v.Due):
		return false
	}
	return true
}
