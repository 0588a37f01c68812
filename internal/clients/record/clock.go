package record

import (
	"sync/atomic"
	"time"
)

// A clock is the machine's, unless a channel's recording and its publisher agree on another time. So one recorder's
// wrong clock neither begins runs nor removes groups. See journal/bugs/recorder-wrong-clock.md.
type clock struct {
	machine  func() time.Time
	outvoted atomic.Pointer[correction]
}

// A correction is a date, and when it was by the monotonic clock.
type correction struct{ date, at time.Time }

// ahead returns how far the machine's time is ahead of the channel's.
func (c *clock) ahead() time.Duration {
	if k := c.outvoted.Load(); k != nil {
		return c.machine().Sub(k.date.Add(time.Since(k.at)))
	}
	return 0
}

func (c *clock) now() time.Time { return c.machine().Add(-c.ahead()) }

// set takes what a recorded group has shown ahead to be, and reports whether the machine's time is wrong.
func (c *clock) set(ahead time.Duration) bool {
	if ahead.Abs() <= maxSlip {
		c.outvoted.Store(nil)
		return false
	}
	if (ahead - c.ahead()).Abs() > maxSlip { // or else it would follow the feed's drift, and hide that
		c.outvoted.Store(&correction{c.machine().Add(-ahead), time.Now()})
	}
	return true
}
