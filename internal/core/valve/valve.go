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

import (
	"math"
	"time"
)

const (
	// TickEvery is how often the writes that are followed should be looked at.
	TickEvery = 50 * time.Millisecond
	// Quick is how soon a write is answered, beyond its line's round trip, if it met no queue to speak of.
	// That allows for a delayed acknowledgement and a tick.
	Quick = 130 * time.Millisecond
	// Late is how long one must have had no answer to count towards a jam.
	Late = 400 * time.Millisecond

	// Seated is the share that is served first: it stands for the sessions that have had a seat.
	Seated = 0.5

	// So many writes that are not quick show a queue, and so many late ones a jam, once witnesses have had hearing to disprove it.
	queuedWrites, jammedWrites, hearing = 3, 16, 350 * time.Millisecond
	// A queue brings its answers in the end. With none for desertedAfter, which is short of doorsTurn, the clients have gone.
	desertedAfter = 2500 * time.Millisecond
	// forgotten is how long they count after the last write that was followed.
	forgotten = 3 * time.Second
	// A valve that is limiting opens only on proof that there is no queue, which holds for proofLasts.
	proofLasts = 700 * time.Millisecond

	// After doorsTurn of a jam, each further tick leaves servedCut of the sessions, but no fewer than leastServed.
	doorsTurn, servedCut, leastServed = 3 * time.Second, 0.8, 0.02
	// They then grow by a step each tick, which itself grows by stepGain while there is no queue.
	firstStep, stepGain = 0.01, 1.2
	// Each core may make leastDials handshakes a second. That grows by dialsGain each tick in which they were too few, and falls by dialsCut for each queue.
	leastDials, dialsGain, dialsCut = 10, 1.1, 0.7
	// untriedGain replaces both gains after a pause, until there is a queue.
	untriedGain = 1.6
	// wary is how long after the last queue that held anybody back the valve opens for good.
	wary = 10 * time.Second
)

// State is what the latest answers show.
type State uint8

// The states.
const (
	Clear State = iota
	Queued
	Jammed
)

// Valve is one relay's.
type Valve struct {
	cores float64

	slow, late evidence
	followed   time.Time
	deserted   time.Duration // for which there has been trouble, and nobody has been heard at all
	unheard    int           // ticks, since the last answer
	state      State
	since      time.Time // when it was last Clear, or last not Jammed if it is that

	limiting     bool
	tight        bool      // it has met a queue since it began to be
	heldAt       time.Time // when it last held anybody back for one
	served, step float64
	short        bool    // a handshake has had no turn since the last tick
	dials, turns float64 // handshakes a second, and those that may begin now
}

// evidence counts the writes that have missed some limit, since the latest that met it.
type evidence struct {
	met    time.Time
	missed []time.Time
}

func (e *evidence) note(written time.Time, met bool) {
	switch {
	case !written.After(e.met):
	case met:
		e.met = written
		for len(e.missed) > 0 && !e.missed[0].After(written) {
			e.missed = e.missed[1:]
		}
	default:
		e.missed = append(e.missed[max(len(e.missed)+1-jammedWrites, 0):], written)
	}
}

// New returns a Valve that is open.
func New(cores int) *Valve { return &Valve{cores: float64(cores), served: 1} }

// Answered takes a write that has been acknowledged, at most so much later than its line's round trip.
func (v *Valve) Answered(written time.Time, delay time.Duration) {
	v.unheard, v.deserted = 0, 0
	if v.late.note(written, true); delay <= Quick {
		v.slow.note(written, true)
	}
}

// Unanswered takes a write to an idle connection, once when it has waited for Quick and once for Late.
func (v *Valve) Unanswered(written time.Time, waited time.Duration) {
	if waited < Late {
		v.slow.note(written, false)
	} else {
		v.late.note(written, false)
	}
}

// HeardLate says that a client whose write was late is still there.
func (v *Valve) HeardLate() { v.deserted = 0 }

// Woke says that the process has been paused. All that has piled up meanwhile would otherwise be answered at once.
func (v *Valve) Woke() {
	v.close()
	v.served, v.deserted = leastServed, 0
}

func (v *Valve) close() {
	if !v.limiting {
		v.limiting, v.dials, v.turns = true, leastDials*v.cores, 0
	}
	v.step = firstStep
}

