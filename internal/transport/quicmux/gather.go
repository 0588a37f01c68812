package quicmux

import (
	"sync/atomic"
	"time"
)

// Left alone, the library makes a packet of each small write: an idle core takes the connection's
// goroutine at once. So the controller refuses packets while more is known to be coming.
// Acknowledgements still go when they are due.

// hold is the state of Session.Hold.
type hold struct {
	holding atomic.Bool
	refused atomic.Bool // a packet, which Flush must ask for again
}

func (s *session) Hold() { s.hold.holding.Store(true) }

func (s *session) Flush() {
	if s.hold.holding.Swap(false) && s.hold.refused.Swap(false) {
		wake(s.conn)
	}
}

// refuses reports whether a packet must wait for Flush.
func (h *hold) refuses() bool {
	if !h.holding.Load() {
		return false
	}
	h.refused.Store(true)
	return h.holding.Load() // Flush may have come between
}

// opening lets a session's first messages, which half a dozen goroutines write, share packets.
type opening struct {
	pause time.Duration
	until atomic.Pointer[time.Time] // nil if no packet has to wait
}

// wait keeps packets back for so many pauses from now.
func (o *opening) wait(pauses int) {
	if o.pause > 0 {
		o.until.Store(new(time.Now().Add(time.Duration(pauses) * o.pause)))
	}
}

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
