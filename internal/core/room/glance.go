package room

import (
	"cmp"
	"math"
	"time"
)

// GlanceEvery is how often a Room should be given a Glance while it sends. Readings and probes take seconds, in which a full queue starves the links.
const GlanceEvery = 20 * time.Millisecond

// Glance is what has happened at the port since the last one.
type Glance struct {
	Forwarded float64       // bits that went to other relays
	Carried   float64       // bits that left the machine
	Dropped   bool          // the machine's own transmit queue overflowed
	Packets   float64       // that left it or reached it; see machine.Transmitted
	Queue     Queue         // beyond it
	Delay     time.Duration // of the latest answers that have come through it; 0 if none has, as when an audience has vanished
}

// Queue is how long one is, by package valve's measure.
type Queue uint8

// The lengths.
const (
	NoQueue Queue = iota
	FormingQueue
	ShortQueue
	LongQueue
)

// brake holds the pace below the port's rate for a moment.
type brake struct {
	glancedAt, overflowedAt time.Time
	runBegan, droppedAt     time.Time
	run                     int     // of glances that saw drops
	dropping                float64 // the share of the pace that is given up for drops
	stretch                 float64 // the further time for which each bit holds the port, as a share of its own
}

// Glance takes one.
func (r *Room) Glance(g Glance, now time.Time) {
	// A queue that drops is sent less than it has just carried, so that it drains, and then as much as it will take.
	// A port that stays slow is for the probes to find.
	const less, more, least = 0.7, 1.2, 0.1
	// Drops with no lull between them are one run. A run of several is an overflow, and one that outlasts longest is not cured by braking.
	const lull, several, longest = 200 * time.Millisecond, 3, 5 * time.Second
	// A queue that outlasts drains, at a machine that has not slowed, is not the groups' alone. To hold them back would bring requests and dials, which cost more.
	const drains = 300 * time.Millisecond
	b, p := &r.brake, r.port()
	if r.packets.glance(g, now); g.Dropped || g.Queue != NoQueue {
		r.blameHost()
	}
	// A machine with long queues drops nothing until it is far behind. But an inrush delays the answers at every relay
	// of a site for a moment, and braking would only let its movers in later.
	queued := g.Queue != NoQueue && (r.slowing > 0 || !r.inrush(now))
	span, pace := now.Sub(b.glancedAt).Seconds(), p.Pace()
	if b.glancedAt, b.stretch = now, 0; pace == 0 || span <= 0 {
		return
	}
	share, carried := 1-b.dropping, g.Carried/span/pace
	if g.Dropped || queued {
		if b.run++; now.Sub(b.droppedAt) > lull {
			b.run, b.runBegan = 1, now
		}
		if b.droppedAt = now; b.run >= several && (g.Dropped || g.Queue == LongQueue) {
			b.overflowedAt = now
		}
		share = max(less*min(share, cmp.Or(carried, share)), least)
	} else {
		share = min(max(share*math.Pow(more, span/GlanceEvery.Seconds()), carried), 1)
	}
	b.dropping = 1 - share
	needed := max(r.mean.bits/fullest, pace/4) // any slower, and the viewers fall behind
	if run := b.droppedAt.Sub(b.runBegan); run < drains || run < longest && (r.slowing > 0 || now.Sub(r.packets.droppedAt) < lull) {
		// They must for a moment. No pace holds the repairs of what is dropped, and those would keep the port full.
		needed = min(needed, share*pace)
	}
	left := share*pace - max(g.Forwarded/span-r.cores.forwarded, 0)
	b.stretch = max(pace/max(left, needed)-1, 0)
}

// Braking reports whether the pace is held back, or may be again in the next burst. Only a Glance releases it.
func (r *Room) Braking(now time.Time) bool {
	return r.brake.dropping > 0 || now.Sub(r.brake.droppedAt) < cycle
}

// Overflowed reports whether the machine's own queue has kept dropping packets at any time since one.
func (r *Room) Overflowed(since time.Time) bool { return r.brake.overflowedAt.After(since) }
