package send

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
)

// A stock player shows frames as they come, so a group that is opened and then misses its budget has done
// harm. Where padding cannot time the line first, a group that is unlikely to be through in time is not opened.

// untriedNeeds returns how much of its budget the newest group must have left to be opened for a stock viewer.
func (s *Subscription) untriedNeeds(g *media.Group, v *fanout.View) time.Duration {
	// A group that is whole this much later than usual has been held up, by a fault that may cost a group.
	const heldUp = 100 * time.Millisecond
	c := &s.cursor
	lineTime := func(pace float64) time.Duration { return time.Duration(pace * float64(g.Size) * float64(time.Second)) }
	switch {
	case s.takesFramesBack() || g.Size <= fanout.SmallGroup:
		return 0
	case c.placed && c.carried > 0 && v.WholeAt.Sub(v.UsuallyWhole) > heldUp:
		return lineTime(min(c.pace, 1/c.carried)) // the best that the line has done
	case c.placed || !s.overQUIC() || !v.WholeAt.Before(s.since) || time.Until(v.Due) > starvation:
		return 0
	}
	// QUIC has no padding that a client would take. The joiner waits for the next group, unless its last channel showed a quick line.
	need := v.Period * 5 / 8
	if pace := s.peer.linePace.Load(); pace != nil {
		need = min(need, 2*lineTime(*pace))
	}
	return need
}
