package room

import (
	"cmp"
	"math"
	"time"
)

const (
	// thinGroup is the most bits of a group whose every further write adds much to its packets and its work.
	thinGroup = 8 * 16 << 10
	// Groups of up to oneBatch bits are cut for each narrow line apart, by its cursor.
	oneBatch = 8 * 124 << 10
	// A port with the bits for more than mostThin such groups a second runs out of packets first. See journal/one-measure.md.
	mostThin = 10_000
	// Groups that the port sends within leastBurst make no burst. See journal/one-measure.md.
	leastBurst = 100 * time.Millisecond
	// Thin groups stay whole until their burst takes longBurst, which is before newcomers would be refused.
	longBurst = 800 * time.Millisecond
)

// Cut is how a track's groups are divided among writes, in bits. The zero value sets no limit.
type Cut struct {
	Batch float64 // the most in one write
	Last  float64 // the most that is left for when the group is whole
}

// Cut returns that for a track. A group that is one write can only go once it is whole, so aligned channels of such groups
// fill under half of a port, and a narrow line brings them late. More writes cost the cores more, so groups are cut only where the
// cores could then fill more of the port, or for slow lines while they have little to do.
func (r *Room) Cut(rate float64, period, lag time.Duration) Cut {
	burst := Price{Period: cycle}.afterEarlyFault()
	// A full port sends so much of the track to everybody in the time for a group's end.
	span := min(longBurst, Price{Period: period, Lag: lag}.afterEarlyFault()*5/4)
	port, size := r.port().Rate(), rate*period.Seconds()
	if size == 0 {
		return Cut{}
	}
	writes, wholeShare := math.Ceil(period.Seconds()/span.Seconds()), burst.Seconds()/period.Seconds()
	forPort := port > 0 && wholeShare*port*(size+writes*groupWork)/size <= slowedCores/leastReserve*slowCore*r.cores.count
	forLines := r.slowLines && size > oneBatch && r.coresUsed(worstFault) < lightLoad
	if wholeShare >= fullest/leastReserve || !forPort && !forLines {
		return Cut{}
	}
	least := 8 * 400.0 // smaller writes would spend on headers most of what they gain
	if r.cfg.Egress == 0 {
		least = 8 * 8 << 10 // and the probes of these overrate a port, if they are probes at all
	}
	last := max(rate*span.Seconds(), least)
	if size <= thinGroup && period <= cycle*21/20 { // two writes will do: the port has the span to send the first
		return Cut{max(size-last, last), last}
	}
	return Cut{last, last}
}

// SlowLine takes word of a viewer whose line is busy long after a write.
func (r *Room) SlowLine() { r.slowLines = true }

// LeavesWhole reports whether a track's groups should not be Cut just now. A second write doubles a thin group's
// packets, and a failover sends the first again. So it waits until whole groups would nearly fill a small port's burst.
func (r *Room) LeavesWhole(p Price) bool {
	port, burst := r.port().Rate(), Price{Period: cycle}.afterEarlyFault()
	if !p.Thin() || cmp.Or(r.port().Load.Ceiling, port) > mostThin*p.Size {
		return p.Thin()
	}
	// A burst's last viewers also wait for the other channels that fall due meanwhile.
	prolonged := r.whole.bitsFrom(p.Whole, grain) > port*leastBurst.Seconds() && r.whole.bitsFrom(p.Whole, burst) > port*burst.Seconds()
	return !prolonged && r.whole.rate().bits <= port
}

// SparesPackets reports whether a track's groups should go whole for now, though they are priced as Cut. The machine has
// lately dropped packets of its own, and a burst of whole groups would still be in time for libraries.
func (r *Room) SparesPackets(p Price, now time.Time) bool {
	const remembered = 30 * time.Second
	return p.Thin() && r.Overflowed(now.Add(-remembered)) && r.whole.rate().bits*longBurst.Seconds() <= r.port().Rate()*libraryPatience.Seconds()
}

// Thin reports whether the groups are only a few packets each, and not just for a still picture.
func (p Price) Thin() bool { return p.Size+p.Lulled <= thinGroup }

// InOneWrite reports whether a viewer who could be sent its groups ahead had better get each whole, at price p.
// That halves the packets of a thin group. It is done until such groups make a burst, and for as long as the cores are fuller than the port.
func (r *Room) InOneWrite(p Price) bool {
	if !p.Thin() {
		return false
	}
	if r.portUsed(worstFault) < r.coresUsed(worstFault) && r.cores.covered > 0 {
		return true
	}
	before := r.uncut.rate().bits
	r.uncut.add(p, 0, leastBurst, p.of(p.Size))
	defer r.uncut.add(p, 0, leastBurst, p.of(p.Size).times(-1))
	return r.uncut.rate().bits <= max(r.port().Rate(), before)
}
