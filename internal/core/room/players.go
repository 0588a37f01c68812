package room

import (
	"slices"
	"time"
)

// HLS players hold no seats. What they have lately been sent counts as load, and new ones are expected until that shows them.

// playersSpan is in readings. It is a whole number of segments of any usual length.
const playersSpan = 6

type players struct {
	sent     [playersSpan]float64     // bit/s, by the age of the reading
	expected [playersSpan + 1]float64 // of those who were let in since each
	shown    float64                  // of those, what is booked
	booking  Booking
}

// playersLoad is the load of so many bit/s of segments. Players ask at their own times, and so make no burst.
func playersLoad(rate float64) Booking {
	if rate < 1 {
		return Booking{}
	}
	return Booking{Price{Period: cycle, Size: rate * cycle.Seconds(), Weight: 1}, 1}
}

// readPlayers takes a reading of some seconds.
func (r *Room) readPlayers(m Reading, span float64) {
	p := &r.players
	r.cores.done, r.sent = r.cores.done+m.ToPlayers, r.sent+m.ToPlayers
	copy(p.sent[1:], p.sent[:])
	copy(p.expected[1:], p.expected[:])
	p.sent[0], p.expected[0] = (m.ToPlayers+m.Awaited)/span, 0
	r.bookPlayers(0, 0)
}

// PlayersTook takes the bits that have gone to players since the last reading, which show new ones before the next does.
func (r *Room) PlayersTook(bits float64, now time.Time) {
	r.bookPlayers(bits, now.Sub(r.cores.readAt).Seconds())
}

// bookPlayers books the mean, and those who are expected as far as bytes beyond it show them. The others keep
// only players out, since asking costs them nothing.
func (r *Room) bookPlayers(bits, span float64) {
	p := &r.players
	var mean float64
	for _, rate := range p.sent {
		mean += rate / playersSpan
	}
	p.shown = min(p.unseen(), slices.Max(p.sent[:])-mean+max(bits-mean*span, 0)/ReadEvery.Seconds())
	r.Rebook(&p.booking, playersLoad(mean+p.shown))
}

// unseen is the bit/s of those who are expected, and not yet in the mean.
func (p *players) unseen() (rate float64) {
	for age, expected := range p.expected { // the reading in which they came may have none of their bits
		rate += expected * min(float64(playersSpan+1-age)/playersSpan, 1)
	}
	return rate
}

// AdmitPlayer reports whether there is room for an HLS player of some bitrate, and if so expects it.
func (r *Room) AdmitPlayer(rate float64, now time.Time) bool {
	p := &r.players
	alone := r.mean.bits < 1 && p.unseen() == 0 // the bitrate may be a guess
	var trial Booking
	r.Rebook(&trial, playersLoad(rate+p.unseen()-p.shown))
	fits := alone || r.Left(false, now) >= 0
	if r.Rebook(&trial, Booking{}); fits {
		p.expected[0] += rate
	}
	return fits
}
