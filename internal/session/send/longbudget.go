package send

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
)

// Only a turn can give a signal, and on TCP that waits behind all that has been written. The default
// budget ends a write in time for both. A longer one does not, so the writes must see to it themselves.

// writeBy returns when writes that begin now must end. A line that takes no more than a period for a group is never cut short.
func (s *Subscription) writeBy(deadline time.Time) time.Time {
	if s.terms.MaxLatency <= media.DefaultBudget || !s.owedSignal() {
		return deadline
	}
	period := s.track.Period()
	return earlier(deadline, time.Now().Add(max(s.untilSignal(), media.DefaultBudget, period)))
}

// blame returns errTooSlow for a write that writeBy has ended before its deadline, and otherwise err.
func (s *Subscription) blame(err error, deadline time.Time) error {
	timedOut := errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded)
	if timedOut && s.terms.MaxLatency > media.DefaultBudget && s.owedSignal() && time.Now().Before(deadline) && !s.peer.sender.pauses.since(s.served) {
		return errTooSlow
	}
	return err
}

// writeParts sends all but the last part of g, each once the viewer has read all but the one before.
// That keeps the line busy, and leaves about a quarter of a group for a signal to wait behind.
func (s *Subscription) writeParts(g *media.Group, by time.Time) error {
	const parts = 8
	c := &s.cursor
	for before := func() bool { return true }; ; {
		over := framesFor(g.Frames[c.sent:], max(g.Size/parts, fanout.SmallGroup))
		n := max(over-1, 1)
		if over == 0 || c.sent+n == len(g.Frames) {
			return nil
		}
		if err := s.write(g.Seq, g.Frames[:c.sent+n], nil, by, leaveOpen); err != nil {
			return err
		}
		read := s.peer.Session.Mark()
		// If two more parts at that pace would be late, the line is left to empty. It may only have stalled.
		if 2*s.await(before, by) >= time.Until(by) && s.await(read, by) >= time.Until(by) {
			return context.DeadlineExceeded
		}
		before = read
	}
}

// await waits for a mark to be passed, until by at the latest, and returns how long that took.
func (s *Subscription) await(passed func() bool, by time.Time) time.Duration {
	const poll = 10 * time.Millisecond
	began := time.Now()
	for _, over := s.stopped(); !over && !passed() && time.Now().Before(by); _, over = s.stopped() {
		time.Sleep(poll)
	}
	return time.Since(began)
}
