package machine

import (
	"runtime"
	"strings"
	"time"
	"unsafe"
)

// A failover brings a second copy of every channel, and leaves no lull in which to collect, so the heap grows just when the cores
// are fullest. On a virtual machine a page that is new can cost ten times what filling it does. So a busy relay keeps that
// memory in hand. See journal/full-core.md.

const (
	// spareFor is the time whose allocations are kept in hand: a period for the second copies, and one for the lull that is missed.
	spareFor = 4 * time.Second
	// With less than busyShare of its cores in use, a relay has the time for new pages.
	busyShare = 1.0 / 3
)

// spare has the figures of the last lull.
type spare struct {
	at        time.Time
	spent     time.Duration
	allocated uint64
	rate      float64 // of allocations since the one before, in bytes a second
}

// needed returns the bytes to keep in hand, given the process's CPU time so far. They would set off no collection.
func (s *spare) needed(h heap, spent time.Duration, now time.Time) uint64 {
	last := *s
	span := now.Sub(last.at).Seconds()
	*s = spare{now, spent, h.allocated, float64(h.allocated-last.allocated) / span}
	if (spent - last.spent).Seconds() <= busyShare*span*float64(runtime.GOMAXPROCS(0)) {
		return 0
	}
	room := float64(h.live) + earliestTrigger*(float64(h.goal)-float64(h.live)) - float64(h.inUse)
	return uint64(max(min(min(s.rate, last.rate)*spareFor.Seconds(), room), 0)) // a failover needs no second one
}

// warm leaves so many bytes of garbage on pages that it has touched, and returns their exact number. The runtime keeps as much
// memory as was in use at its last collection, so one should follow.
func (s *spare) warm(size uint64) (made uint64) {
	const piece, page = 256 << 10, 4 << 10
	for ; made+piece <= size; made += piece {
		var b strings.Builder // which alone can allocate without clearing
		b.Grow(piece)
		b.WriteByte(0)
		memory := unsafe.Slice(unsafe.StringData(b.String()), piece) //nolint:gosec // Grow has made it so long
		for i := 0; i < piece; i += page {
			memory[i] = 0
		}
		runtime.Gosched()
	}
	s.allocated += made
	return made
}
