package room

import (
	"time"

	"github.com/hitless/hitless/internal/core/egress"
)

// Two kinds of work do not wait for a turn, and could fill the queue for the cores, in which links
// and signs of life would then wait: making QUIC's packets, and handshakes.

const (
	// packingPoll is a small part of the time that a core needs for a group of video.
	packingPoll = 200 * time.Microsecond
	// packingCredit makes up for timers that fire late. The wait for a core is made up for too, within mostPackingCredit.
	packingCredit, mostPackingCredit = 2 * egress.TimerGrain, 10 * time.Millisecond
)

// Pack books the work of a send over QUIC, or returns how long to wait before asking again.
// waiting counts the goroutines that wait for a core, and waited is how long the caller did.
//
// That work is done later, on the connections' own goroutines. Unpaced, every viewer would be
// started at once, and its acknowledgements would wait for a core as if the network were full.
// Sends go at least as fast as slow cores do them, so that other work cannot starve them.
func (r *Room) Pack(work float64, waiting func() int, waited time.Duration, now time.Time) (wait time.Duration) {
	c := &r.cores
	ahead := max(c.packed.Sub(now), -min(packingCredit+waited, mostPackingCredit))
	if ahead > 0 && waiting() > r.cfg.Cores/2 {
		return packingPoll
	}
	c.packed = now.Add(min(ahead, 0) + c.slowly(work))
	return 0
}

// Unpack gives back work that was booked and not done.
func (r *Room) Unpack(work float64) { r.cores.packed = r.cores.packed.Add(-r.cores.slowly(work)) }

func (c *cores) slowly(work float64) time.Duration {
	return time.Duration(work / slowCore / c.count * float64(time.Second))
}

// HandshakeRest is how long each core should rest between handshakes, when the most urgent send is
// overdue by lag and so many goroutines wait for each core. Handshakes never stop, since sources and a dead
// neighbour's viewers need them too. A newcomer, who has no picture to lose, gives way almost at once.
func HandshakeRest(lag time.Duration, waiting int, newcomer bool) time.Duration {
	// A rest of 1 ms lets a core take about half of the handshakes that it could.
	const lagForOne, waitingForOne, longest = 150 * time.Millisecond, 2, 20
	behind := lag.Seconds() / lagForOne.Seconds()
	if newcomer {
		const sooner, atMost = 15, 3
		behind = max(behind, min(sooner*behind, atMost))
	} else {
		// A full relay's sends always wait in a burst, and a dead neighbour's viewers come just then. A rest of
		// 2 ms lets eight cores take one neighbour's share of 25,000 within a second.
		const atMost = 1.4
		behind = min(behind, atMost)
	}
	return time.Duration(min(max(behind*behind, float64(waiting/waitingForOne)), longest)) * time.Millisecond
}
