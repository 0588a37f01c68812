package viewer

import (
	"time"

	"github.com/hitless/hitless/internal/cores"
)

const (
	// leastQUICPerCore is less than the slowest core sends over QUIC, in bit/s. Sends go
	// at least this fast, so that other work for the cores cannot starve them.
	leastQUICPerCore = 800_000_000
	// packingPoll is a small part of the time that a core needs for a group of video.
	packingPoll = 200 * time.Microsecond
	// packingCredit makes up for timers that fire late.
	packingCredit = 4 * time.Millisecond
)

// packing paces sends over QUIC to the cores.
//
// That work is done later, on the connections' own goroutines, so it does not hold the
// runners back. Unpaced, they start every viewer at once. Each then holds its packets
// in flight, and its acknowledgements wait for a core as if the network were full.
type packing struct {
	cores    int
	runnable func() int // goroutines that wait for a core
	done     time.Time  // when the slowest cores would have packed what was let through
}

func newPacking(n int) packing { return packing{cores: n, runnable: cores.Waiting} }

// admit books a send of size bytes, or returns how long to wait before asking again.
func (p *packing) admit(size int, now time.Time) (wait time.Duration) {
	ahead := max(p.done.Sub(now), -packingCredit)
	if ahead > 0 {
		if p.runnable() > p.cores/2 {
			return packingPoll
		}
		ahead = 0
	}
	need := 8 * float64(size) / leastQUICPerCore / float64(p.cores)
	p.done = now.Add(ahead + time.Duration(need*float64(time.Second)))
	return 0
}
