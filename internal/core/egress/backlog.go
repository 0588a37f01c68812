package egress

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
func (p *Port) Done(bits float64, now time.Time) {
	const telling = 200 * time.Millisecond
	b := &p.backlog
	b.done += bits
	if span := now.Sub(b.since); span >= telling {
		b.drained, b.drainedAt = (b.done-b.then)/span.Seconds(), now
	}
	p.noteBacklog(now)
}

// noteBacklog starts the count again unless many writes are blocked.
func (p *Port) noteBacklog(now time.Time) {
	// Many hold this much of the viewers' mean rate, and more than a few viewers' batches.
	const many, few = 50 * time.Millisecond, 8e6
	if b := &p.backlog; p.sent-b.done < max(p.Load.Mean*many.Seconds(), few) {
		b.since, b.then = now, b.done
	}
}

// checkBacklog lowers the rate if writes have long been blocked by a queue that most viewers
// share, and what gets through is too little for them.
func (p *Port) checkBacklog(now time.Time) {
	const long = 400 * time.Millisecond
	b := &p.backlog
	p.noteBacklog(now)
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
	full := fullShare
	if p.rate == 0 {
		full = TestedShare // nothing else would stop the newcomers
	}
	// Over a long span the process was paused, and the port idle.
	if span < 4*long && late > max(timely, 4*witnesses) && carried > 0 && carried < p.Load.Mean/full {
		// A write that is half through counts for nothing, so carried may be too low.
		p.cut(Lowest(p.rate, max(carried, deepestCut*p.rate)), now)
	}
	b.since, b.then = now, b.done
}
