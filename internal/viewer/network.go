package viewer

import (
	"sync"
	"time"
)

const (
	// jamRun late answers in a row, from as many viewers, are not their own lines' doing.
	jamRun = 8
	// Late answers to sends more than longestGap apart are not one run.
	longestGap = 200 * time.Millisecond
	// drainTime is how long a lower pace takes to shorten a queue.
	drainTime = 40 * time.Millisecond

	// paceCut is the share of the rate that got through to which the pace is set.
	paceCut = 0.85
	// The pace grows by these shares a second: while it holds sends back, and otherwise.
	busyGrowth, idleGrowth = 0.5, 0.1
	// Loss does harm before it is seen, so for lossMemory after it growth is this much slower.
	lossMemory, caution = time.Minute, 0.05
	// A learnt pace may be wrong, as when the viewers' own machines are busy. So it stays
	// leastPace times above their mean traffic, and stretches no burst past pacedWindow.
	leastPace, pacedWindow = 1.25, 500 * time.Millisecond
	// A pace that has grown to this many bit/s is dropped.
	unbounded = 1e12
)

// network paces a relay's sends to what its network takes.
//
// Each connection's own congestion control cannot do that: thousands of them that
// each send a few packets at once overflow the queue that they share, and so delay
// the links and the signs of life, until viewers take the relay for dead. A full
// queue delays every viewer's acknowledgement, where a poor line delays only one's.
// So some sends are probes, whose delay or loss sets the pace.
type network struct {
	limit  float64        // bit/s, as configured; 0 is none
	demand func() float64 // the viewers' mean traffic, in bit/s

	mu     sync.Mutex
	learnt float64   // bit/s; 0 until the network has been filled
	grown  time.Time // when it last grew
	free   time.Time // when it will have carried what was let through
	hurry  float64   // the rate that ends the present burst in time
	booked float64   // bits, ever

	sampler sampler
	losses  losses
	lostAt  time.Time     // when loss last cut the pace
	run     int           // late answers in a row
	first   probe         // of that run
	last    probe         // its latest send
	jump    time.Duration // the most that the delay grew from one of them to the next
	cutAt   time.Time
	jams    recent // how long answers have been late without a break
}

// pace returns the rate to send at, where a learnt one is raised to hurry.
func (n *network) pace(hurry float64) float64 {
	if learnt := max(n.learnt, hurry); n.learnt > 0 && (n.limit == 0 || learnt < n.limit) {
		return learnt
	}
	return n.limit
}

// book holds back later sends for the time that the network needs for size bytes.
// A negative size gives time back.
func (n *network) book(size int, now time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	bits := 8 * float64(size)
	n.booked += bits
	n.grow(now)
	if pace := n.pace(n.hurry); pace > 0 {
		if n.free.Before(now) {
			n.free = now
		}
		n.free = n.free.Add(time.Duration(bits / pace * float64(time.Second)))
	}
}

// grow raises the pace for the time that has passed, so that a wrong one is soon forgotten.
func (n *network) grow(now time.Time) {
	if !now.After(n.grown) {
		return
	}
	elapsed := now.Sub(n.grown)
	busy := min(max(n.free.Sub(n.grown), 0), elapsed)
	growth := busyGrowth*busy.Seconds() + idleGrowth*(elapsed-busy).Seconds()
	if now.Sub(n.lostAt) < lossMemory {
		growth *= caution
	}
	n.learnt *= 1 + growth
	if n.grown = now; n.learnt > unbounded {
		n.learnt = 0
	}
}

// ahead is how long the next send has to wait, in a burst that has lasted for
// backlog and has size bytes to go.
func (n *network) ahead(size int, backlog time.Duration, now time.Time) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hurry = 8 * float64(size) / max(pacedWindow-backlog, probeInterval).Seconds()
	return n.free.Sub(now)
}

// lose takes the share of a probe's packets that were lost.
func (n *network) lose(p probe, share float64, now time.Time) {
	least := leastPace * n.demand()
	n.mu.Lock()
	defer n.mu.Unlock()
	if p.at.Before(n.lostAt) {
		return // it was sent at the old pace
	}
	if rate := n.losses.note(p, share); rate > 0 {
		n.learnt, n.lostAt = max(paceCut*rate, least), now
		n.jams.note(min(p.backlog, pacedWindow)+lossWait, p.at.Add(-p.backlog), now)
	}
}

// answered takes a probe whose answer has come, and lowers the pace after a run of late ones.
func (n *network) answered(p probe, now time.Time) {
	least := leastPace * n.demand()
	n.mu.Lock()
	defer n.mu.Unlock()
	if p.at.Before(n.last.at) && p.delay > 0 {
		return // a later send got through sooner
	}
	if p.delay == 0 || p.at.Sub(n.last.at) > longestGap {
		n.run = 0
	}
	n.jump = max(n.jump, p.delay-n.last.delay)
	if n.last = p; p.delay == 0 {
		return
	}
	if n.run++; n.run == 1 {
		n.first, n.jump = p, 0
	}
	if n.run < jamRun {
		return
	}
	span := p.at.Sub(n.first.at)
	n.jams.note(max(span, min(p.backlog, pacedWindow))+p.delay, p.at.Add(-p.backlog), now)
	// Sending more slowly helps only if sends were going as fast as they could.
	if p.backlog < jamRun*probeInterval || span == 0 {
		return
	}
	growth := max(p.delay-n.first.delay, 0)
	if n.jump > max(growth/2, queueAllowance) { // a queue grows by degrees, so that was a poorer line
		growth = max(growth-n.jump, 0)
	}
	// The answers came at the rate at which the network took the sends. A queue that
	// drops them hides that, so one that outlasts a cut brings another.
	pace := paceCut * (p.booked - n.first.booked) / (span + growth).Seconds()
	if n.cutAt.Before(n.first.at) && (n.learnt == 0 || pace < n.learnt) {
		n.learnt, n.cutAt = max(pace, least), now
	} else if p.at.After(n.cutAt.Add(drainTime)) {
		n.learnt, n.cutAt = max(min(pace, paceCut*n.learnt), least), now
	}
}

// state returns the pace, and for how long the network has been jammed at a stretch.
func (n *network) state(now time.Time) (pace float64, longest, lasting time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	longest, lasting = n.jams.read(now)
	return n.pace(0), longest, lasting
}
