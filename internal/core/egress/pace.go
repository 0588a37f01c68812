package egress

import "time"

const (
	// TimerGrain is how coarse timers are. Sends may run this far ahead of the pace, and make
	// up for a timer that was late by twice as much.
	TimerGrain = 2 * time.Millisecond

	// To find out whether the port has become faster, the pace is raised now and then, for
	// trialLength and by at least leastGain. That ends early if it builds a queue.
	trialLength         = 200 * time.Millisecond
	leastGain, mostGain = 0.2, 1.0
	// The result of a trial is in after resultTime, and the next follows then. One that finds the
	// limit costs some viewers a packet, so the rest after it doubles each time. After loss it is longest at once.
	resultTime             = 700 * time.Millisecond
	leastRest, longestRest = 4 * time.Second, 30 * time.Second
)

// pacer holds sends to the port's rate, so that they wait in the relay, in the order of their
// deadlines. Each connection's own congestion control cannot do that: thousands of them that each
// send a little at once overflow the queue that they share, and delay the links and the signs
// of life with it.
type pacer struct {
	pace float64   // the latest, or 0
	free time.Time // when the port will have carried what was let through
	stalls

	trialAt     time.Time
	trialFrom   float64 // the rate then
	gain        float64
	rising      bool // no trial has found the limit yet
	backedOff   time.Time
	failed      bool      // it met a queue
	excess      float64   // its late probes, beyond what chance allows
	usuallyLate float64   // the share of other probes, smoothed
	queuedAt    time.Time // when a run of probes last met a queue
	drops       bool      // the port drops before it delays, so bolder trials would do harm
	rest        time.Duration
}

// Wait returns how long the next send has to wait for the port.
func (p *Port) Wait(now time.Time) time.Duration {
	if ahead := max(p.free.Sub(now), p.rushed.Sub(now)); ahead > TimerGrain {
		return ahead - TimerGrain/2
	}
	return 0
}

// Book holds later sends back for the time that the port needs for so many bits. A negative
// number gives time back.
func (p *Port) Book(bits float64, now time.Time) {
	if p.pace = p.Pace(); p.rate > 0 && p.pace != p.Load.Ceiling {
		gain := p.trial(p.rate, p.suspect(p.Load.Least, now), now)
		p.pace = Lowest(p.Load.Ceiling, p.pace*(1+gain))
	}
	if p.pace == 0 {
		return
	}
	behind := now.Sub(p.free)
	if owed := p.owe(behind, p.Waiting, now); behind > owed+2*TimerGrain {
		p.free = now.Add(-owed)
	}
	takes := time.Duration(bits / p.pace * float64(time.Second))
	p.free = p.free.Add(takes)
	p.give(takes, now)
}

// Pace is the rate of sends outside a trial, or 0. The rate that was found may be wrong, so
// the viewers who are in get what a full relay gives.
func (p *Port) Pace() float64 {
	if p.rate == 0 {
		return Lowest(p.Load.Ceiling, p.Load.Most)
	}
	return Lowest(p.Load.Ceiling, max(p.rate, p.Load.Least))
}

// backOff lets a queue at the port drain. It costs at most a ninth of the rate.
func (p *pacer) backOff(now time.Time) {
	const rest, spacing = QueueAllowance / 2, 9 * QueueAllowance / 2
	if now.Sub(p.backedOff) >= spacing && p.free.After(now) {
		p.free, p.backedOff = p.free.Add(rest), now
	}
}

// noteAnswer ends a trial as soon as clearly more of its probes are late than is usual, as are
// those that queue and those that are dropped. The pace then makes up for the queue, so that
// later probes are not blamed.
func (p *pacer) noteAnswer(probe Probe, now time.Time) {
	const memory = 256
	late := 0.0
	if probe.Late {
		late = 1
	}
	if !probe.inTrial {
		p.usuallyLate += (late - p.usuallyLate) / memory
		return
	}
	// This is a CUSUM test. The more lines are poor, the more it must allow for chance.
	p.excess = max(p.excess+late-min(1.5*p.usuallyLate+0.06, (1+p.usuallyLate)/2), 0)
	if p.failed || p.excess < 2.5+30*p.usuallyLate*(1-p.usuallyLate) {
		return
	}
	if p.failed = true; p.free.After(now) {
		p.free = p.free.Add(unseenQueue)
	}
}

// trial returns the share by which the pace is above the rate just now. A rate that is suspect
// is tried again soon, and boldly, whatever it cost the last time.
func (p *pacer) trial(rate float64, suspect bool, now time.Time) float64 {
	since, passed := now.Sub(p.trialAt), !p.failed
	switch {
	case since < trialLength && passed:
		return p.gain
	case since < resultTime, !p.free.After(now):
		return 0
	case passed && rate > p.trialFrom*(1+p.gain/10) && (suspect || !p.drops):
		p.gain, p.rest = min(max(2*p.gain, leastGain), mostGain), 0
	case passed:
		p.gain = max(p.gain, leastGain)
	case p.gain > leastGain, suspect && since > 2*resultTime:
		p.gain = leastGain
	case since > max(p.rest, leastRest):
		p.rest = min(2*max(p.rest, leastRest), longestRest)
	default:
		p.rising = false
		return 0
	}
	p.trialAt, p.trialFrom, p.excess, p.failed = now, rate, 0, false
	return p.gain
}
