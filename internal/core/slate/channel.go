package slate

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// remembersFor is how long a channel's slates count as failed after the last track that could have heard them has gone.
const remembersFor = time.Second

// Channel is what the fillers of one channel share, so that its tracks change to and from the slate together.
// The zero value is for one whose slate is not taken.
type Channel struct {
	taken  bool
	heard  time.Time // the slate's latest frame, on any track
	failed time.Time // the last time at which the taken slate was known to have failed; zero once it is heard
	// keptOff is when the programme was last let back on the air. What ended before stays off, however long a viewer's budget.
	keptOff time.Time
	begun   [8]beginning // by number
}

// A beginning says whose group of some number was the first that any track showed.
type beginning struct {
	seq          media.Seq
	at           time.Time
	slate, taken bool
}

// SetTaken says whether an operator has taken the slate, whether or not one is in reach.
func (c *Channel) SetTaken(now time.Time, taken bool) {
	if taken == c.taken {
		return
	}
	if c.withholds(now) {
		c.keptOff = now
	}
	c.taken, c.failed = taken, time.Time{}
}

// KeepOffUntil is for a take that ended at some time before this relay started.
func (c *Channel) KeepOffUntil(end time.Time) {
	if end.After(c.keptOff) {
		c.keptOff = end
	}
}

// Inherit has a bridge keep off the air what its channel has.
func (c *Channel) Inherit(from *Channel) { c.keptOff = from.keptOff }

// Taken returns what SetTaken was last given.
func (c *Channel) Taken() bool { return c.taken }

// withholds reports whether the programme is being kept off the air.
func (c *Channel) withholds(now time.Time) bool { return c.taken && now.Sub(c.failed) >= remembersFor }

// begin notes that a track has shown a group.
func (c *Channel) begin(now time.Time, seq media.Seq, slate bool) {
	if _, known := c.beginningOf(seq); !known {
		c.begun[seq%media.Seq(len(c.begun))] = beginning{seq, now, slate, c.taken}
	}
}

func (c *Channel) beginningOf(seq media.Seq) (_ beginning, known bool) {
	b := c.begun[seq%media.Seq(len(c.begun))]
	return b, b.seq == seq && !b.at.IsZero()
}
