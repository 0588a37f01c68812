package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/hitless/hitless/internal/lite"
)

const (
	// A viewer that has just lost its picture may ask this many full relays at once,
	// and any other this many. After that each refusal triples its wait.
	moverTries, newcomerTries = 4, 1
	firstWait, longestWait    = 400 * time.Millisecond, 20 * time.Second
	// For this long after a refusal, silence is taken for fullness too.
	refusalMemory = 20 * time.Second
)

// crowding keeps a Watcher from adding to a mesh's overload. Every refusal costs
// a full relay something, and the viewers who don't fit all go on asking.
type crowding struct {
	played   time.Time            // when the last group came
	refusals int                  // since then
	refused  time.Time            // the last of those
	fullAt   map[string]time.Time // the last, by relay
	wait     time.Duration
	nextDial time.Time
	down     []string // relays that were not full but gone, which asking cannot harm
}

// playing reports whether the viewer may still have something to lose. Relays keep
// room for such viewers.
func (c *crowding) playing(now time.Time) bool {
	return !c.played.IsZero() && now.Sub(c.played) < unavailableAfter
}

// crowded reports whether the mesh has lately been full, so that dials go one at a time.
func (c *crowding) crowded(now time.Time) bool {
	return c.refusals > 0 && now.Sub(c.refused) < refusalMemory
}

// mayDial reports whether the viewer has waited long enough to ask relay.
func (c *crowding) mayDial(relay string, now time.Time) bool {
	return !now.Before(c.nextDial) || !c.played.IsZero() && slices.Contains(c.down, relay)
}

// mayBeFull reports whether a relay that does not answer could be overwhelmed. A dead
// one is silent too, on QUIC or without power. A viewer that was watching must find it
// within 3 s of its return, so it blames only a relay that has itself refused.
func (c *crowding) mayBeFull(relay string, now time.Time) bool {
	return c.crowded(now) && (c.played.IsZero() || now.Sub(c.fullAt[relay]) < refusalMemory)
}

// failed counts a connection or a request that failed with err.
func (c *crowding) failed(relay string, err error, now time.Time) {
	c.down = without(c.down, relay)
	if full(err) {
		if c.fullAt == nil {
			c.fullAt = map[string]time.Time{}
		}
		c.refused, c.fullAt[relay] = now, now
	} else if !c.mayBeFull(relay, now) || errors.Is(err, syscall.ECONNREFUSED) || codeOf(err) == lite.CodeDraining {
		c.down = append(c.down, relay)
		return
	}
	free := newcomerTries
	if c.playing(now) {
		free = moverTries
	}
	if c.refusals++; c.refusals > free && !now.Before(c.nextDial) {
		c.wait = min(max(3*c.wait, firstWait), longestWait)
		if !c.played.IsZero() {
			// One that was watching is back soon after a short overload.
			c.wait = min(c.wait, max(now.Sub(c.played)/4, time.Second))
		}
		c.nextDial = now.Add(c.wait/2 + rand.N(c.wait))
	}
}
