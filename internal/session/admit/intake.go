package admit

import (
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/core/site"
)

// Parking and evening out can wait, so a relay invites their handshakes only as far as they leave it
// the cores for a fault. With its collections, one on QUIC can cost three times what it seems to.

const (
	// mostPerCore is the rate with up to easyUse of the cores in use. It falls to leastShare of that at hardUse.
	mostPerCore, easyUse, hardUse, leastShare = 150, 0.3, 0.6, 1.0 / 8
	// portEach is the bits of a port's rate for each, so that their packets are a third of the full ones that it carries.
	// Any port takes leastOnPort.
	portEach, leastOnPort = 3 * 12 * 8 * 1500, 50
	// intakeMemory spans a burst and the lull after it.
	intakeMemory = 2 * time.Second
)

// intake has moving averages of what else the relay is doing.
type intake struct {
	cpu      func() time.Duration // nil if nothing measures
	arrivals atomic.Int64         // sessions that were no spares, since readAt

	readAt time.Time
	spent  time.Duration
	use    float64 // of the cores
	queued float64 // the share of readings at which goroutines waited for them, as they do when a host withholds some
	rate   float64 // of arrivals
}

// Intake returns how many handshakes a second the relay invites to even the load, and how many to park spares,
// which wait for all others; and the share of its cores that is busy.
// port is its rate, or 0 for no limit. One goroutine should call it several times a second.
func (g *Gate) Intake(port float64) (viewers, spares, busy float64) {
	in := &g.intake
	in.read(g.cores, g.sends.Runnable())
	most := float64(mostPerCore * g.cores)
	busy = max(in.use, in.queued)
	viewers = most * min(max((hardUse-busy)/(hardUse-easyUse), leastShare), 1)
	if port > 0 {
		most = min(most, max(port/portEach, leastOnPort))
	}
	g.Meter.Locked(func(r *room.Room, now time.Time) {
		if r.TakesSpares(now) {
			spares = min(viewers, max(most-in.rate, 0))
		}
	})
	return min(viewers, most), spares, busy
}

func (in *intake) read(cores, runnable int) {
	before, spentBefore := in.readAt, in.spent
	if in.readAt = time.Now(); in.cpu != nil {
		in.spent = in.cpu()
	}
	took := in.readAt.Sub(before).Seconds()
	if took <= 0 {
		return
	}
	weight := min(took/intakeMemory.Seconds(), 1)
	in.use += weight * ((in.spent-spentBefore).Seconds()/took/float64(cores) - in.use)
	in.queued += weight * (float64(min(runnable/(2*cores), 1)) - in.queued)
	in.rate += weight * (float64(in.arrivals.Swap(0))/took - in.rate)
}

// Open is Room as the relay's neighbours should see it, which is negative if they should take some of its viewers.
func (g *Gate) Open() (open float64) {
	g.Meter.Locked(func(r *room.Room, now time.Time) { open = 1 - r.Strain(now) })
	return min(open, max(g.memory.left(false), 0))
}

// Seats is room.Room.Seats, as far as there is the memory for them.
func (g *Gate) Seats() (seats int) {
	g.Meter.Locked(func(r *room.Room, now time.Time) { seats = r.Seats(now) })
	if used := 1 - g.memory.left(false); used > 0 {
		seats = min(seats, int(float64(g.sends.Subscriptions())/min(used, 1)))
	}
	return seats
}

// Excess is room.Room.Excess, for a crowd. A few viewers' sends show little of a relay's speed.
func (g *Gate) Excess() (share float64) {
	if g.sends.Subscriptions() >= crowd {
		g.Meter.ForSend(func(r *room.Room, now time.Time) { share = r.Excess(now) })
	}
	return share
}

// siteHasRoom is for a caller who holds Meter.mu. A pair knows of no shortage, and its reserve speaks for the other.
func (g *Gate) siteHasRoom(r *room.Room) bool {
	s := site.Shortage(g.shortage.Load())
	return s == site.None || s == site.Unknown && r.Reserves()
}

// PortShares returns site.Member's PortNeeded and PortFree.
func (g *Gate) PortShares() (needed, free int) {
	g.Meter.Locked(func(r *room.Room, _ time.Time) {
		taken, left, known := r.PortShares()
		if needed = int(taken / 1000); known {
			free = max(int(left/1000), 1)
		}
	})
	return needed, free
}

// Reserve is room.Room.Reserve.
func (g *Gate) Reserve(rate float64) {
	g.Meter.Locked(func(r *room.Room, _ time.Time) { r.Reserve(rate) })
}

// SetNeighbours is room.Room.SetNeighbours.
func (g *Gate) SetNeighbours(n int) {
	g.Meter.Locked(func(r *room.Room, _ time.Time) { r.SetNeighbours(n) })
}
