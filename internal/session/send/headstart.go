package send

import (
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/session/fanout"
)

// A fault at the start of a 2 s group leaves a second of the promise to resume for the standby's
// lag and the viewer's line. Where that is too little for what the viewer is usually sent at a group's
// end, be that all of it or a last batch, it is given a head start: the standby's frames go as they
// come, from the latest moment that leaves the line its time. The standby may fail too, so that is
// only for a viewer who can take frames back.

const (
	// leastHeadStart is the shortest time for a group at which a line may need one. A standby lags
	// by up to 500 ms, so a quicker line has time for the group twice over.
	leastHeadStart = 250 * time.Millisecond
	// lossAllowance is the most that is added to a line's time for lost packets. At 80 ms and
	// 1% loss the slowest of 1,000 groups takes about this much longer than the quickest.
	lossAllowance = 700 * time.Millisecond
)

// noteLineTime takes the time that a group has just needed once it was whole. One quick group says little of a lossy line.
func (s *Subscription) noteLineTime(took time.Duration) {
	need := time.Duration(s.lineNeeds.Load()) * 7 / 8
	if took >= leastHeadStart {
		need = max(need, s.waited+took+min(took, lossAllowance))
	} else if need < 2*leastHeadStart {
		need = 0
	}
	s.lineNeeds.Store(int64(need))
	s.cursor.quick = [2]bool{took < leastHeadStart && s.delivery == fanout.Whole, s.cursor.quick[0]}
}

// needsHeadStart reports whether the line must be given the open group's frames now. Any goroutine may ask.
func (s *Subscription) needsHeadStart(v *fanout.View, now time.Time) bool {
	left, ok := v.LeftToResume(now)
	return ok && s.takesFramesBack() && len(v.Open.Frames) > 0 && left <= time.Duration(s.lineNeeds.Load())
}

// hasHeadStart reports whether the group under way has had one.
func (s *Subscription) hasHeadStart() bool { return s.cursor.stream != nil && !s.cursor.endAt.IsZero() }

// sendHeadStart sends the frames of the open group that have not been sent.
func (s *Subscription) sendHeadStart(v *fanout.View) {
	c, o := &s.cursor, &v.Open
	if !s.hasHeadStart() {
		s.checkPacing()
		c.attempt, c.endAt = o.Attempt, s.headStartEnd(v)
	} else if c.sent == len(o.Frames) {
		return
	}
	if err := s.write(o.Seq, o.Frames, nil, s.deadline(o.Born), leaveOpen); err != nil {
		s.giveUp(o.Seq, err)
	}
}

// headStartEnd returns when to end a group that has a head start. That is as near to the usual time as
// the promise allows, since a player that goes by its earliest group would take every later one for late.
func (s *Subscription) headStartEnd(v *fanout.View) time.Time {
	// The end may be lost once. TCP then waits for 200 ms and a round trip, which its queue has swollen.
	const repairTrips = 3
	latest := v.FailoverAt.Add(room.ResumeWithin - repairTrips*s.peer.Session.Progress().MinRTT)
	return earlier(v.Due.Add(s.cursor.took), latest)
}
