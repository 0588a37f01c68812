// Package cursor decides what one viewer is sent of a track, and when. It ends each group before its
// deadline, on a line of unknown speed, and leaves time for a second copy.
//
// It is a pure state machine: the track, the time and the outcome of each write go in, and Actions come out.
// Package send carries them out. A Cursor lasts as long as its subscription, and a Turn sends at most one group.
package cursor

import (
	"math"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
)

// Contract is how a viewer must be served.
type Contract struct {
	// Delivery says how much of an open group it takes.
	Delivery fanout.Delivery
	// Buffer, unless 0, is how long a viewer of early frames keeps them before it shows them.
	Buffer time.Duration
	// Terms has the latency budget as its MaxLatency.
	Terms lite.Terms
	// Notices says that it takes those. It then checks ages, orders groups and raises `unavailable` itself.
	Notices bool
	// Holds says that it hands groups over at an age of its own, so a wait takes nothing from its player's margin.
	Holds bool
	// State says that the track's latest group is never stale.
	State bool
	// Mover says that it was watching already, and Rejoins that it has had a state at another relay.
	Mover, Rejoins bool
	// Patient says that the viewer has just been told `unavailable`, and needs no reminder. Each would cost six packets.
	Patient bool
	// Dark says that it subscribed in an outage, and so has no picture to lose.
	Dark bool
}

// takesFramesBack reports whether the viewer can do without a group of which it has had a part. A stock player shows frames as they come.
func (c *Contract) takesFramesBack() bool { return c.Delivery != fanout.Whole || c.Notices }

// OwedSignal reports whether it is for the relay to say so if the viewer's line carries no group in time.
func (c *Contract) OwedSignal() bool { return !c.Notices && !c.State }

// Seat is what admission has decided.
type Seat struct {
	SentAhead bool // its groups go ahead, and are large enough for their ends to be worth a write of their own
	Unbatched bool // each group is one write
}

// Cursor is how far a viewer has got in a track. Its exported fields may be set between calls.
type Cursor struct {
	Contract
	Seat
	Line Line

	next   media.Seq // the lowest number that may still be sent
	placed bool      // false until next means something: see joinAt
	joined bool      // it has been sent a part of a group
	first  media.Seq // the number of that

	// The group under way, if writing is set.
	writing bool
	seq     media.Seq
	attempt uint64
	sent    int           // frames
	doubt   time.Duration // held back from its budget
	endAt   time.Time     // if it has had a head start

	took     time.Duration // to finish the last group once it was whole; 0 if that says nothing of the next
	lead     time.Duration // see Lead
	quick    int           // above 0 while one of the last two groups took less than leastHeadStart
	credit   int           // groups that may be finished without a round trip
	failures int           // groups given up since one was finished

	shortestWait time.Duration // for a turn, from when a group is usually whole
	narrowness   narrowness
	preparedFor  time.Time // when the group is due for which the line has had so many preparations
	preparations int8

	wanted    time.Time // it first asked for the track, perhaps in an earlier request
	asked     time.Time // it subscribed
	since     time.Time // it subscribed, or last had a group to be sent
	served    time.Time // it subscribed, or last had a group finished
	unfit     time.Time // since when groups have been too old to send
	brokeOff  time.Time // a group that was cut or given up was last added to, if none has begun since
	failedAt  time.Time // as in the View, of a group that it has had to skip
	heldUntil time.Time
}

// New returns the Cursor of a viewer who subscribes now, and has wanted the track since some time.
func New(contract Contract, wanted, now time.Time) Cursor {
	return Cursor{Contract: contract, wanted: wanted, asked: now, since: now, served: now, shortestWait: math.MaxInt64}
}

// StartAt passes over the groups below seq.
func (c *Cursor) StartAt(seq media.Seq) { c.next, c.placed = max(c.next, seq), true }

// Next returns the lowest number that may still be sent.
func (c *Cursor) Next() media.Seq { return c.next }

// Joining reports whether the viewer has been sent nothing yet.
func (c *Cursor) Joining() bool { return !c.joined }

// Served returns when the viewer subscribed or last had a group, and how many have been given up since.
func (c *Cursor) Served() (at time.Time, failures int) { return c.served, c.failures }

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
