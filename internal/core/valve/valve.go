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
	// Prompt is how soon, beyond its line's round trip, nearly every write is answered while no queue is even forming.
	Prompt = 50 * time.Millisecond
	// Quick is how soon a write is answered, beyond its line's round trip, if it met no queue to speak of.
	// That allows for a delayed acknowledgement and a tick.
	Quick = 130 * time.Millisecond
	// Late is how long one must have had no answer to count towards a jam.
	Late = 400 * time.Millisecond

	// Seated is the share that is served first: it stands for the sessions that have had a seat.
	Seated = 0.5

	// So many writes that are not quick show a queue, and so many late ones a jam, once witnesses have had hearing to disprove it.
	queuedWrites, jammedWrites, hearing = 3, 16, 350 * time.Millisecond
	formingWrites                       = 6
	// A queue brings its answers in the end. With none for desertedAfter, which is short of doorsTurn, the clients have gone.
	desertedAfter = 2500 * time.Millisecond
	// forgotten is how long they count after the last write that was followed.
	forgotten = 3 * time.Second
	// A valve that is limiting opens only on proof that there is no queue, which holds for proofLasts.
	proofLasts = 700 * time.Millisecond

	// After doorsTurn of a jam, each further tick leaves servedCut of the sessions, but no fewer than leastServed.
	doorsTurn, servedCut, leastServed = 3 * time.Second, 0.8, 0.02
	// They then grow by a step each time that the last is seen to have left no jam. The step doubles, or halves if there was a queue.
	// A short queue does not stop them, since a library that is left out asks and dials, and costs more than one that plays.
	firstStep = 0.04
	// After a pause they wait for the links to bring groups, for usualHold. A queue puts that off, up to longestHold.
	usualHold, longestHold = 2500 * time.Millisecond, 5 * time.Second
	// Each core may make leastDials handshakes a second. That grows by dialsGain each tick in which they were too few, and falls by dialsCut for each queue.
	leastDials, dialsGain, dialsCut = 10, 1.1, 0.7
	leastPassing, stillThere        = 8, 0.9 // for each core, and after each tick
	// A queue that comes with over rush handshakes a second for each core is put down to them.
	rush = 3 * leastDials
	// untriedGain replaces dialsGain after a pause, until there is a queue.
	untriedGain = 1.3
	// So many hellos may wait, for each core.
	leastStaying = 100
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

	tardy, slow, late evidence
	followed          time.Time
	deserted          time.Duration // for which there has been trouble, and nobody has been heard at all
	unheard           int           // ticks, since the last answer
	state             State
	since             time.Time // when it was last Clear, or last not Jammed if it is that

	limiting     bool
	tight        bool // it has met a queue since it began to be
	grave        bool // and those who call have no picture to lose
	waryUntil    time.Time
	served, step float64
	steppedAt    time.Time
	overstepped  bool // there has been a queue since
	wokeAt       time.Time
	holdUntil    time.Time // see Holding
	begun        float64   // handshakes a second, of late
	delays       delays
	passing      float64 // those that have had turns and not begun, of whom some will have left
	returning    int
	short        bool    // a handshake has had no turn since the last tick
	wasShort     bool    // or in the one before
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

// delays finds how long a queue is, from the quickest answer of each tick.
type delays struct {
	least   time.Duration // in this tick, or 0
	longest [2]time.Duration
	turned  time.Time
}

func (d *delays) note(delay time.Duration) {
	if delay = max(delay, 1); d.least == 0 || delay < d.least {
		d.least = delay
	}
}

func (d *delays) tick(queued bool, now time.Time) {
	const span = 2500 * time.Millisecond // from one burst of groups to the next
	if now.Sub(d.turned) >= span {
		d.longest, d.turned = [2]time.Duration{0, d.longest[0]}, now
	}
	if queued && d.least > Quick {
		d.longest[0] = max(d.longest[0], d.least)
	}
	d.least = 0
}

// New returns a Valve that is open.
func New(cores int) *Valve { return &Valve{cores: float64(cores), served: 1} }

// Answered takes a write that has been acknowledged, at most so much later than its line's round trip.
func (v *Valve) Answered(written time.Time, delay time.Duration) {
	v.unheard, v.deserted = 0, 0
	v.delays.note(delay)
	if v.late.note(written, true); delay <= Quick {
		v.slow.note(written, true)
	}
	if delay <= Prompt+TickEvery {
		v.tardy.note(written, true)
	}
}

// Unanswered takes a write to an idle connection, once for each of Prompt, Quick and Late that it has waited for.
func (v *Valve) Unanswered(written time.Time, limit time.Duration) {
	switch limit {
	case Prompt:
		v.tardy.note(written, false)
	case Quick:
		v.slow.note(written, false)
	default:
		v.late.note(written, false)
	}
}

// Forming reports whether a queue seems to be, or stands. That is early enough to slow the sends for the links' sake, but is no proof.
func (v *Valve) Forming() bool { return len(v.tardy.missed) >= formingWrites || v.state != Clear }

// HeardLate says that a client whose write was late is still there.
func (v *Valve) HeardLate(delay time.Duration) {
	v.deserted = 0
	v.delays.note(delay)
}

// Queue is the longest that all answers have been delayed together, in the last few seconds. It is 0 if there was no queue.
func (v *Valve) Queue() time.Duration { return max(v.delays.longest[0], v.delays.longest[1]) }

