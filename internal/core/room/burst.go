package room

import (
	"cmp"
	"math"
	"time"
)

const (
	// cycle is the usual period of groups. Bursts are laid out over it, in phases.
	cycle  = 2 * time.Second
	phases = 40
	// thinGroup is the most bits of a group whose every further write adds much to its packets and its work.
	thinGroup = 8 * 16 << 10
	// Groups of up to oneBatch bits are cut for each narrow line apart, by its cursor.
	oneBatch = 8 * 124 << 10
	// A port with the bits for more than mostThin such groups a second runs out of packets first. See journal/one-measure.md.
	mostThin = 10_000
	// Groups that the port sends within leastBurst make no burst. See journal/one-measure.md.
	leastBurst = 100 * time.Millisecond
)

// bursts holds what cannot be sent before its group is whole, by when in the cycle that is.
// Aligned channels fall in one phase, and add up to one long burst.
type bursts struct {
	at [phases]demand

	// widest[n] is the most that any n+1 phases in a row hold, unless stale.
	widest [phases]demand
	stale  bool
}

// Cut is how a track's groups are divided among writes, in bits. The zero value sets no limit.
type Cut struct {
	Batch float64 // the most in one write
	Last  float64 // the most that is left for when the group is whole
}

// Cut returns that for a track. A group that is one write can only go once it is whole, so aligned channels of such groups
// fill under half of a port, and a narrow line brings them late. More writes cost the cores more, so groups are cut only where the
// cores could then fill more of the port, or for slow lines while they have little to do.
func (r *Room) Cut(rate float64, period time.Duration) Cut {
	const span = 800 * time.Millisecond // of the track; a full port sends that to everybody within the limit for a burst
	port, size := r.port().Rate(), rate*period.Seconds()
	if size == 0 {
		return Cut{}
	}
	l, writes := newcomerLimits, math.Ceil(period.Seconds()/span.Seconds())
	wholeShare := l.burst.Seconds() / period.Seconds()
	forPort := port > 0 && wholeShare*port*(size+writes*groupWork)/size <= l.cores*slowCore*r.cores.count
	forLines := r.slowLines && size > oneBatch && r.coresUsed(l) < lightLoad
	if wholeShare >= l.mean || !forPort && !forLines {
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
	const nearlyFull = 800 * time.Millisecond // before newcomers would be refused
	port, limit := r.port().Rate(), newcomerLimits.burst
	if p.Thin() && cmp.Or(r.port().Load.Ceiling, port) > mostThin*p.Size {
		return true
	}
	// A burst's last viewers also wait for the other channels that fall due meanwhile.
	prolonged := r.whole.at[phaseOf(p.Whole)].bits > port*leastBurst.Seconds() && r.whole.within(limit).bits > port*limit.Seconds()
	return p.Thin() && !prolonged && r.whole.needs(nearlyFull).bits <= port
}

// Thin reports whether the groups are only a few packets each, and not just for a still picture.
func (p Price) Thin() bool { return p.Size+p.Lulled <= thinGroup }

// InOneWrite reports whether a viewer who could be sent its groups ahead had better get each whole, at price p.
// That halves the packets of a thin group. It is done until such groups make a burst, and for as long as the cores are fuller than the port.
func (r *Room) InOneWrite(p Price) bool {
	if !p.Thin() {
		return false
	}
	if r.portUsed(newcomerLimits, false) < r.coresUsed(newcomerLimits) && r.cores.covered > 0 {
		return true
	}
	before := r.uncut.needs(leastBurst).bits
	r.uncut.add(p, 1)
	defer r.uncut.add(p, -1)
	return r.uncut.needs(leastBurst).bits <= max(r.port().Rate(), before)
}

func phaseOf(t time.Duration) int { return int(t.Abs() % cycle / (cycle / phases)) }

// add counts n viewers of one price. Groups that are short beside a burst cause none.
func (b *bursts) add(p Price, n float64) {
	if p.Period < cycle/8 {
		return
	}
	for after := time.Duration(0); after == 0 || after+p.Period/2 <= cycle; after += p.Period {
		b.at[phaseOf(p.Whole+after)].add(p.of(p.AtEnd), n)
	}
	b.stale = true
}

// needs returns the lowest rates at which nothing waits for longer than wait.
func (b *bursts) needs(wait time.Duration) (rate demand) {
	b.refresh()
	for n, sum := range b.widest {
		span := (wait + time.Duration(n)*cycle/phases).Seconds()
		rate = demand{max(rate.bits, sum.bits/span), max(rate.work, sum.work/span)}
	}
	return rate
}

// within returns the most that falls due in any such part of a cycle.
func (b *bursts) within(span time.Duration) demand {
	b.refresh()
	return b.widest[span*phases/cycle-1]
}

func (b *bursts) refresh() {
	if !b.stale {
		return
	}
	b.widest, b.stale = [phases]demand{}, false
	for first := range b.at {
		var sum demand
		for n := range b.widest {
			sum.add(b.at[(first+n)%phases], 1)
			if most := &b.widest[n]; sum.bits > most.bits || sum.work > most.work { // which is seldom, and max is slow
				*most = demand{max(most.bits, sum.bits), max(most.work, sum.work)}
			}
		}
	}
}
