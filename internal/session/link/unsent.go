package link

import (
	"time"

	"github.com/hitless/hitless/internal/transport/socket"
)

// The gauge learns of a narrow link only from a backlog, since a token bucket passes live frames as a wide link does. So a
// lane with a backlog also asks its socket what is unsent, and leaves it no more than the lane usually delivers in unsentFor.
const (
	unsentFor, leastUnsent = 100 * time.Millisecond, 8 << 10
	// maxUnsent is the socket's own limit.
	maxUnsent = 64 << 10
)

// A socketWatch bounds what waits in a lane's socket during one backlog.
type socketWatch struct {
	stack   socket.Stack
	allowed int // 0 between backlogs
	full    bool
}

// room returns how much to write, given the lane's rate in bytes a second. If that is 0, the lane must ask again soon.
func (w *socketWatch) room(rate float64) int {
	if w.allowed = max(w.allowed, leastUnsent, int(min(rate*unsentFor.Seconds(), maxUnsent))); w.allowed >= maxUnsent {
		return unlimited
	}
	unsent := w.stack.Unsent()
	if w.full && unsent == 0 {
		w.allowed *= 2 // it ran dry during that short wait
	}
	if w.full = unsent >= w.allowed; w.full {
		return 0
	}
	return w.allowed
}
