package room

import (
	"time"

	"github.com/hitless/hitless/internal/core/egress"
)

// Write is one write to a viewer.
type Write struct {
	Bits  float64
	Work  float64 // only a group's first write has the fixed part of it
	Began time.Time
}

// Wait returns how long the next send has to wait for the port.
func (r *Room) Wait(now time.Time) time.Duration { return r.egress.Wait(now) }

// SetWaiting says whether any sends are waiting for their turns. They make up for no stall while the machine
// drops packets, or if its cores are fuller than its port: the pace's rests are then the links' time.
func (r *Room) SetWaiting(waiting bool, now time.Time) {
	r.egress.Waiting = waiting && !r.Braking(now) && r.mean.bits > r.cores.busy*r.port().Pace()
}

// Book is egress.Port.Book.
func (r *Room) Book(bits float64, now time.Time) { r.port().Book(bits*(1+r.brake.stretch), now) }

// Send is egress.Port.Send, for the cores too.
func (r *Room) Send(w Write, picked bool) egress.Probe {
	r.cores.done += w.Work
	r.sent += w.Bits
	r.backlog.send(w)
	return r.port().Send(w.Bits, picked, w.Began)
}

// SendToPlayer books and counts as many of an HLS player's bytes as should go in one turn, and returns that number.
func (r *Room) SendToPlayer(size int, now time.Time) int {
	const turn, least = 5 * time.Millisecond, 16 << 10 // a TLS record
	p := r.port()
	if pace := p.Pace(); pace > 0 {
		size = min(size, max(int(pace*turn.Seconds()/8), least))
	}
	bits := 8 * float64(size)
	r.Book(bits, now)
	r.backlog.send(Write{bits, bits, now})
	p.Send(bits, false, now)
	p.Done(bits, now)
	return size
}

// Latest is egress.Port.Latest.
func (r *Room) Latest(now time.Time) egress.Probe { return r.port().Latest(now) }

// Done takes a write, given to Send before, that has returned.
func (r *Room) Done(w Write, now time.Time) {
	r.cores.sprint.add(w.Work, w.Began, now)
	r.port().Done(w.Bits, now)
}

// Answered takes a probe as soon as it is known to be late or timely. Observe follows.
func (r *Room) Answered(probe egress.Probe, now time.Time) {
	if jam := r.port().Answered(probe, now); jam > 0 {
		r.jams.note(jam, now, now)
	}
}

// Observe takes a probe whose fate is known.
func (r *Room) Observe(probe egress.Probe, now time.Time) {
	// A handful of viewers may share a narrow path, and can't disprove a rate that was set.
	const handful, theirBits = 200, 25e6 // subscriptions
	if r.viewers < handful && r.mean.bits < min(theirBits, r.cfg.Egress/10) && r.egress.Found() == 0 {
		return
	}
	var floor float64
	if now.Sub(r.overfill.measuredAt) < 2*egress.ProbeLife { // those who were dismissed leave a queue behind
		floor = r.overfill.measured
	}
	if r.Stormed(now.Add(-egress.ProbeLife)) {
		floor = max(floor, r.calm.port)
	}
	r.port().Observe(probe, floor, now)
}
