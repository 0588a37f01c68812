package room

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// QueueAllowance is how much later than on an empty path a probe may be answered. Ports queue
// for longer than this before they drop, or else show as loss.
const QueueAllowance = 10 * time.Millisecond

// unseenQueue is how much can have been sent beyond the port's rate before a probe is late.
// Connections spread their own sends out, and a port may let a short burst through.
const unseenQueue = 2 * QueueAllowance

const (
	// About one send in each probeInterval is a probe, and up to probeBurst after a rest.
	probeInterval, probeBurst = 2 * time.Millisecond, 32
	// The rate is worked out from at most maxProbes of the last probeLife, every fitInterval.
	maxProbes, probeLife, fitInterval = 1024, 6 * time.Second, 100 * time.Millisecond
	// proof is the log of the odds that a limit must have over chance: about a million to one.
	proof = 14
	// witnesses is how many probes must have passed at a rate to show that the port takes it.
	witnesses = 8
	// headroom is the share of the port's rate that is used, so that a queue drains. Loss
	// shows only once the queue has overflowed, and calls for more.
	headroom, lossHeadroom = 0.98, 0.93
)

// Probe is a send whose fate is watched.
type Probe struct {
	at time.Time
	// needs is the slowest port at which this send finds no more than unseenQueue of the
	// earlier ones before it.
	needs float64

	// Late says that its first packets were not acknowledged in time, and Timely that they
	// were. Neither is set if that cannot be told. Lost says that it lost packets.
	Late, Timely, Lost bool
}

// port finds the rate of the narrowest place that all viewers share.
//
// What a relay has sent says, for each send, how fast the port must be for that send to find no
// queue. Viewers' own lines delay and lose packets too, but whatever that figure is. So the
// port's rate is the figure above which probes fare clearly worse than below.
type port struct {
	pacer
	rate float64 // 0 until the port has been filled

	began  time.Time
	sent   float64 // bits, ever
	starts []start

	sampler sampler
	probes  []Probe
	fitAt   time.Time

	backlog backlog

	lateRun   int
	lateSince time.Time
	jams      recent
}

// start is a moment at which a queue may have begun: so many seconds in, after so many bits.
type start struct{ at, sent float64 }

// Send takes a write that is about to begin. If it returns true, the caller should watch
// that write, and give the Probe to Observe. Writes that cannot be watched are not offered.
func (r *Room) Send(bits, weight float64, offered bool, now time.Time) (Probe, bool) {
	p := &r.port
	r.cores.done += Work(bits, weight)
	p.noteStart(start{now.Sub(p.began).Seconds(), p.sent})
	defer func() { p.sent += bits }()
	if !offered || !p.sampler.pick(now) {
		return Probe{}, false
	}
	probe, last := Probe{at: now}, p.starts[len(p.starts)-1]
	for _, s := range p.starts {
		probe.needs = max(probe.needs, (last.sent-s.sent)/(last.at-s.at+unseenQueue.Seconds()))
	}
	return probe, true
}

// sampler picks the sends that are probes.
type sampler struct {
	next        time.Time
	sends, skip int     // since the last probe, and to pass over before the next
	dither      float64 // in [0, 1)
}

// pick counts a send, and reports whether it is a probe. Time alone would always pick the first
// send after a timer, which finds the queue at its shortest.
func (s *sampler) pick(now time.Time) bool {
	if s.sends++; now.Before(s.next) {
		return false
	}
	if s.skip--; s.skip >= 0 {
		return false
	}
	if rested := now.Add(-probeBurst * probeInterval); s.next.Before(rested) {
		s.next = rested
	}
	_, s.dither = math.Modf(s.dither + math.Phi)
	s.next, s.sends, s.skip = s.next.Add(probeInterval), 0, int(s.dither*float64(s.sends))
	return true
}

// noteStart keeps the lower convex hull of the starts. No other can be the one from which
// the bits since have come fastest.
func (p *port) noteStart(s start) {
	const most = 64
	for n := len(p.starts); n >= 2; n-- {
		a, b := p.starts[n-2], p.starts[n-1]
		if (b.sent-a.sent)*(s.at-a.at) < (s.sent-a.sent)*(b.at-a.at) {
			break
		}
		p.starts = p.starts[:n-1]
	}
	if len(p.starts) == most {
		p.starts = slices.Delete(p.starts, 0, 1)
	}
	p.starts = append(p.starts, s)
}

