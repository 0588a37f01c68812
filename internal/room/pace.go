package room

import "time"

const (
	// timerGrain is how coarse timers are. Sends may run this far ahead of the pace, and make
	// up for twice as much that a late timer lost.
	timerGrain = 2 * time.Millisecond

	// To find out whether the port has become faster, the pace is raised now and then, for
	// trialLength and by at least leastGain. That ends early if it builds a queue.
	trialLength         = 120 * time.Millisecond
	leastGain, mostGain = 0.25, 1.0
	// A trial that raised the rate and met no queue is soon followed by a bolder one.
	afterSuccess, afterFailure = time.Second, 8 * time.Second
	// Loss does harm before it is seen, so a port that drops is tried less often.
	afterLoss = 30 * time.Second
)

// pacer holds sends to the port's rate, so that they wait in the relay, in the order of their
// slots. Each connection's own congestion control cannot do that: thousands of them that each
// send a little at once overflow the queue that they share, and delay the links and the signs
// of life with it.
type pacer struct {
	free time.Time // when the port will have carried what was let through

	trialAt   time.Time
	trialFrom float64 // the rate then
	gain      float64
	backedOff time.Time
	droppedAt time.Time // when the port was last seen to drop
}

// Wait returns how long the next send has to wait for the port.
func (r *Room) Wait(now time.Time) time.Duration {
	if ahead := r.port.free.Sub(now); ahead > timerGrain {
		return ahead - timerGrain/2
	}
	return 0
}

// Book holds later sends back for the time that the port needs for so many bits. A negative
// number gives time back.
func (r *Room) Book(bits float64, now time.Time) {
	p := &r.port
	pace := r.setRate()
	if p.rate > 0 {
		// The rate that was found may be wrong. The viewers who are in get what a full relay gives.
		rate := max(p.rate, r.leastPort(moverLimits, 0))
		pace = lowest(pace, rate*(1+p.trial(p.rate, now)))
	}
	if pace == 0 {
		return
	}
	if earliest := now.Add(-2 * timerGrain); p.free.Before(earliest) {
		p.free = earliest
	}
	p.free = p.free.Add(time.Duration(bits / pace * float64(time.Second)))
}

// backOff lets a queue at the port drain, and ends a trial. It costs at most a ninth of the rate.
func (p *pacer) backOff(now time.Time) {
	const rest, spacing = QueueAllowance / 2, 9 * QueueAllowance / 2
	if now.Sub(p.backedOff) >= spacing && p.free.After(now) {
		p.free, p.backedOff = p.free.Add(rest), now
	}
}

// trial returns the share by which the pace is above the rate just now.
func (p *pacer) trial(rate float64, now time.Time) float64 {
	since, raised := now.Sub(p.trialAt), p.trialFrom > 0 && rate > p.trialFrom && p.backedOff.Before(p.trialAt)
	switch {
	case since < trialLength && p.backedOff.Before(p.trialAt):
		return p.gain
	case now.Sub(p.droppedAt) < afterLoss, !p.free.After(now): // a trial says something only while the pace holds sends back
		return 0
	case raised && since > afterSuccess:
		p.gain = min(2*p.gain, mostGain)
	case since > afterFailure:
		p.gain = leastGain
	default:
		return 0
	}
	p.trialAt, p.trialFrom = now, rate
	return p.gain
}
