package viewer

import (
	"sync"
	"time"
)

// What a client's arrival costs a fast core, with and without its handshake.
const joinCost, refusalCost = time.Millisecond, 200 * time.Microsecond

// usage is how busy the cores are with what lasts. Arrivals are left out: they pass,
// and a crowd that is turned away for its own handshakes only comes back.
type usage struct {
	read  func() (busy, observed time.Duration) // nil if nothing measures
	cores int

	mu             sync.Mutex
	busy, observed time.Duration // at the start of this interval
	last           float64       // the share in the one before
}

// share returns the share of the cores in use, given the counts of arrivals so far.
func (u *usage) share(joins, refusals uint64) float64 {
	if u.read == nil {
		return 0
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	busy, observed := u.read()
	if interval := observed - u.observed; interval >= recentInterval {
		busy -= (time.Duration(joins)*joinCost + time.Duration(refusals)*refusalCost) / time.Duration(u.cores)
		u.last = max((busy-u.busy).Seconds()/interval.Seconds(), 0)
		u.busy, u.observed = busy, observed
	}
	return u.last
}
