package valve

import (
	"math"
	"time"
)

// The counts are for each core.
const (
	// There may be leastDials handshakes a second. That grows by dialsGain each tick in which they were too few, and falls by dialsCut for each queue.
	leastDials, dialsGain, dialsCut = 10, 1.1, 0.7
	// untriedGain replaces dialsGain after a pause, until there is a queue.
	untriedGain = 1.3
	// A queue that comes with over rush handshakes a second is put down to them.
	rush = 3 * leastDials
	// leastPassing may have had their turns and not begun. Some of those leave, so only stillThere count after each tick.
	leastPassing, stillThere = 8, 0.9
	// So many hellos may wait for their turns.
	leastStaying = 100
	// wary is how long after the last queue that held anybody back the valve opens for good.
	wary = 10 * time.Second
)

// door gives handshakes their turns.
type door struct {
	cores     float64
	begun     float64 // handshakes a second, of late
	passing   float64
	returning int // see Reading

	limiting  bool
	tight     bool // it has met a queue since it began to be
	dark      bool // those who call have no picture to lose
	untried   bool // it began with a pause
	waryUntil time.Time

	short, wasShort bool    // a handshake has had no turn since the last tick, and in the one before
	dials, turns    float64 // handshakes a second, and those that may begin now
}

// close begins to limit handshakes, to so many a second.
func (d *door) close(dials float64) {
	if !d.limiting {
		d.limiting, d.dials, d.turns = true, max(dials, leastDials*d.cores), 0
	}
}

// watch closes the door if it should be.
func (d *door) watch(r Reading, g *gauge, now time.Time) {
	const memory = 8 // ticks
	d.begun += (float64(r.Begun)/TickEvery.Seconds() - d.begun) / memory
	d.passing = max(d.passing*stillThere-float64(r.Begun), 0)
	switch d.returning += r.Returning; {
	case g.state == Jammed:
		d.close(0)
		d.dark, d.waryUntil = true, now.Add(wary)
	case g.state == Queued && d.begun > rush*d.cores:
		d.close(d.begun)
		d.waryUntil = now.Add(wary)
	// A whole audience may be waiting for a relay that restarts, and would be in before any queue had shown.
	case r.Returning > 0 && !d.limiting && float64(d.returning) > rush*d.cores:
		d.close(2 * rush * d.cores)
		d.dark, d.waryUntil = true, now.Add(wary/4)
	}
	d.tight = d.limiting && (d.tight || g.state == Jammed || g.Queue() > 0)
}

// ration sets the turns of a door that is limiting. worse says that a queue has just begun or become a jam.
func (d *door) ration(state State, worse bool, served float64, now time.Time) {
	rate := leastDials * d.cores
	if worse && d.begun > d.dials/2 { // else the queue is not theirs
		d.dials = max(d.dials*dialsCut, rate)
	}
	if state == Clear {
		gain := dialsGain
		if d.untried && !d.tight {
			gain = untriedGain
		}
		if d.short && served >= Seated {
			d.dials *= gain
		}
		rate = d.dials
	}
	d.turns = min(d.turns, 1) + rate*TickEvery.Seconds()
	switch holdsBack := d.short || served < 1; {
	case holdsBack && d.tight:
		d.waryUntil = now.Add(wary)
	case !holdsBack && !now.Before(d.waryUntil):
		d.limiting, d.tight, d.dark, d.untried = false, false, false, false
	}
	d.wasShort, d.short = d.short, false
}

// Limiting reports whether handshakes need turns.
func (d *door) Limiting() bool { return d.limiting }

// TakeTurn reports whether a handshake may begin, and counts it if so.
func (d *door) TakeTurn() bool {
	// Handshakes then wait for the cores and the port. They must not pile up there, where a queue no longer stops them.
	if d.limiting && d.passing > 2*d.begun*TickEvery.Seconds()+leastPassing*d.cores {
		return false
	}
	if d.limiting && d.turns < 1 {
		d.short = true
		return false
	}
	d.turns, d.passing = max(d.turns-1, 0), d.passing+1
	return true
}

// MayWait is how many hellos may wait for their turns before no more are let come. Those would wait until their players had dialled again, and hold files meanwhile.
func (d *door) MayWait() int {
	if !d.tight {
		return math.MaxInt
	}
	return int(2 * d.dials)
}

// MayStay is how many may wait before the oldest is refused, at which its player dials again at once.
func (d *door) MayStay() int { return max(d.MayWait(), int(leastStaying*d.cores)) }

// Backlogged reports whether libraries should be kept away while so many hellos wait. One that waits on QUIC is repeated
// ever more often, and costs more than its handshake will. But a mover who is kept away skips.
func (d *door) Backlogged(waiting int) bool { return d.dark && waiting > d.MayWait()/8 }
