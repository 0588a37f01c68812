package egress

import (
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
	// ProbeLife is how long a probe counts.
	ProbeLife = 6 * time.Second
	// The rate is worked out from at most maxProbes, every fitInterval.
	maxProbes, fitInterval = 1024, 100 * time.Millisecond
	// fullShare is the most of a port that viewers can use.
	fullShare = 0.92
	// TestedShare is the share of a rate that the viewers must need, for a while, to test it.
	TestedShare = 0.55
	// witnesses is how many probes must have passed at a rate to show that the port takes it.
	witnesses = 8
	// slowestPort is the least that is believed of a port. Below it a few poor lines are likelier.
	slowestPort = 5e6
	// deepestCut is the least share of a known rate that a cut for loss leaves. A short queue
	// overflows early in a burst, where the figure of a probe is still far below the pace.
	deepestCut = 0.85
	// headroom is the share of the port's rate that is used, so that a queue drains. Loss
	// shows only once the queue has overflowed, and calls for more.
	headroom, lossHeadroom = 0.98, 0.93
)

// Probe is a send whose fate is watched.
type Probe struct {
	at time.Time
	// needs is the slowest port at which this send finds no more than unseenQueue of the
	// earlier ones before it.
	needs   float64
	pace    float64 // that sends were held to, or 0
	inTrial bool    // the pace was above the rate, or had just been

	// Behind is how much later it may be answered, since it follows sends that made up for a stall.
	Behind time.Duration
	// Late says that its first packets were not acknowledged in time, and Timely that they
	// were. Neither is set if that cannot be told. Lost says that it lost packets.
	Late, Timely, Lost bool
	// First says that it is of a viewer's first group. A new connection loses packets by overshooting
	// its own line, and newcomers start together, which would pass for a full port.
	First bool
}

// finder finds the rate from probes.
type finder struct {
	rate float64 // 0 until the port has been filled

	began  time.Time
	sent   float64 // bits, ever
	starts []start

	probes []Probe
	sorted sorted
	before float64 // the rate before the latest run of cuts
	fitAt  time.Time
	cutAt  time.Time // probes from before this tell of another pace

	foundAt   time.Time // when it was first filled
	refusedAt time.Time // and when it last kept a viewer out

	lateRun, lostRun    int
	lateSince, jammedAt time.Time
}

// start is a moment at which a queue may have begun: so many seconds in, after so many bits.
type start struct{ at, sent float64 }

// Send takes a write that is about to begin. If a Sampler has picked it, the caller should watch
// that write, and give the Probe to Observe.
func (p *Port) Send(bits float64, picked bool, now time.Time) Probe {
	p.noteBacklog(now)
	p.noteStart(start{now.Sub(p.began).Seconds(), p.sent})
	defer func() { p.sent += bits }()
	if !picked {
		return Probe{}
	}
	return p.Latest(now)
}

// Latest returns the Probe of the write that Send took last.
func (p *Port) Latest(now time.Time) Probe {
	probe, last := Probe{at: now, pace: p.pace, inTrial: now.Sub(p.trialAt) < trialLength*3/2}, p.starts[len(p.starts)-1]
	for _, s := range p.starts {
		probe.needs = max(probe.needs, (last.sent-s.sent)/(last.at-s.at+unseenQueue.Seconds()))
	}
	if probe.Behind = p.behind(now); probe.Behind > 0 {
		probe.needs = min(probe.needs, p.Pace())
	}
	return probe
}

// Sampler picks the sends that are probes, among those that can be watched.
type Sampler struct {
	next        time.Time
	sends, skip int     // since the last probe, and to pass over before the next
	dither      float64 // in [0, 1)
}

