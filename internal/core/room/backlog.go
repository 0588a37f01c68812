package room

import "time"

// backlog finds the rate of a port that is never idle. Movers can overfill one before any probe has
// found it empty, or other traffic can, and all probes then fare alike. But writes block, and finish at just the port's rate.
type backlog struct {
	done  float64   // bits whose writes have returned, ever
	since time.Time // from when many have been blocked
	then  float64   // done at that time

	drained   float64 // the rate at which writes last finished while many were blocked
	drainedAt time.Time
}

// Done takes a write, given to Send before, that has returned.
func (r *Room) Done(w Write, now time.Time) {
	r.cores.sprint.add(w.Work, w.Began, now)
	const telling = 200 * time.Millisecond
	b := &r.port.backlog
	b.done += w.Bits
	if span := now.Sub(b.since); span >= telling {
		b.drained, b.drainedAt = (b.done-b.then)/span.Seconds(), now
	}
	r.noteBacklog(now)
}

// noteBacklog starts the count again unless many writes are blocked.
func (r *Room) noteBacklog(now time.Time) {
	// Many hold this much of the viewers' mean rate, and more than a few viewers' batches.
	const many, few = 50 * time.Millisecond, 8e6
	if b := &r.port.backlog; r.port.sent-b.done < max(r.mean.bits*many.Seconds(), few) {
		b.since, b.then = now, b.done
	}
}

// checkBacklog lowers the rate if writes have long been blocked by a queue that most viewers
// share, and what gets through is too little for them.
func (r *Room) checkBacklog(now time.Time) {
	const long = 400 * time.Millisecond
	p, b := &r.port, &r.port.backlog
	r.noteBacklog(now)
	span := now.Sub(b.since)
	if span < long {
		return
	}
	var late, timely int
	for _, probe := range p.probes {
		switch {
		case probe.at.Before(b.since.Add(-long)): // probes are observed about this much later
		case probe.Late || probe.Lost:
			late++
		default:
			timely++
		}
	}
	carried := (b.done - b.then) / span.Seconds()
	full := moverLimits.mean
	if p.rate == 0 {
		full = testedShare // nothing else would stop the newcomers
	}
	// Over a long span the process was paused, and the port idle.
	if span < 4*long && late > max(timely, 4*witnesses) && carried > 0 && carried < r.mean.bits/full {
		// A write that is half through counts for nothing, so carried may be too low.
		p.cut(lowest(p.rate, max(carried, deepestCut*p.rate)), now)
	}
	b.since, b.then = now, b.done
}
