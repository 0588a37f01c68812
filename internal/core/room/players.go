package room

import "time"

// HLS players hold no seats. What they have lately been sent counts as load, and new ones are expected until that shows them.

// playersSpan is in readings. It is a whole number of segments of any usual length.
const playersSpan = 6

type players struct {
	sent     [playersSpan]float64     // bit/s, by the age of the reading
	expected [playersSpan + 1]float64 // of those who were let in since each
	booking  Booking
}

// playersLoad is the load of so many bit/s of segments. Players ask at their own times, and so make no burst.
func playersLoad(rate float64) Booking {
	if rate < 1 {
		return Booking{}
	}
	return Booking{Price{Period: cycle, Size: rate * cycle.Seconds(), Weight: 1}, 1}
}

// readPlayers takes the bits that went to players in a reading of some seconds.
func (r *Room) readPlayers(bits, span float64) {
	p := &r.players
	r.cores.done, r.sent = r.cores.done+bits, r.sent+bits
	copy(p.sent[1:], p.sent[:])
	copy(p.expected[1:], p.expected[:])
	p.sent[0], p.expected[0] = bits/span, 0
	var mean float64
	for _, rate := range p.sent {
		mean += rate / playersSpan
	}
	r.Rebook(&p.booking, playersLoad(mean))
}

// AdmitPlayer reports whether there is room for an HLS player of some bitrate, and if so expects it.
// Those who are only expected keep no other viewers out, since asking costs them nothing.
func (r *Room) AdmitPlayer(rate float64, now time.Time) bool {
	p, unseen := &r.players, rate
	for age, expected := range p.expected { // the reading in which they came may have none of their bits
		unseen += expected * min(float64(playersSpan+1-age)/playersSpan, 1)
	}
	alone := r.mean.bits < 1 && unseen == rate // the bitrate may be a guess
	var trial Booking
	r.Rebook(&trial, playersLoad(unseen))
	fits := alone || r.Left(false, now) >= 0
	if r.Rebook(&trial, Booking{}); fits {
		p.expected[0] += rate
	}
	return fits
}
