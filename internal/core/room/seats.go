package room

import (
	"time"

	"github.com/hitless/hitless/internal/core/egress"
)

const (
	// Cores that are shared can fall to slowedCores of their speed, and must then still carry a dead neighbour's viewers too.
	slowedCores = 2.0 / 3
	// Work on QUIC counts for quicExtra more, since a burst costs it as much as the usual sending, and costs TLS less. See journal/roofline-admission.md.
	quicExtra = 0.15
	// newcomersCapacity is their share of Config.Capacity.
	newcomersCapacity = 0.8
	// Movers may take untestedGain times a rate that was found under a light load.
	untestedGain = 4
	// With under lightLoad of the room taken, long waits are hiccups, which fewer viewers would not cure.
	lightLoad = 0.25
	// Whole groups may be seen to wait for longestWait, burst after burst, and for moversWait when movers ask.
	// The last of a burst also wait for the other channels that overtake it.
	longestWait, moversWait = 1100 * time.Millisecond, 1800 * time.Millisecond
)

// Lagging reports whether sends that are overdue by lag are too late just now to take another viewer.
func Lagging(lag time.Duration, mover bool) bool {
	return lag > 2*longBurst || lag > longBurst && !mover
}

// portUsed is the share of the port that a trial needs.
func (r *Room) portUsed(t trial) float64 {
	p := r.port()
	rate := p.Trusted()
	// A rate that was found may be far too low, and a mover who is refused skips. Their own first groups jam the port, which then seems slower.
	if t == asIs && rate > 0 {
		if rate = max(p.Rate(), r.filledPort); r.lastingLoad < egress.TestedShare*p.Found() {
			rate = max(rate, untestedGain*p.Found())
		}
		rate = egress.Lowest(rate, p.Load.Ceiling)
	}
	if rate == 0 {
		return 0
	}
	return r.needs(t).bits / rate
}

// siblingsShare is that which a gateway keeps from newcomers for the feeds of another, which may die.
func (r *Room) siblingsShare() float64 {
	if rate := r.port().Trusted(); rate > 0 {
		return r.cores.forwarded * leastReserve / fullest / rate
	}
	return 0
}

// coresUsed is portUsed for the cores. They send a burst faster than they carry a lasting load.
func (r *Room) coresUsed(t trial) float64 {
	c := &r.cores
	used := max(c.use(r.mean.work+forwardWork*c.forwarded), r.ends.rate().work/c.burstRate())
	if t == asIs {
		return used
	}
	used = max(used, c.use(r.mean.work+quicExtra*r.onQUIC+forwardWork*c.forwarded))
	bursts, links := r.needs(t).work, c.refetching(r.mean.work)
	if t&sourcesFail != 0 {
		bursts = max(bursts, (1+links)*r.copies.rate().work)
	}
	if t&sourcesFailLast != 0 {
		bursts = max(bursts, r.needs(sourcesFailLast).work+links*r.owed.work)
	}
	return max(used*leastReserve/slowedCores, bursts/c.burstRate())
}

// capacityUsed is that for Config.Capacity.
func (r *Room) capacityUsed(t trial) float64 {
	switch {
	case r.cfg.Capacity == 0:
		return 0
	case t == asIs:
		return r.mean.work / r.cfg.Capacity
	}
	return r.mean.work / r.cfg.Capacity / newcomersCapacity
}

// sums is the share that a trial needs of whatever is scarcest. Above 1 the relay fails it.
func (r *Room) sums(t trial) float64 { return max(r.portUsed(t), r.coresUsed(t), r.capacityUsed(t)) }

// used is sums, and what they cannot see: a machine that withholds its cores, or is short of packets.
func (r *Room) used(t trial, now time.Time) float64 {
	used, limit := r.sums(t), moversWait
	if t != asIs {
		used, limit = max(used, r.portUsed(t)+r.siblingsShare()), longestWait
	}
	if _, lasting := r.waits.read(now); used > lightLoad {
		used = max(used, lasting.Seconds()/limit.Seconds())
	}
	if had := max(r.calm.bits, leastReserve*r.filled); t == asIs && had > 0 && r.Stormed(now.Add(-2*recentInterval)) {
		used = min(used, r.mean.bits/had) // it had room for so many before the storm
	}
	return max(used, r.packetsUsed(t, now))
}

// Left is the share of the room that is free: for a mover, who has come from another relay,
// or else for a newcomer. It is negative on a relay that has too many viewers already.
func (r *Room) Left(mover bool, now time.Time) float64 {
	switch {
	case !mover:
		return 1 - max(r.used(worstFault, now), r.reservedUse())
	case now.Sub(r.growth.dismissedAt) < resumingFor || !r.growth.excessSince.IsZero():
		return 1 - r.used(worstFault, now)
	}
	return 1 - r.used(asIs, now)
}

// fits reports whether a viewer at price p, who has been counted, may stay.
func (r *Room) fits(p Price, mover bool, now time.Time) bool {
	if r.turnsAway(p, now) {
		return false
	}
	// The relay can hand others over in place of one who is Stranded. Sources on a slow host can keep the cores full with hardly a viewer.
	const overdraft, onCores = 1.02, 1.2
	return r.Left(mover, now) >= 0 || p.Stranded &&
		max(r.portUsed(worstFault), r.capacityUsed(worstFault), r.reservedUse(), r.used(worstFault, now)/onCores) <= overdraft
}

// plainlyLacks reports whether a crowd has left less room than a newcomer's share of its load. Trying the seat would redo the sums for each of thousands who ask.
func (r *Room) plainlyLacks(p Price, now time.Time) bool {
	const crowd, sliver = 200, 0.005
	if r.viewers < crowd || p.Period == 0 || r.mean.bits < 1 || p.Exchanged || p.Stranded || p.Apart {
		return false
	}
	asks := p.of(p.Size).per(p.Period)
	return r.Left(false, now) < min(asks.bits/r.mean.bits, asks.work/r.mean.work, sliver)
}

// Full reports whether hardly any viewer would fit.
func (r *Room) Full(mover bool, now time.Time) bool {
	const sliver = 200 // among fewer viewers, the next may well be cheaper than their mean
	if r.lends() && r.coresUsed(worstFault) < 1 {
		return false
	}
	return r.Left(mover, now) < 1/float64(max(r.viewers, sliver))
}

// LongPatience lets a load grow from nothing to 400 Gbit/s, and leaves time for a group within the 10 s that are promised.
const LongPatience = 6 * time.Second

// Patience returns 0 if a newcomer may ask for a seat now. Otherwise it should ask again in a moment,
// and give up once it has waited so long in all. Nobody is refused by a figure that is still rising.
func (r *Room) Patience(now time.Time) time.Duration {
	const (
		// short is a period and a burst. Near a limit, another relay may do better after that.
		short  = 2500 * time.Millisecond
		nearly = 0.99
	)
	held, doubling := r.port().SlowStart(now)
	full := r.Full(false, now)
	switch held = held && !full; {
	case !full && r.outrunsReports():
		return LongPatience
	case held && doubling, full && r.cores.behind(r.mean.work) && r.coresUsed(worstFault) > nearly:
		return LongPatience
	case held, full && r.egress.Rising():
		return short
	}
	return 0
}
