// Package valve decides how much a relay may do for its clients while what it sends does not arrive in time.
//
// The sums in package room know bits and cores. But whatever a relay is short of, packets above all, the sign is the same: no
// client acknowledges anything in time. Clients then ask again and dial, which costs more than their groups did, and keeps the
// queue standing. So the valve shuts out handshakes, and then serves only a share of the sessions, in full, and sends the rest no groups.
// Both grow again for as long as there is no queue. See journal/valve.md.
//
// A queue that all clients share delays every one of them, so a single timely answer disproves it. Clients who have
// vanished, or are slow, or hold their acknowledgements back, therefore close nothing while anybody else is served.
//
// A Valve is a pure state machine.
package valve

import "time"

const (
	// Seated is the share that is served first: it stands for the sessions that have had a seat.
	Seated = 0.5
	// After doorsTurn of a jam, each further tick leaves servedCut of the sessions, but no fewer than leastServed.
	doorsTurn, servedCut, leastServed = 3 * time.Second, 0.8, 0.02
	// They then grow by a step each time that the last is seen to have left no jam. The step doubles, or halves if there was a queue.
	// A short queue does not stop them, since a library that is left out asks and dials, and costs more than one that plays.
	firstStep = 0.04
	// After a pause they wait for the links to bring groups, for usualHold. A queue puts that off, up to longestHold.
	usualHold, longestHold = 2500 * time.Millisecond, 5 * time.Second
)

// Valve is one relay's.
type Valve struct {
	gauge
	door

	served, step      float64
	steppedAt         time.Time
	overstepped       bool // there has been a queue since
	wokeAt, holdUntil time.Time
}

// New returns a Valve that is open.
func New(cores int) *Valve { return &Valve{door: door{cores: float64(cores)}, served: 1} }

// Woke says that the process has been paused. All that has piled up meanwhile would otherwise be answered at once.
func (v *Valve) Woke(now time.Time) {
	v.close(0)
	v.dark, v.untried, v.deserted = true, true, 0
	v.served, v.step, v.wokeAt, v.holdUntil = 0, firstStep, now, now.Add(usualHold)
}

// Reading is what else is known at a tick.
type Reading struct {
	Crowded   bool // the relay has so many clients that their trouble is not one network's
	Following bool // some write has yet to be answered
	Fed       bool // a fresh group has reached the relay since the last tick
	Begun     int  // handshakes, since then
	Returning int  // hellos since then of viewers who were watching, if the relay has only just started
}

// Tick moves the valve.
func (v *Valve) Tick(r Reading, now time.Time) {
	before := v.state
	if v.judge(r, v.limiting, now); v.deserted >= desertedAfter { // or are cut off, and will all be back at once
		*v = Valve{gauge: v.gauge, door: door{cores: v.cores}, served: 1}
	}
	if v.watch(r, &v.gauge, now); v.limiting {
		v.share(r, now)
		v.ration(v.state, v.state > before, v.served, now)
	}
}

// share sets how many of the sessions are served.
func (v *Valve) share(r Reading, now time.Time) {
	switch left := v.Holding(now); {
	case r.Fed:
		v.holdUntil = now
	case left > 0 && v.state != Clear && v.Queue() > 0:
		v.holdUntil = now.Add(min(max(left, usualHold/2), longestHold-now.Sub(v.wokeAt)))
	}
	v.overstepped = v.overstepped || v.state == Queued
	// The first writes of a step are ahead of any queue that it makes.
	proved := !v.late.met.Before(v.steppedAt.Add(TickEvery)) || v.blind(r, now)
	switch {
	case v.state == Jammed:
		if v.served, v.step = min(v.served, Seated), firstStep; now.Sub(v.since) >= doorsTurn {
			v.served = min(v.served, max(v.served*servedCut, leastServed))
		}
	case v.served < 1 && proved && v.Holding(now) == 0:
		if v.step *= 2; v.overstepped {
			v.step = max(v.step/4, 2*firstStep)
		}
		v.served, v.steppedAt, v.overstepped = min(v.served+v.step, 1), now, false
	}
}

// Holding returns for how much longer the relay should say nothing at all to those who are left out. A pause has brought
// its links down, and they need a dozen round trips through whatever queue it makes. Until then it has nothing to give.
func (v *Valve) Holding(now time.Time) time.Duration { return max(v.holdUntil.Sub(now), 0) }

// Witnesses is how many clients that have lately answered at once should be pinged in this tick. The writes that
// happen to be due may all be to one crowd.
func (v *Valve) Witnesses(now time.Time) int {
	const inDoubt = 4
	switch {
	case v.state == Queued && v.unheard > 2: // while any are answered in time there is nothing to disprove
		return inDoubt
	case v.state == Jammed && now.Sub(v.since) < doorsTurn:
		return inDoubt
	case v.limiting && (v.state != Clear || v.served < 1 || v.wasShort):
		return 1
	}
	return 0
}

// Shut reports whether the relay is too short even for those who have had a seat, so that a caller should stay away for some seconds.
func (v *Valve) Shut() bool { return v.state == Jammed || v.tight && v.served < Seated }

// Served is the share of the sessions that are sent groups.
func (v *Valve) Served() float64 { return v.served }