// Observe takes a probe whose fate is known.
func (r *Room) Observe(probe Probe, now time.Time) {
	p := &r.port
	p.probes = append(p.probes, probe)
	if now.Sub(p.fitAt) < fitInterval && p.rate > 0 || now.Sub(p.fitAt) < fitInterval/4 {
		return
	}
	p.fitAt = now
	p.probes = slices.DeleteFunc(p.probes[max(0, len(p.probes)-maxProbes):], func(old Probe) bool { return now.Sub(old.at) > probeLife })
	p.fit(now)
	r.checkBacklog(now)
}

// Answered takes a probe as soon as it is known to be Late or Timely. Observe follows.
func (r *Room) Answered(probe Probe, now time.Time) {
	p := &r.port
	if probe.Timely || p.lateRun == 0 {
		p.lateRun, p.lateSince = 0, probe.at
	}
	if !probe.Late {
		return
	}
	if p.lateRun++; p.lateRun >= witnesses && p.rate > 0 {
		p.backOff(now)
		p.jams.note(min(probe.at.Sub(p.lateSince), time.Duration(p.lateRun)*probeInterval)+QueueAllowance, now, now)
	}
}

// trial is one probe as a test of one symptom.
type trial struct {
	at     time.Time
	needs  float64
	failed bool
}

func (p *port) fit(now time.Time) {
	var delays, losses []trial
	var passed []float64
	for _, probe := range slices.SortedFunc(slices.Values(p.probes), func(a, b Probe) int { return cmp.Compare(a.needs, b.needs) }) {
		if probe.Late || probe.Timely {
			delays = append(delays, trial{probe.at, probe.needs, probe.Late})
		}
		losses = append(losses, trial{probe.at, probe.needs, probe.Lost})
		if !probe.Late && !probe.Lost {
			passed = append(passed, probe.needs)
		}
	}
	// A queue delays nearly every send, but one that overflows drops only the excess.
	queues := threshold(delays, func(below, above float64) bool { return above >= 0.6+0.4*below })
	drops := threshold(losses, func(below, above float64) bool { return above >= 0.05+2*below })
	if drops > 0 {
		p.droppedAt = now
	}
	shown := headroom * queues
	if queues == 0 && len(passed) >= witnesses {
		shown = headroom * passed[len(passed)-witnesses]
	}
	// Some sends get through even a port that holds up most, so a rise needs them all to fare well.
	if p.rate > 0 && shown > p.rate && !worse(delays, p.rate, shown) && !worse(losses, p.rate, math.Inf(1)) {
		p.rate = shown
	}
	p.rate = lowest(p.rate, lowest(headroom*queues, lossHeadroom*drops))
}

// worse reports whether the trials between two rates fail more often than those below.
func worse(trials []trial, from, to float64) bool {
	index := func(rate float64) int {
		i, _ := slices.BinarySearchFunc(trials, rate, func(t trial, rate float64) int { return cmp.Compare(t.needs, rate) })
		return i
	}
	share := func(some []trial) float64 { return failures(some) / float64(max(len(some), 1)) }
	below := share(trials[:index(from)])
	return share(trials[index(from):index(to)]) > min(2*below, below+0.1)
}

func failures(trials []trial) (n float64) {
	for _, t := range trials {
		if t.failed {
			n++
		}
	}
	return n
}

// threshold returns the rate that best parts trials, which are sorted by it, into those that
// fail at one rate and those that fail at a clearly higher one. It returns 0 if none does.
func threshold(trials []trial, clearly func(below, above float64) bool) float64 {
	all, failed, failedBelow := float64(len(trials)), failures(trials), 0.0
	best := logLikelihood(failed, all) + proof
	var worst []trial
	for i, t := range trials {
		below, above := float64(i), all-float64(i)
		if t.failed && i > 0 && clearly(failedBelow/below, (failed-failedBelow)/above) {
			if fit := logLikelihood(failedBelow, below) + logLikelihood(failed-failedBelow, above); fit > best {
				best, worst = fit, trials[i:]
			}
		}
		if t.failed {
			failedBelow++
		}
	}
	if !lasting(worst) {
		return 0
	}
	return worst[0].needs
}

// lasting reports whether the failures among trials are spread over time. One hiccup
// fails many probes in a row, which are much alike in what they need.
func lasting(trials []trial) bool {
	const hiccup = 100 * time.Millisecond
	var times []time.Time
	for _, t := range trials {
		if t.failed {
			times = append(times, t.at)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return len(times) > 0 && times[len(times)*4/5].Sub(times[len(times)/5]) > hiccup
}

// logLikelihood is that of k failures in n trials, at the chance which explains them best.
func logLikelihood(k, n float64) float64 {
	if k == 0 || k == n {
		return 0
	}
	return k*math.Log(k/n) + (n-k)*math.Log(1-k/n)
}
