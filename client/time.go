package client

import (
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/policy/move"
)

// clocks reads the monotonic clock, which stands still while the machine sleeps, and the
// wall clock, which does not. Nil means the system's.
type clocks func() (steady, wall time.Time)

func (c clocks) read() (steady, wall time.Time) {
	if c != nil {
		return c()
	}
	now := time.Now()
	return now, now.Round(0)
}

func (c clocks) steady() time.Time {
	now, _ := c.read()
	return now
}

// epoch is the zero of a move.Policy's clock.
type epoch struct {
	zero   time.Time
	clocks clocks
}

// newEpoch lies a moment back, since a time of 0 in an event means none.
func newEpoch(c clocks) epoch { return epoch{c.steady().Add(-time.Second), c} }

func (e epoch) millis(t time.Time) move.Time { return millis(t.Sub(e.zero)) }

func (e epoch) now() move.Time { return e.millis(e.clocks.steady()) }

// time returns the zero time for move.Never, and for what is before the epoch.
func (e epoch) time(t move.Time) time.Time {
	if t >= move.Never || t < 0 {
		return time.Time{}
	}
	return e.zero.Add(duration(t))
}

func millis(d time.Duration) move.Time { return move.Time(d / time.Millisecond) }

func duration(t move.Time) time.Duration { return time.Duration(t) * time.Millisecond }

// moment is a move.Time that needs no lock.
type moment struct{ at atomic.Int64 }

func (m *moment) load() move.Time            { return move.Time(m.at.Load()) }
func (m *moment) swap(t move.Time) move.Time { return move.Time(m.at.Swap(int64(t))) }

// earlier returns the earlier of two deadlines, where the zero time means none.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
