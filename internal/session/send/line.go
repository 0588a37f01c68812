package send

import (
	"context"
	"errors"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
	"github.com/hitless/hitless/internal/transport"
)

// Bytes that have been written cannot be taken back. So where a slow line would
// make them hold up something that matters more, one part in so many goes first.
const (
	resendTrial = 4
	firstTrial  = 8
)

// framesFor returns how many frames it takes to pass size bytes, or 0 if they all do not.
func framesFor(frames []media.Frame, size int) int {
	for i, f := range frames {
		if size -= len(f); size < 0 {
			return i + 1
		}
	}
	return 0
}

// trial sends the first part of a group, and returns how long the rest will take.
func (s *Subscription) trial(seq media.Seq, part []media.Frame, size int, deadline time.Time) (time.Duration, error) {
	c := &s.cursor
	if err := s.write(seq, part, nil, deadline, leaveOpenConfirmed); err != nil {
		return 0, err
	}
	return c.predict(time.Since(c.wroteAt)-s.rtt, size), nil
}

// discountAnswer corrects a trial by the time that an answer takes on the empty line.
// On a busy machine that is far more than the round trip, and a trial multiplies it.
func (s *Subscription) discountAnswer(size int) (time.Duration, error) {
	c, asked := &s.cursor, time.Now()
	err := c.stream.WriteConfirmed(nil, nil)
	return c.predict(asked.Sub(c.wroteAt)-max(time.Since(asked), s.rtt), size), err
}

// predict takes the line's time for the latest write, and returns its time for the rest of size.
func (c *cursor) predict(took time.Duration, size int) time.Duration {
	c.pace = max(took, 1).Seconds() / float64(max(c.wrote, 1))
	return time.Duration(c.pace * float64(size-c.wrote) * float64(time.Second))
}

// secondCopyInDoubt reports whether a group that was cut has too little of its
// budget left for a line that only just carries the track.
func (s *Subscription) secondCopyInDoubt(born time.Time) bool {
	return s.cursor.again && !s.track.IsState && time.Until(s.deadline(born)) < s.track.Look().Period*5/4
}

// tryResend fails if a streaming viewer's line is better left to the next group.
// A copy that is just too late costs the viewer two seconds, so it errs that way,
// unless the next group would itself come too long after the fault.
func (s *Subscription) tryResend(seq media.Seq, part []media.Frame, size int, born time.Time) error {
	const nextLate = 400 * time.Millisecond
	if len(part) == 0 {
		return nil
	}
	deadline := s.deadline(born)
	rest, err := s.trial(seq, part, size, deadline)
	doubt := rest / 16
	if next := born.Add(2*s.track.Look().Period + nextLate); next.Sub(s.cursor.stalled) > fanout.ResumePromise {
		doubt = -doubt
	}
	if err == nil && rest+doubt > time.Until(deadline) {
		return context.DeadlineExceeded
	}
	return err
}

// tryLine fails if a whole group would be late and would hold up what matters more: the
// next group of a joiner, of a streaming viewer or of one who has just lost a group, or the
// signal that a stock viewer will be owed. It tries a part of the group, which the viewer must be able to take back.
func (s *Subscription) tryLine(g *media.Group) error {
	c, deadline := &s.cursor, s.deadline(g.Born)
	if c.stream != nil || s.track.IsState || s.lineIsBlameless() {
		return nil
	}
	if s.delivery == fanout.Early && !s.joining && (c.pace == 0 || s.secondCopyInDoubt(g.Born)) {
		return s.tryResend(g.Seq, g.Frames[:len(g.Frames)/resendTrial], g.Size, g.Born)
	}
	if c.took > 0 || g.Size <= fanout.SmallGroup || s.overQUIC() { // there a reset takes the bytes back
		return nil
	}
	lateJoiner := s.joinsLate(deadline)
	behind := c.cleared != nil && s.delivery != fanout.Early && !c.cleared()
	part := framesFor(g.Frames[:len(g.Frames)-1], g.Size/firstTrial)
	if part == 0 || !lateJoiner && !behind && !s.owedSignal() {
		return nil
	}
	judge := func(rest time.Duration) error {
		switch left := time.Until(deadline); {
		case rest <= left:
		case s.owedSignal() && rest > s.untilSignal():
			return errTooSlow
		case lateJoiner, behind && rest > left*9/8:
			return context.DeadlineExceeded
		}
		return nil
	}
	verdict, err := s.judgeTrial(g, part, g.Size, judge)
	if err != nil || verdict == nil {
		return err
	}
	// Slow start, or one lost packet, can make a trial several times too slow. So before the
	// viewer loses what it is owed, the next part is tried too, if that holds up nothing.
	spare := time.Until(deadline)
	if errors.Is(verdict, errTooSlow) {
		spare = s.untilSignal()
	}
	more := framesFor(g.Frames[part:len(g.Frames)-1], g.Size/firstTrial)
	if more == 0 || lateJoiner || time.Since(c.wroteAt) > spare {
		return verdict
	}
	if second, err := s.judgeTrial(g, part+more, g.Size-c.wrote, judge); err == nil {
		return second
	}
	return verdict
}

