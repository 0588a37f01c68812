package client

import (
	"math/rand/v2"
	"time"
)

const (
	// A viewer that has just lost its picture may ask this many full relays at once,
	// and any other this many. After that each refusal doubles its wait.
	moverTries, newcomerTries = 4, 1
	firstWait, longestWait    = 250 * time.Millisecond, 30 * time.Second
)

// crowding keeps a Watcher from adding to a mesh's overload. Every refusal costs
// a full relay something, and the viewers who don't fit all go on asking.
type crowding struct {
	played   time.Time // when the last group came
	refusals int       // since then
	nextDial time.Time
}

// playing reports whether the viewer may still have something to lose. Relays keep
// room for such viewers.
func (c *crowding) playing(now time.Time) bool {
	return !c.played.IsZero() && now.Sub(c.played) < unavailableAfter
}

func (c *crowding) refused(now time.Time) {
	free := newcomerTries
	if c.playing(now) {
		free = moverTries
	}
	if c.refusals++; c.refusals > free {
		wait := min(firstWait<<min(c.refusals-free-1, 8), longestWait)
		c.nextDial = later(c.nextDial, now.Add(wait/2+rand.N(wait)))
	}
}
