package send

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
	"github.com/hitless/hitless/internal/transport"
)

// ending is what write does after the last frame.
type ending uint8

const (
	leaveOpen ending = iota
	leaveOpenConfirmed
	finishAtOnce
	// finishConfirmed finishes the group only when the viewer has read the rest of
	// it. A write returns when the kernel has the bytes, and buffers on the way can
	// hold seconds of them, so this is what keeps a slow reader within its budget.
	finishConfirmed
)

func endingFor(hold, confirm bool) ending {
	switch {
	case hold && confirm:
		return leaveOpenConfirmed
	case hold:
		return leaveOpen
	case confirm:
		return finishConfirmed
	}
	return finishAtOnce
}

// write sends those of frames that have not been sent, opening the group if need be.
// joined, unless it is nil, returns just those in one buffer.
func (s *Subscription) write(seq media.Seq, frames []media.Frame, joined func() []media.Frame, deadline time.Time, how ending) error {
	c := &s.cursor
	if now := time.Now(); !now.Before(deadline) {
		c.noteUnfit(now)
		return context.DeadlineExceeded
	}
	var head []byte
	opens := c.stream == nil
	if opens {
		s.markFirst(seq)
		s.dropBefore(seq)
		c.opened = lite.At(seq)
		if s.joining {
			s.peer.endWait(s.track.Key)
		}
		s.joining, s.since = false, time.Now()
		c.placed, c.next, c.seq = true, seq, seq
		stream, err := s.open(deadline)
		if err != nil {
			return err
		}
		s.keepOrder(stream)
		s.setStream(stream)
		head = s.request.AppendHeader(c.head[:0], seq)
	}
	frames, c.sent = s.encode(frames[c.sent:], joined), len(frames)
	size := 0
	for _, f := range frames {
		size += len(f)
	}
	_ = c.stream.SetWriteDeadline(deadline)
	if c.cleared != nil {
		err := s.unclog(func() error {
			defer func() { head = nil }()
			return c.stream.WriteConfirmed(head, nil)
		}, size)
		if err != nil {
			return err
		}
	}
	c.wroteAt, c.wrote = time.Now(), size
	s.bookLine(size)
	w := s.peer.sender.Gate.Meter.Send(s.peer.Session, size, s.prepaid, opens, lite.Bound(s.first.Load()) == lite.At(seq))
	s.prepaid = 0
	var err error
	switch how {
	case finishConfirmed:
		err = s.finishConfirmed(head, frames, deadline)
	case leaveOpenConfirmed:
		err = c.stream.WriteConfirmed(head, frames)
	case leaveOpen, finishAtOnce:
		err = c.stream.WriteFrames(head, frames, how == finishAtOnce)
	}
	if s.peer.sender.Gate.Meter.Done(w, err); err == nil {
		s.peer.sender.bytes.Add(uint64(size))
		if how >= finishAtOnce {
			s.chaseEnd(deadline)
		}
	}
	return err
}

// chaseEnd sends pings behind a FIN that has no time to be lost. On TCP a FIN can't be taken back, and a stock viewer
// has no check of its own. TCP resends a last packet only after 200 ms, but within a round trip if a later one arrives.
func (s *Subscription) chaseEnd(deadline time.Time) {
	const twoTimeouts, pings, spacing = 650 * time.Millisecond, 4, 8 * time.Millisecond
	if !s.owedSignal() || s.overQUIC() || time.Until(deadline) > twoTimeouts || s.track.Period() < twoTimeouts {
		return
	}
	go func() {
		time.Sleep(spacing)
		arrived := s.peer.Session.Mark()
		for range pings - 1 {
			if time.Sleep(spacing); arrived() {
				return
			}
			s.peer.Session.Mark()
		}
	}()
}

// writeRest sends what has not been sent of a whole group.
func (s *Subscription) writeRest(g *media.Group, v *fanout.View, how ending) error {
	deadline := s.deadline(g.Born)
	by := s.writeBy(deadline)
	if by.Before(deadline) && !s.overQUIC() {
		if err := s.writeParts(g, by); err != nil {
			return s.blame(err, deadline)
		}
	}
	var joined func() []media.Frame
	if s.cursor.stream == nil && g == v.Latest() {
		joined = v.Joined
	}
	return s.blame(s.write(g.Seq, g.Frames, joined, by, how), deadline)
}

// expired makes OpenUni fail rather than wait.
var expired = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// open opens a group's stream. It seldom has to wait, and only then pays for a timer.
func (s *Subscription) open(deadline time.Time) (transport.SendStream, error) {
	if stream, err := s.peer.Session.OpenUni(expired); err == nil {
		return stream, nil
	}
	s.peer.Session.Flush()
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	return s.peer.Session.OpenUni(ctx)
}

// unclog lets a group of size bytes begin once the viewer has read what was written of one that was given
// up, which await waits for. Bytes added behind those would be late too, and the next later still.
func (s *Subscription) unclog(await func() error, size int) error {
	c := &s.cursor
	// Only the mark tells a line that is still busy from an answer that is merely slow.
	began, clogged := time.Now(), !c.cleared() && !s.lineIsBlameless()
	if clogged {
		if err := await(); err != nil {
			return err
		}
	}
	c.cleared = nil
	if clogged && time.Since(began) > s.rtt+lastMile && c.wrote > 0 && !s.peer.sender.pauses.since(c.wroteAt) {
		// The line was busy until now. It is this slow, or it stalled: only a trial tells which.
		c.pace = time.Since(c.wroteAt).Seconds() / float64(c.wrote)
	}
	if s.owedSignal() && !s.lineIsBlameless() && c.pace*float64(size) > (signalLimit-time.Since(s.served)).Seconds() {
		return errTooSlow
	}
	return nil
}

// finishConfirmed makes no other track wait for short groups: they come so often that
// the others would have little of the line left. Their FIN is allowed what their frames took.
func (s *Subscription) finishConfirmed(head []byte, frames []media.Frame, deadline time.Time) error {
	c := &s.cursor
	if !s.shortGroups() {
		return c.stream.FinishConfirmed(head, frames)
	}
	if err := c.stream.WriteConfirmed(head, frames); err != nil {
		return err
	}
	if time.Until(deadline) < time.Since(c.wroteAt)-s.rtt {
		return context.DeadlineExceeded
	}
	return c.stream.Close()
}

// encode returns frames as the viewer wants them, in the shape that is cheapest to send.
func (s *Subscription) encode(frames []media.Frame, joined func() []media.Frame) []media.Frame {
	frames, differs := s.request.Encode(frames)
	if !differs && joined != nil && s.overQUIC() {
		return joined()
	}
	return frames
}