// joinsLate reports whether a joiner's first group has too little of its budget left to go without a trial.
// A stream suits lines that take nearly a period for a group, where one that fails costs the next too.
func (s *Subscription) joinsLate(deadline time.Time) bool {
	period := s.track.Look().Period
	least := period * 5 / 8
	if s.delivery == fanout.Early {
		least = period * 7 / 8
	}
	return !s.cursor.placed && time.Until(deadline) < least
}

// judgeTrial sends g up to a frame, and returns what judge makes of the time that the rest of size will take.
func (s *Subscription) judgeTrial(g *media.Group, end, size int, judge func(rest time.Duration) error) (verdict, err error) {
	rest, err := s.trial(g.Seq, g.Frames[:end], size, s.deadline(g.Born))
	if s.peer.sender.pauses.since(s.cursor.wroteAt) {
		s.cursor.pace = 0
		return nil, err
	}
	if err == nil && judge(rest) != nil {
		rest, err = s.discountAnswer(size)
	}
	return judge(rest), err
}

// checkPacing restarts TCP's search for the line's rate, if the kernel has settled on much less than the line
// has carried. On a lossy line BBR now and then ends its start-up at a quarter of the rate, and
// since it sends only in bursts it takes several groups to recover.
func (s *Subscription) checkPacing() {
	const least = 0.7 // BBR itself goes down to three quarters, to drain a queue
	c := &s.cursor
	if tcp, ok := s.peer.Session.(interface{ RestartBelow(rate float64) bool }); ok && c.carried > 0 && tcp.RestartBelow(least*c.carried) {
		c.carried = 0 // the line may really have slowed
	}
}

// trustsLine reports whether a group may be finished without a round trip to a viewer
// that checks ages itself: the line has been quick, or there is time to spare for a
// mover's first group or a small one.
func (s *Subscription) trustsLine(g *media.Group) bool {
	const untried = 250 * time.Millisecond
	took := s.cursor.took
	if s.resumesWith(g.Seq) || s.joining && g.Size <= fanout.SmallGroup {
		took = untried
	}
	short := g.Size <= fanout.SmallGroup && s.peer.sender.scheduler.saturated.Load() // of CPU, and the round trip would treble the cost
	return s.peer.Notices.Taken() && (took > 0 && took < time.Until(s.deadline(g.Born))/4 || short)
}

// resumesWith reports whether seq is a mover's first group. Its first bytes may have gone ahead while this relay fetched it.
func (s *Subscription) resumesWith(seq media.Seq) bool {
	return s.terms.Start != 0 && (s.joining || lite.Bound(s.first.Load()) == lite.At(seq))
}

// hurries reports whether a group that follows a failover has no time for the round trip that
// confirms it. A line that has been timed as slow needs all of the budget. On any other TCP line the
// promise to resume is at risk if loss makes the group take twice as long as the last.
func (s *Subscription) hurries(g *media.Group, v *fanout.View) bool {
	const worthSaving = 20 * time.Millisecond
	took := s.cursor.took
	switch {
	case v.FailedAt.IsZero() || g != v.Latest() || s.joining:
		return false
	case s.line >= slowLine:
		return true
	case s.overQUIC() || s.rtt < worthSaving:
		return false
	}
	return took > 0 && took < time.Until(s.deadline(g.Born))*2/3 && time.Since(v.FailedAt)+2*took > fanout.ResumePromise
}

// keepOrder makes a new group finish after the last. On QUIC that holds the end of a
// group shorter than a round trip for up to two, which a client that takes notices
// is spared: it puts groups in order itself.
func (s *Subscription) keepOrder(stream transport.SendStream) {
	// Only a queue makes a round trip half as long as this, and then the order is most at risk.
	const neverShort = 500 * time.Millisecond
	if !s.peer.Notices.Taken() || !s.shortGroups() || s.track.Look().Period >= neverShort {
		stream.JoinSeries(s.id, transport.Code(lite.CodeStale))
	}
}

func (s *Subscription) shortGroups() bool {
	period := s.track.Look().Period
	return period > 0 && period < 2*s.rtt
}

// earnCredit follows a confirmed group. A round trip for each would hold back groups
// that are shorter than one, so on a line that keeps up the next few share it.
func (s *Subscription) earnCredit() {
	c, period := &s.cursor, s.track.Look().Period
	if c.credit = 0; period > 0 && s.shortGroups() && c.took < s.rtt+period {
		c.credit = int(2 * s.rtt / period)
	}
}

// creditRounds is how many round trips of its budget a group must have left to go unconfirmed.
const creditRounds = 8

func (s *Subscription) spendCredit(g *media.Group) bool {
	if s.cursor.credit == 0 || time.Until(s.deadline(g.Born)) < creditRounds*s.rtt {
		return false
	}
	s.cursor.credit--
	return true
}