// Woke says that the process has been paused. All that has piled up meanwhile would otherwise be answered at once.
func (v *Valve) Woke(now time.Time) {
	v.close(0)
	v.grave, v.served, v.step, v.deserted, v.holdUntil = true, 0, firstStep, 0, now.Add(usualHold)
	v.wokeAt = now
}

// close begins to limit handshakes, to so many a second.
func (v *Valve) close(dials float64) {
	if !v.limiting {
		v.limiting, v.dials, v.turns = true, max(dials, leastDials*v.cores), 0
	}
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
	v.passing = max(v.passing*stillThere-float64(r.Begun), 0)
	if v.begun += (float64(r.Begun)/TickEvery.Seconds() - v.begun) / 8; r.Fed {
		v.holdUntil = time.Time{}
	}
	if v.judge(r, now); v.state != Clear && v.Holding(now) > 0 && v.Queue() > 0 {
		v.holdUntil = now.Add(min(max(v.Holding(now), usualHold/2), longestHold-now.Sub(v.wokeAt)))
	}
	if v.delays.tick(v.state != Clear, now); v.state == Queued && v.begun > rush*v.cores {
		v.close(v.begun)
		v.waryUntil = now.Add(wary)
	}
	// A whole audience may be waiting for a relay that restarts, and would be in before any queue had shown.
	if v.returning += r.Returning; r.Returning > 0 && !v.limiting && float64(v.returning) > rush*v.cores {
		v.close(2 * rush * v.cores)
		v.grave, v.waryUntil = true, now.Add(wary/4)
	}
	if v.state == Jammed {
		v.close(0)
		v.grave = true
		if v.served, v.step = min(v.served, Seated), firstStep; now.Sub(v.since) >= doorsTurn {
			v.served = min(v.served, max(v.served*servedCut, leastServed))
		}
	}
	if v.deserted >= desertedAfter { // or are cut off, and will all be back at once
		*v = Valve{cores: v.cores, served: 1, slow: v.slow, late: v.late, followed: v.followed, since: now, deserted: v.deserted}
	}
	if !v.limiting {
		return
	}
	least := leastDials * v.cores
	if v.state > before && v.begun > v.dials/2 { // else the queue is not theirs
		v.dials = max(v.dials*dialsCut, least)
	}
	if v.tight = v.tight || v.state == Jammed || v.Queue() > 0; v.state == Jammed || v.tight && (v.short || v.served < 1) {
		v.waryUntil = now.Add(wary)
	}
	rate := least
	switch v.state {
	case Clear:
		if v.short && v.served >= Seated {
			v.dials *= v.dialsGain()
		}
		v.widen(r, now)
		rate = v.dials
	case Queued:
		v.overstepped = true
		v.widen(r, now)
	case Jammed:
	}
	v.turns = min(v.turns, 1) + rate*TickEvery.Seconds()
	if v.served == 1 && !v.short && !now.Before(v.waryUntil) {
		v.limiting, v.tight, v.grave = false, false, false
	}
	v.wasShort, v.short = v.short, false
}

func (v *Valve) dialsGain() float64 {
	if v.tight || v.wokeAt.IsZero() {
		return dialsGain
	}
	return untriedGain
}

func (v *Valve) widen(r Reading, now time.Time) {
	// The first writes of a step are ahead of any queue that it makes.
	proved := !v.late.met.Before(v.steppedAt.Add(TickEvery)) || !r.Crowded || now.Sub(v.followed) > forgotten
	if v.served == 1 || !proved || v.Holding(now) > 0 {
		return
	}
	if v.step *= 2; v.overstepped {
		v.step = max(v.step/4, 2*firstStep)
	}
	v.served, v.steppedAt, v.overstepped = min(v.served+v.step, 1), now, false
}

// Holding returns for how much longer the relay should say nothing at all to those who are left out. A pause has brought
// its links down, and they need a dozen round trips through whatever queue it makes. Until then it has nothing to give.
func (v *Valve) Holding(now time.Time) time.Duration { return max(v.holdUntil.Sub(now), 0) }

func (v *Valve) judge(r Reading, now time.Time) {
	if v.unheard++; r.Following {
		v.followed = now
	}
	if v.state != Clear {
		v.deserted += TickEvery
	}
	switch {
	case !r.Crowded || now.Sub(v.followed) > forgotten:
		v.tardy.missed, v.slow.missed, v.late.missed = nil, nil, nil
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
	case v.limiting && (v.state != Clear || v.served < 1 || v.wasShort):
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
	// Handshakes then wait for the cores and the port. They must not pile up there, where a queue no longer stops them.
	if v.limiting && v.passing > 2*v.begun*TickEvery.Seconds()+leastPassing*v.cores {
		return false
	}
	if v.limiting && v.turns < 1 {
		v.short = true
		return false
	}
	v.turns, v.passing = max(v.turns-1, 0), v.passing+1
	return true
}

// MayWait is how many hellos may wait for their turns before no more are let come. Those would wait until their players had dialled again, and hold files meanwhile.
func (v *Valve) MayWait() int {
	if !v.tight {
		return math.MaxInt
	}
	return int(2 * v.dials)
}

// MayStay is how many may wait before the oldest is refused, at which its player dials again at once.
func (v *Valve) MayStay() int { return max(v.MayWait(), int(leastStaying*v.cores)) }

// Backlogged reports whether libraries should be kept away while so many hellos wait. One that waits on QUIC is repeated
// ever more often, and costs more than its handshake will. But a mover who is kept away skips.
func (v *Valve) Backlogged(waiting int) bool { return v.grave && waiting > v.MayWait()/8 }
