package admit

import (
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// earlyWork is the fixed work of one write of early frames. See journal/low-latency.md.
const earlyWork = 8 * 16_000

// WriteKind says which fixed work a write has, beside that of its bits.
type WriteKind uint8

// The kinds of write.
const (
	OpeningWrite WriteKind = iota // a group's first
	EarlyWrite                    // any other, to a viewer who has stated its buffer
	LaterWrite                    // the rest, which are few and large
)

func (k WriteKind) work(bits, weight float64) float64 {
	switch k {
	case OpeningWrite:
		return room.Work(bits, weight)
	case EarlyWrite:
		bits += earlyWork
	case LaterWrite:
	}
	return bits * weight
}

// PriceEarly is for a seat that has not been taken, whose frames go before whole groups, and gather for at most so long.
func (s *Seat) PriceEarly(gathering time.Duration) {
	s.tariff.gathering = max(gathering, time.Millisecond)
}

// earlyPrice turns the price of whole groups of so many frames into that of such a seat.
func earlyPrice(p room.Price, frames int, gathering time.Duration) room.Price {
	// What it is sent during the longest burst of whole groups makes that longer.
	const burst = 900 * time.Millisecond
	more := float64(min(frames, int(p.Period/gathering)) - 1)
	if more <= 0 {
		return p
	}
	work := room.Work(p.Size+more*earlyWork, p.Weight)
	p.Size += more * 8 * float64(extraHeaders(int(p.Size/8/(more+1))))
	p.Weight, p.AtEnd = work/room.Work(p.Size, 1), p.Size*min(burst.Seconds()/p.Period.Seconds(), 1)
	return p
}
