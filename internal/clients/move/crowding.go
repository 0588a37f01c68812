package move

import "slices"

const (
	// A viewer that has just lost its picture may ask this many full relays at once,
	// and any other this many. After that each refusal triples its wait.
	moverTries, newcomerTries      = 4, 1
	firstWait, longestWait    Time = 400, 20_000
	// For this long after a refusal, silence is taken for fullness too.
	refusalMemory Time = 20_000
)

// crowding keeps a viewer from adding to a mesh's overload. Every refusal costs
// a full relay something, and the viewers who don't fit all go on asking.
type crowding struct {
	played   Time            // when the last group came
	refusals int             // since then
	refused  Time            // the last of those
	fullAt   map[string]Time // the last, by relay
	wait     Time
	nextDial Time
	down     []string // relays that were not full but gone, which asking cannot harm
}

func newCrowding(played Time) crowding {
	return crowding{played: played, refused: longAgo, nextDial: longAgo}
}

// playing reports whether the viewer may still have something to lose.
func (c *crowding) playing(now Time) bool { return now-c.played < unavailableAfter }

// crowded reports whether the mesh has lately been full, so that dials go one at a time.
func (c *crowding) crowded(now Time) bool { return now-c.refused < refusalMemory }

// mayDial reports whether the viewer has waited long enough to ask relay.
func (c *crowding) mayDial(relay string, now Time) bool {
	return now >= c.nextDial || c.played != longAgo && slices.Contains(c.down, relay)
}

// mayBeFull reports whether a relay that does not answer could be overwhelmed. A dead
// one is silent too, on QUIC or without power. A viewer that was watching must find it
// within 3 s of its return, so it blames only a relay that has itself refused.
func (c *crowding) mayBeFull(relay string, now Time) bool {
	at, refused := c.fullAt[relay]
	return c.crowded(now) && (c.played == longAgo || refused && now-at < refusalMemory)
}

// failed counts a connection or a request that failed.
func (c *crowding) failed(relay string, cause Cause, now Time, random *random) {
	c.down = without(c.down, relay)
	if cause == Full {
		if c.fullAt == nil {
			c.fullAt = map[string]Time{}
		}
		c.refused, c.fullAt[relay] = now, now
	} else if cause == Gone || !c.mayBeFull(relay, now) {
		c.down = append(c.down, relay)
		return
	}
	free := newcomerTries
	if c.playing(now) {
		free = moverTries
	}
	if c.refusals++; c.refusals > free && now >= c.nextDial {
		// Those who were watching are no more than the mesh once held, and the budget spaces their dials by that.
		if c.wait = min(max(3*c.wait, firstWait), longestWait); c.played != longAgo {
			c.wait = min(c.wait, maxBackoff)
		}
		c.nextDial = now + c.wait/2 + random.below(c.wait)
	}
}
