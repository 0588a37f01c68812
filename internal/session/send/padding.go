package send

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
)

// padder is a session on TCP. See qmux.Session.Pad.
type padder interface {
	Pad(size int, by time.Time) error
}

// takesFramesBack reports whether the viewer has said that it can do without a group of which it has
// had a part. A stock player shows frames as they come.
func (s *Subscription) takesFramesBack() bool {
	return s.delivery != fanout.Whole || s.peer.Notices.Taken()
}

// tryPadding is tryLine for a viewer who cannot take frames back. It times the line with padding,
// and fails unless all of g can follow in time.
func (s *Subscription) tryPadding(g *media.Group) error {
	c, deadline := &s.cursor, s.deadline(g.Born)
	line, ok := s.peer.Session.(padder)
	if !ok || c.took > 0 || g.Size <= fanout.SmallGroup || s.overQUIC() || s.lineIsBlameless() {
		return nil
	}
	if c.cleared != nil {
		if err := s.unclog(func() error { return line.Pad(0, s.writeBy(deadline)) }, g.Size); err != nil {
			return s.blame(err, deadline)
		}
	}
	// A tight line has no time for both, so the padding that cost it the last group stands for this one.
	fits := func() bool { return c.padded*float64(g.Size) <= time.Until(deadline).Seconds() }
	lateJoiner := s.joinsLate(deadline)
	for try := 0; c.padded == 0 || !fits(); try++ {
		// Slow start, or one lost packet, can make a trial several times too slow. So there is a second, if that holds up nothing.
		if try > 0 {
			verdict, spare := context.DeadlineExceeded, time.Until(deadline)
			if c.padded*float64(g.Size) > s.untilSignal().Seconds() {
				verdict, spare = errTooSlow, s.untilSignal()
			}
			if try > 1 || lateJoiner || time.Since(c.wroteAt) > spare {
				return verdict
			}
		}
		if err := s.timePadding(line, g.Size, deadline); err != nil {
			return err
		}
	}
	c.padded = 0
	return nil
}

// timePadding measures the line's pace with padding, for a group of size bytes.
func (s *Subscription) timePadding(line padder, size int, deadline time.Time) error {
	c, sender := &s.cursor, s.peer.sender
	c.wroteAt, c.wrote = time.Now(), size/firstTrial
	w := sender.Gate.Meter.Send(s.peer.Session, c.wrote, s.prepaid, false, s.joining)
	s.prepaid = 0
	err := line.Pad(c.wrote, s.writeBy(deadline))
	sender.Gate.Meter.Done(w, err)
	took, answer := time.Since(c.wroteAt), s.rtt
	if err == nil && (took-answer)*firstTrial > time.Until(deadline) { // as in discountAnswer
		err = line.Pad(0, s.writeBy(deadline))
		answer = max(answer, time.Since(c.wroteAt)-took)
	}
	if err != nil {
		return s.blame(err, deadline)
	}
	if sender.pauses.since(c.wroteAt) {
		return context.DeadlineExceeded
	}
	c.predict(took-answer, size)
	c.padded = c.pace
	return nil
}