// Pick counts a send, and reports whether it is a probe. Time alone would always pick the first
// send after a timer, which finds the queue at its shortest.
func (s *Sampler) Pick(now time.Time) bool {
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
func (p *Port) noteStart(s start) {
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

// Observe takes a probe whose fate is known. It leaves the rate no lower than floor.
func (p *Port) Observe(probe Probe, floor float64, now time.Time) {
	if p.noteFate(probe, now); probe.Lost && probe.Behind > 0 {
		return // the port's queue may be short, which says nothing of its rate
	}
	if p.lostRun++; !probe.Lost {
		p.lostRun = 0
	} else if p.lostRun >= witnesses/2 {
		p.queuedAt = now
	}
	if probe.at.After(p.cutAt) {
		p.probes = append(p.probes, probe)
	}
	if now.Sub(p.fitAt) < fitInterval {
		return
	}
	p.fitAt = now
	life := ProbeLife
	if p.Load.Ceiling == 0 && len(p.probes) < maxProbes/8 { // the few viewers of a small port take longer to prove anything
		life *= 3
	}
	p.probes = slices.DeleteFunc(p.probes[max(0, len(p.probes)-maxProbes):], func(old Probe) bool { return now.Sub(old.at) > life })
	p.fit(now)
	if p.checkBacklog(now); p.rate > 0 {
		p.rate = max(p.rate, floor)
	}
	// Trials stop at the ceiling, and are too short to prove the last of the way there.
	if p.Load.Ceiling > 0 && p.rate >= deepestCut*p.Load.Ceiling && !p.failed && now.Sub(p.cutAt) > longestRest {
		p.rate, p.rising = 0, false // the rate that was set is right again
	}
}

// Answered takes a probe as soon as it is known to be Late or Timely. Observe follows.
// It returns for how long every send has found a queue, or 0.
func (p *Port) Answered(probe Probe, now time.Time) (jam time.Duration) {
	p.noteAnswer(probe, now)
	if probe.Timely || p.lateRun == 0 {
		p.lateRun, p.lateSince = 0, probe.at
	}
	if !probe.Late {
		return 0
	}
	if p.lateRun++; p.lateRun < witnesses {
		return 0
	}
	if p.queuedAt = now; p.rate > 0 {
		if p.rate*8/9 > p.Load.Mean/fullShare { // or resting would leave the viewers too little
			p.backOff(now)
		}
		if p.lateRun >= 4*witnesses { // longer than a trial lets a queue stand
			p.jammedAt = now
		}
		jam = min(probe.at.Sub(p.lateSince), time.Duration(p.lateRun)*probeInterval) + QueueAllowance
	}
	return jam
}

// fit lowers the rate if sends at the usual pace meet a limit, and otherwise raises it as far
// as sends have fared well.
func (p *Port) fit(now time.Time) {
	if p.rate == 0 && !slices.ContainsFunc(p.probes, func(probe Probe) bool { return probe.Late || probe.Lost }) {
		return // which saves sorting them
	}
	s := &p.sorted
	s.sort(p.probes, p.trialAt)
	p.judgeTrial(s.tried, s.losses)
	proof := float64(laterProof)
	if p.rate == 0 {
		proof = firstProof
	}
	queues, drops := s.delays.beyond(proof, mostFail).least(), s.losses.beyond(proof, moreFail).least()
	// Under a light load a few poor lines, which are served at the end of each burst, look the same.
	if queues == 0 && p.rate > 0 && p.Load.Mean > p.rate/2 {
		queues = s.delays.beyond(proof, someFail).medianFailure()
	}
	switch limit := Lowest(headroom*queues, lossHeadroom*drops); {
	case limit > 0 && p.rate == 0:
		// Unpaced bursts are short, which makes this figure rough. Trials soon follow.
		// Behind one whole group a probe already needs 300 Mbit/s, so a smaller port lies in a gap. Blocked writes say where.
		if b := &p.backlog; now.Sub(b.drainedAt) < ProbeLife {
			limit = min(limit, max(headroom*b.drained, s.needsBelow(limit)))
		}
		p.cut(limit, now)
		p.drops = queues == 0
		p.rising, p.trialAt = true, now.Add(-trialLength*3/2) // the first waits for the queue to drain
	case limit > 0 && limit < p.rate:
		p.cut(Lowest(headroom*queues, max(limit, deepestCut*p.rate)), now)
		if p.rising, p.rest = false, 0; queues == 0 {
			p.rest, p.failed, p.gain = longestRest, true, leastGain
		}
	case p.rate > 0:
		share := headroom
		if p.drops && p.failed {
			share = lossHeadroom
		}
		p.rate = max(p.rate, share*passes(s.all, p.rate))
	}
}

// judgeTrial fails the latest trial if it lost more than sends at the usual pace do.
func (p *Port) judgeTrial(tried, usual outcomes) {
	lost := tried.failures()
	share, usualShare := lost/float64(max(len(tried), 1)), usual.failures()/float64(max(len(usual), 1))
	// Where the port is known to drop, a hint is enough.
	if lost >= witnesses/2 && moreFail(usualShare, share) || p.drops && share > 4*usualShare && lost > max(1, usual.failures()/2) {
		if p.failed = true; p.gain == leastGain {
			p.rest = longestRest
		}
	}
}

// suspect reports whether the rate is well below a recent one, or hardly carries the viewers who are
// in, for whom least would do. A storm of handshakes leaves little of a port, but is soon over.
// The first figures are rough, so those are suspect too while they keep viewers out.
func (p *Port) suspect(least float64, now time.Time) bool {
	rough := now.Sub(p.foundAt) < longestRest && p.refuses(now)
	return rough || p.rate < 1.05*least || p.rate < deepestCut*p.before && now.Sub(p.cutAt) < longestRest
}

func (p *Port) refuses(now time.Time) bool { return now.Sub(p.refusedAt) < RelaxEvery }

// RelaxEvery is how often Relax should be called.
const RelaxEvery = 2 * time.Second

// Relax raises a low rate that keeps viewers out, and has long met no queue. So few viewers fit in it that their probes could not.
func (p *Port) Relax(now time.Time) {
	const low, gain = 150e6, 1.05
	if p.rate < low && p.refuses(now) && min(now.Sub(p.queuedAt), now.Sub(p.cutAt)) > longestRest {
		p.rate *= gain
	}
}

func (p *Port) cut(rate float64, now time.Time) {
	if now.Sub(p.cutAt) > longestRest {
		p.before = 0
	}
	if p.rate == 0 {
		p.foundAt = now
	}
	p.before = max(p.before, p.rate)
	p.rate, p.cutAt, p.probes = max(rate, slowestPort), now, p.probes[:0]
}
