package grouping

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// originSlack is how far a stated origin may be out. It stands still within
// that, so that relays read the same one from whichever groups they have.
const originSlack = 100 * time.Millisecond

// runClock works out the fmp4.Run that each group states.
type runClock struct {
	run      fmp4.Run
	next     uint64    // the number after the latest that a track has begun
	earliest time.Time // the origin by the promptest sample since the last group began, if any
}

// observe takes a sample's timestamp as it comes from the encoder.
func (c *runClock) observe(now time.Time, timestamp time.Duration) {
	if origin := time.UnixMilli(now.Add(-timestamp).UnixMilli()); c.earliest.IsZero() || origin.Before(c.earliest) {
		c.earliest = origin
	}
}

// begin returns the run of group seq, which the first track to get there decides.
func (c *runClock) begin(seq uint64) fmp4.Run {
	const trailing = 2 // groups by which one track may be behind another
	if seq < c.next && c.next-seq <= trailing || c.earliest.IsZero() {
		return c.run
	}
	moved := c.earliest.Sub(c.run.Origin).Abs()
	if c.run.ID == 0 || moved > media.DefaultBudget {
		c.run.ID = 1 + rand.Uint32N(math.MaxUint32)
	}
	if moved > originSlack {
		c.run.Origin = c.earliest
	}
	c.next, c.earliest = seq+1, time.Time{}
	return c.run
}
