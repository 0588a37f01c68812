package room

import (
	"cmp"
	"math"
	"time"
)

// A port's rate says nothing of how many packets it carries, and thin groups, playlists and handshakes are mostly packets.
// But while a queue stands the port carries all that it can, whatever they are for. So the machine's own count of them is then
// its limit, and the count in quiet times is what the viewers cost. See journal/valve.md.

const (
	// A queue is known to have begun, or ended, about queueLag after it did.
	queueLag = 200 * time.Millisecond
	// The limit sets the pace for pacedFor after the last queue. It keeps viewers out for refusedFor once queues have stood for
	// tellingQueue in all, and until then only for a cycle: a hiccup of the network looks like a limit at whatever was being sent.
	pacedFor, refusedFor, tellingQueue = 15 * time.Minute, 2 * time.Minute, time.Second
	// For unsettledFor after a queue much of the count is of those who have no picture.
	unsettledFor = 10 * time.Second
)

// count is the packets until some time.
type count struct {
	at      time.Time
	packets float64
}

// packets is what is known of them, both ways together.
type packets struct {
	trail [3 * queueLag / 2 / GlanceEvery]count // the latest last
	spell count                                 // when the present queue began, if there is one

	limit               float64       // a second
	stood               time.Duration // the queues that it comes from
	queuedAt, droppedAt time.Time
	jammedAt            time.Time

	// These are of the time since the last reading.
	read         count
	bitsBefore   float64
	ofErrands    float64
	disturbed    bool
	perBit, last float64 // the lower of the last two quiet readings, and the last
	carried      float64 // the bit/s that such a reading has had, since queuedAt was long ago
}

// glance takes the packets since the last.
func (p *packets) glance(g Glance, now time.Time) {
	latest := count{now, p.trail[len(p.trail)-1].packets + g.Packets}
	copy(p.trail[:], p.trail[1:])
	p.trail[len(p.trail)-1] = latest
	first, lagging := p.trail[0], p.trail[len(p.trail)-1-int(queueLag/GlanceEvery)]
	if g.Dropped {
		p.droppedAt = now
	}
	dropping := now.Sub(p.droppedAt) < queueLag/2 // the machine's own queue is full
	if g.Queue < ShortQueue && !dropping || now.Sub(first.at) > cycle {
		p.spell = count{}
		return
	}
	if p.spell.at.IsZero() {
		p.spell = first
	}
	span := lagging.at.Sub(p.spell.at)
	// What leaves is counted before the queue, of which it is most.
	rate := (lagging.packets - p.spell.packets) / (span + g.Delay*2/3).Seconds()
	p.disturbed = p.disturbed || span > cycle/3
	if g.Delay == 0 && !dropping || span < queueLag || rate < leastPackets { // its viewers have gone, or are on this machine
		return
	}
	if now.Sub(p.queuedAt) > refusedFor {
		p.stood = 0
	}
	// The longer a queue stands, the less its ends matter.
	p.stood = min(p.stood+GlanceEvery, 2*tellingQueue)
	p.limit += (rate - p.limit) * GlanceEvery.Seconds() / p.stood.Seconds()
	if p.queuedAt = now; g.Queue == LongQueue {
		p.jammedAt = now
	}
}

// readPackets follows a reading.
func (r *Room) readPackets(now time.Time) {
	p := &r.packets
	latest, bits := p.trail[len(p.trail)-1], r.backlog.sent.bits-p.bitsBefore
	if span := latest.at.Sub(p.read.at); !p.disturbed && span > 0 && span < 2*ReadEvery && bits > r.mean.bits*span.Seconds()/2 {
		if perBit := max(latest.packets-p.read.packets-p.ofErrands, 0) / bits; p.perBit == 0 || now.Sub(p.queuedAt) > unsettledFor {
			p.perBit, p.last = min(perBit, p.last), perBit
		}
		p.carried = max(p.carried*math.Exp(-span.Seconds()/pacedFor.Seconds()), min(r.mean.bits, r.pastBits[1]))
		p.limit = max(p.limit, (latest.packets-p.read.packets)/span.Seconds())
	}
	if now.Sub(p.queuedAt) > pacedFor {
		p.limit = 0
	}
	p.read, p.bitsBefore, p.ofErrands, p.disturbed = latest, r.backlog.sent.bits, 0, false
}

// rate is the bit/s of viewers like the present ones that fill the port with packets, or 0 if that is not known.
func (p *packets) rate() float64 {
	if p.perBit == 0 {
		return 0
	}
	return p.limit / p.perBit
}

// The rest is for the handshakes, requests and repeats that any fault brings. A jam brings most.
const fullestOfPackets, fullestAfterAJam = 0.85, 0.68

// fit is the bit/s that movers may fill, or 0 if there is no limit. Those who fitted before a queue fit again after it.
func (p *packets) fit(now time.Time) float64 {
	if since := now.Sub(p.queuedAt); p.rate() == 0 || since > refusedFor || since > cycle && p.stood < tellingQueue {
		return 0
	}
	share := fullestOfPackets
	if now.Sub(p.jammedAt) < unsettledFor {
		share = fullestAfterAJam
	}
	return max(share*p.rate(), min(leastReserve*p.carried, p.rate()), p.carried)
}

// packetsUsed is portUsed for them.
func (r *Room) packetsUsed(t trial, now time.Time) float64 {
	switch fit := r.packets.fit(now); {
	case fit == 0:
		return 0
	case t == asIs:
		return r.mean.bits / fit
	}
	return r.mean.bits * leastReserve / (fullestOfPackets * r.packets.rate())
}

// beyondPackets is the bit/s that should leave at once, since they keep a queue standing.
func (r *Room) beyondPackets(now time.Time) float64 {
	fit := r.packets.fit(now)
	if fit == 0 || now.Sub(r.packets.queuedAt) > queueLag {
		return 0
	}
	return max(r.mean.bits-fit, 0)
}

// packetsPace holds the bursts of a relay that has no rate set to what its port carries, as far as the promises allow. It is 0 for no limit.
func (r *Room) packetsPace() float64 {
	const ample, leastBits = 1.25, 8 * 400 // for each packet: a relay that is nearly empty has its handshakes to pace too
	if r.cfg.Egress > 0 || r.packets.limit == 0 {
		return 0
	}
	needed := r.needs(worstFault).bits
	return max(cmp.Or(r.packets.rate(), 2*needed), ample*needed, leastBits*r.packets.limit)
}
