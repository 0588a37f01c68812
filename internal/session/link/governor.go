package link

import (
	"sync"
	"time"
)

const (
	firstBurstRate = 50e6      // bytes a second, until the path has shown its own
	leastFlight    = 256 << 10 // bytes
	queueEvidence  = 20 * time.Millisecond
	governorPoll   = 2 * time.Millisecond
	// limitLasts is how long a limit is kept after it last held a burst back. The queue that lowered it may have been another's.
	limitLasts = 30 * time.Second

	// What may be in flight, as a multiple of what the path delivers in a round
	// trip: until a queue has shown where the path's rate ends, and afterwards.
	searchGain, steadyGain = 2, 1.25
)

// A flight is what TCP knows of a link's media lanes, taken together.
type flight struct {
	bytes     int           // written and not known to have arrived
	delivered int64         // bytes, ever
	queueing  time.Duration // how far the round trip is above its least
}

// A governor holds bursts back when they would fill a router's queue, where
// live frames can't pass them. Each lane's own window is kept wide open, so
// together they would overrun a narrow path.
type governor struct {
	roundTrip time.Duration // TCP's least; a short path is not governed
	measure   func() flight

	mu        sync.Mutex
	gain      float64
	limit     int           // on bytes in flight
	allowance int           // what is left of it since the last poll
	owed      int           // bytes that bursts may send before the next sample, whatever is in flight
	heldAt    time.Duration // when the limit last held a burst back
	polledAt  time.Duration
	sampledAt time.Duration
	delivered int64 // at sampledAt
}

func newGovernor(roundTrip time.Duration, measure func() flight) *governor {
	return &governor{roundTrip: roundTrip, measure: measure, gain: searchGain, limit: int(firstBurstRate * roundTrip.Seconds())}
}

// admit reports whether a lane may write the next part of a burst. If not, it
// should ask again after governorPoll.
func (g *governor) admit(now time.Duration) bool {
	if g.roundTrip < longPath {
		return true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if now-g.polledAt >= governorPoll {
		f := g.measure()
		g.adjust(now, f)
		g.polledAt, g.allowance = now, g.limit-f.bytes
	}
	if max(g.allowance, g.owed) < writeSize {
		g.heldAt = now
		return false
	}
	g.allowance -= writeSize
	g.owed -= writeSize
	return true
}

// adjust follows the rate of delivery. That shows the path's rate only while there is a queue and
// the limit holds a burst back. Otherwise little may have been sent, so the limit only rises.
func (g *governor) adjust(now time.Duration, f flight) {
	if now-g.heldAt > limitLasts {
		g.gain, g.limit = searchGain, max(g.limit, int(firstBurstRate*g.roundTrip.Seconds()))
	}
	span := now - g.sampledAt
	if span < g.roundTrip/2 {
		return
	}
	if span < 2*g.roundTrip { // or else it spans a time without bursts
		queued := f.queueing >= queueEvidence && g.heldAt >= g.sampledAt
		if queued {
			g.gain = steadyGain
		}
		limit := int(g.gain * float64(f.delivered-g.delivered) * float64(g.roundTrip) / float64(span))
		if limit > g.limit {
			g.limit = limit
		} else if queued {
			g.limit = max(limit, g.limit/2, leastFlight)
		}
	}
	g.sampledAt, g.delivered = now, f.delivered
	// A quarter of the limit each round trip, or a queue that others keep full
	// would stop a failover altogether.
	g.owed = g.limit / 8
}
