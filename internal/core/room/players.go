package room

import (
	"slices"
	"time"
)

// HLS players who are steered are booked by their seats. Nothing tells the others apart, so what they have lately been sent counts as
// load, and new ones are expected until that shows them. See journal/hls-seats.md.

// PlayersSpan is in readings. It is a whole number of segments of any usual length.
const PlayersSpan = 6

// Players is what HLS players come to, in bit/s, beside what they are sent.
type Players struct {
	Seated   float64
	Expected float64 // of those who have been let in, and are not yet in the mean
}

type players struct {
	Players
	sent     [PlayersSpan]float64 // bit/s, by the age of the reading
	shown    float64              // of those who are expected, what is booked
	booking  Booking
	overfull float64 // the bit/s that did not fit at the last reading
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
	p.Players, p.sent[0] = m.Players, m.PlayersLoad/span
	// Movers may fill the rate that the last newcomer was let in by, and long waits stop them if it was too high. Players' waits are not seen.
	if rate := r.port().Rate(); p.Seated > 0 && rate > 0 && r.cfg.Egress == 0 && !r.Stormed(r.cores.readAt.Add(-ReadEvery)) {
		r.filledPort = min(r.filledPort, rate)
	}
	r.bookPlayers(0, 0)
}

// SetPlayers takes a change between readings, with the Reading.PlayersLoad so far, which shows new players before the next does.
func (r *Room) SetPlayers(to Players, load float64, now time.Time) {
	r.players.Players = to
	r.bookPlayers(load, now.Sub(r.cores.readAt).Seconds())
}

// bookPlayers books the seats, the mean, and those who are expected as far as bytes beyond it show them. The others keep
// only players out, since asking costs them nothing.
func (r *Room) bookPlayers(bits, span float64) {
	p := &r.players
	var mean float64
	for _, rate := range p.sent {
		mean += rate / PlayersSpan
	}
	p.shown = min(p.Expected, slices.Max(p.sent[:])-mean+max(bits-mean*span, 0)/ReadEvery.Seconds())
	r.Rebook(&p.booking, playersLoad(p.Seated+mean+p.shown))
}

// FitsPlayer reports whether there is room for an HLS player of some bit/s, after the claims of others, which include those who are expected.
func (r *Room) FitsPlayer(rate, claims float64, mover bool, now time.Time) bool {
	if r.mean.bits < 1 && claims == 0 { // the bitrate may be a guess
		return true
	}
	var trial Booking
	r.Rebook(&trial, playersLoad(rate+max(claims-r.players.shown, 0)))
	defer r.Rebook(&trial, Booking{})
	return r.Left(mover, now) >= 0
}

// PlayersBeyond returns the bit/s of the seats that players must give up: their part of what has not fitted at two readings
// in a row, even with no fault, or all of what the port has no packets for, since they take the most. Call it after each.
func (r *Room) PlayersBeyond(now time.Time) float64 {
	p := &r.players
	before := p.overfull
	p.overfull = p.Seated * (1 - 1/max(min(r.sums(asIs), r.used(asIs, now)), 1))
	return max(min(before, p.overfull), min(r.beyondPackets(now), p.Seated))
}