// Reading is what else is known at a tick.
type Reading struct {
	Crowded   bool // the relay has so many clients that their trouble is not one network's
	Following bool // some write has yet to be answered
}

// Tick moves the valve.
func (v *Valve) Tick(r Reading, now time.Time) {
	before := v.state
	if v.judge(r, now); v.state == Jammed {
		v.close()
		if v.served = min(v.served, Seated); now.Sub(v.since) >= doorsTurn {
			v.served = max(v.served*servedCut, leastServed)
		}
	}
	if v.deserted >= desertedAfter { // or are cut off, and will all be back at once
		*v = Valve{cores: v.cores, served: 1, slow: v.slow, late: v.late, followed: v.followed, since: now, deserted: v.deserted}
	}
	if !v.limiting {
		return
	}
	least := leastDials * v.cores
	if v.state > before {
		v.dials = max(v.dials*dialsCut, least)
	}
	if v.tight = v.tight || len(v.slow.missed) >= queuedWrites; v.state == Jammed || v.tight && (v.short || v.served < 1) {
		v.heldAt = now
	}
	rate := least
	switch v.state {
	case Clear:
		v.widen()
		rate = v.dials
	case Queued:
		v.served, v.step = min(v.served+firstStep/8, 1), firstStep // every line may be slow to answer
	case Jammed:
	}
	v.turns = min(v.turns, 1) + rate*TickEvery.Seconds()
	if v.served == 1 && !v.short && now.Sub(v.heldAt) >= wary {
		v.limiting, v.tight = false, false
	}
	v.short = false
}

func (v *Valve) widen() {
	steps, dials := stepGain, dialsGain
	if !v.tight {
		steps, dials = untriedGain, untriedGain
	}
	if v.served, v.step = min(v.served+v.step, 1), min(v.step*steps, 1); v.short && v.served >= Seated {
		v.dials *= dials
	}
}

func (v *Valve) judge(r Reading, now time.Time) {
	if v.unheard++; r.Following {
		v.followed = now
	}
	if v.state != Clear {
		v.deserted += TickEvery
	}
	switch {
	case !r.Crowded || now.Sub(v.followed) > forgotten:
		v.slow.missed, v.late.missed = nil, nil
		fallthrough
	case v.deserted >= desertedAfter, len(v.slow.missed) < queuedWrites && (!v.limiting || now.Sub(v.slow.met) < proofLasts):
		v.state, v.since = Clear, now
	case len(v.late.missed) < jammedWrites:
		v.state = Queued
	case v.state != Jammed && now.Sub(v.since) >= hearing:
		v.state, v.since = Jammed, now
	case v.state == Clear:
		v.state = Queued
	}
}

// Witnesses is how many clients that have lately answered at once should be pinged in this tick. The writes that
// happen to be due may all be to one crowd.
func (v *Valve) Witnesses(now time.Time) int {
	const inDoubt = 4
	switch {
	case v.state == Queued && v.unheard > 2: // while any are answered in time there is nothing to disprove
		return inDoubt
	case v.state == Jammed && now.Sub(v.since) < doorsTurn:
		return inDoubt
	case v.state != Clear && v.limiting:
		return 1
	}
	return 0
}

// State is that of the last tick.
func (v *Valve) State() State { return v.state }

// Limiting reports whether handshakes need turns.
func (v *Valve) Limiting() bool { return v.limiting }

// Shut reports whether the relay is too short even for those who have had a seat, so that a caller should stay away for some seconds.
func (v *Valve) Shut() bool { return v.state == Jammed || v.tight && v.served < Seated }

// Served is the share of the sessions that are sent groups.
func (v *Valve) Served() float64 { return v.served }

// TakeTurn reports whether a handshake may begin, and counts it if so.
func (v *Valve) TakeTurn() bool {
	if v.limiting && v.turns < 1 {
		v.short = true
		return false
	}
	v.turns = max(v.turns-1, 0)
	return true
}

// MayWait is how many hellos may wait for their turns. More would wait until their players had dialled again, and hold files meanwhile.
func (v *Valve) MayWait() int {
	if !v.tight {
		return math.MaxInt
	}
	return int(2 * v.dials)
}
