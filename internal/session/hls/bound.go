package hls

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

// bound says how long a request may wait. Unlike a context with a deadline, it costs nothing until it has to.
type bound struct {
	request context.Context
	by      time.Time
	// hurried rules out a wait that would only make a playlist fresher. Its player would dial for its segments meanwhile.
	hurried bool
}

func (b bound) until(t time.Time) bound {
	if t.Before(b.by) {
		b.by = t
	}
	return b
}

func (b bound) within(d time.Duration) bound { return b.until(time.Now().Add(d)) }

func (b bound) passed() bool { return time.Until(b.by) <= 0 || b.request.Err() != nil }

// await waits for a change, but not past the bound. To see whether the client has left is worth its cost only in a long wait.
func (b bound) await(changed <-chan struct{}) {
	transport.KeptWaiting(b.request)
	var gone <-chan struct{}
	left := time.Until(b.by)
	if left > longestBlock {
		gone = b.request.Done()
	}
	timer := time.NewTimer(left)
	defer timer.Stop()
	select {
	case <-changed:
	case <-timer.C:
	case <-gone:
	}
}
