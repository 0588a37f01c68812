package viewer

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

const (
	// What a client's arrival costs a fast core, with and without its handshake,
	joinCost, refusalCost = time.Millisecond, 100 * time.Microsecond
	// and what QUIC adds to a handshake, and to a subscription that is refused.
	quicJoinCost, quicRefusalCost = 1300 * time.Microsecond, 300 * time.Microsecond
	// viewerCost is the share of a core that a viewer is taken to need until it has
	// been measured. Without it a waiting crowd would all get in between two readings.
	viewerCost = 1.0 / 10_000
)

// usage is how busy the cores are with what lasts. Arrivals are left out: they pass,
// and a crowd that is turned away for its own handshakes only comes back.
type usage struct {
	read   func() time.Duration // nil if nothing measures
	cores  int
	onQUIC atomic.Int64 // what arrivals have cost more there

	mu       sync.Mutex
	began    time.Time     // this interval
	spent    time.Duration // by then, arrivals aside
	viewers  int64         // then
	measured float64       // the share, smoothed
	covered  float64       // how many viewers that was for
}

// arrived takes something that costs a core more on QUIC than the counts given to share allow for.
func (u *usage) arrived(kind transport.Kind, more time.Duration) {
	if kind == transport.QUIC || kind == transport.WebTransport {
		u.onQUIC.Add(int64(more))
	}
}

// share returns the share of the cores in use, given the counts of arrivals so far
// and the number of viewers now.
func (u *usage) share(joins, refusals uint64, viewers int64) float64 {
	if u.read == nil {
		return 0
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if interval := time.Since(u.began); interval >= recentInterval {
		spent := u.read() - time.Duration(u.onQUIC.Load()) - time.Duration(joins)*joinCost - time.Duration(refusals)*refusalCost
		weight := min(interval.Seconds()/(2*recentInterval).Seconds(), 1)
		u.measured += weight * (max((spent-u.spent).Seconds()/interval.Seconds()/float64(u.cores), 0) - u.measured)
		u.covered += weight * (float64(u.viewers+viewers)/2 - u.covered)
		u.began, u.spent, u.viewers = u.began.Add(interval), spent, viewers
	}
	return max(u.measured+(float64(viewers)-u.covered)*viewerCost/float64(u.cores), 0)
}
