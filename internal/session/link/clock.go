package link

import (
	"slices"
	"sync"
	"time"
)

// driftDivisor allows two clocks to drift apart by 1 part in 2,000, the most by which NTP slews one.
const driftDivisor = 2000

// A clock relates the peer's monotonic clock to ours.
//
// A reading that arrives shows the clocks' offset plus the time on the way.
// Queues only add to that, so each end keeps the least that it has seen, and
// tells the other. The sum of the two is the round trip, and half their
// difference is the offset. The least may rise only as fast as clocks drift,
// so a standing queue is not mistaken for an offset, which would hide its delay.
type clock struct {
	epoch time.Time // our zero

	mu      sync.Mutex
	in, out time.Duration // least (arrival - reading), towards us and towards the peer
	at      time.Duration // our time at the last reading
	started bool
	recent  [3]time.Duration // the latest (arrival - reading)
}

func (c *clock) now() time.Duration { return time.Since(c.epoch) }

// observe takes a reading of the peer's clock, which arrived at now.
func (c *clock) observe(reading, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	least := now - reading
	if !c.started {
		c.recent = [...]time.Duration{least, least, least}
	} else {
		c.recent = [...]time.Duration{c.recent[1], c.recent[2], least}
		least = min(least, c.in+(now-c.at)/driftDivisor)
	}
	c.in, c.at, c.started = least, now, true
}

// exchange takes a reading together with the least transit that the peer has seen.
func (c *clock) exchange(reading, transit, now time.Duration) {
	c.mu.Lock()
	// A round trip is never negative. If ours would be, a clock has stood still
	// (a suspended machine), and our least is out of date.
	c.in, c.out = max(c.in, -transit), transit
	c.mu.Unlock()
	c.observe(reading, now)
}

func (c *clock) transit() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.in
}

func (c *clock) roundTrip() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.in+c.out, 0)
}

// delay returns how long a message takes to come if it waits behind no media. A path that
// has become longer shows in it at once, as it doesn't in the round trip.
func (c *clock) delay() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(slices.Min(c.recent[:])-(c.in-c.out)/2, 0)
}

// peerEpoch returns the peer's zero, on our clock.
func (c *clock) peerEpoch() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.epoch.Add((c.in - c.out) / 2)
}
