package lastmile

import (
	"math/rand/v2"
	"time"

	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// routerQueue is how much a line's bottleneck buffers before it drops, as a home router does.
const routerQueue = 100 * time.Millisecond

// way is one direction of one viewer's line, which all its connections share.
type way struct {
	scenario.ViewerLine
	rng  *rand.Rand
	free time.Time // when the bottleneck has sent all that it holds
	last time.Time // when the latest packet arrives
}

// pass returns when a packet that comes now arrives, or false if it is lost.
// Jitter doesn't reorder packets.
func (w *way) pass(now time.Time, size int) (time.Time, bool) {
	if w.free.Before(now) {
		w.free = now
	}
	if w.free.Sub(now) > routerQueue {
		return time.Time{}, false
	}
	w.free = w.free.Add(w.Rate.Time(size))
	if w.rng.Float64() < float64(w.Loss) {
		return time.Time{}, false
	}
	if at := w.free.Add(w.RTT/2 + time.Duration(w.rng.Float64()*float64(w.Jitter)/2)); at.After(w.last) {
		w.last = at
	}
	return w.last, true
}
