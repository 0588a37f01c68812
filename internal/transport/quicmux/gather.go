package quicmux

import (
	"sync/atomic"
	"time"
)

// Left alone, the library makes a packet of each small write: an idle core takes the connection's
// goroutine at once. So the controller refuses packets while more is known to be coming.
// Acknowledgements still go when they are due.

// opening lets a session's first messages, which half a dozen goroutines write, share packets.
type opening struct {
	until atomic.Pointer[time.Time] // nil if no packet has to wait
}

// wait keeps packets back for a time from now.
func (o *opening) wait(pause time.Duration) { o.until.Store(new(time.Now().Add(pause))) }

// left is how much longer packets wait.
func (o *opening) left() time.Duration {
	until := o.until.Load()
	if until == nil {
		return 0
	}
	left := time.Until(*until)
	if left <= 0 {
		o.until.CompareAndSwap(until, nil)
	}
	return max(left, 0)
}
