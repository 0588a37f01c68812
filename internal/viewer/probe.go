package viewer

import (
	"math"
	"time"

	"github.com/hitless/hitless/internal/cores"
	"github.com/hitless/hitless/internal/transport"
)

const (
	// About one send in each probeInterval is watched for its acknowledgement.
	probeInterval = 2 * time.Millisecond
	// queueAllowance is how much later than on an empty network that may come.
	queueAllowance = 20 * time.Millisecond
	// A receiver may hold back its answer to a lone packet. So smaller sends than
	// leastProbe are not watched, and one that fits a jumbo packet gets loneAllowance.
	leastProbe, loneAllowance = 3000, 50 * time.Millisecond
	// A late one is looked for every recheck or so. One that has not come by maxDelay
	// says nothing: the viewer may have gone.
	recheck, maxDelay = 5 * time.Millisecond, time.Second
)

// probe is the state of things when a watched send began.
type probe struct {
	at      time.Time
	booked  float64
	bits    float64       // booked since the probe before
	gap     time.Duration // and the time since
	backlog time.Duration // how long sends had been waiting without a break
	delay   time.Duration // of its answer, beyond the allowance
}

// sampler picks the sends that are probes. It counts them: a timer would always
// pick the first of a batch, which finds the queue at its shortest.
type sampler struct {
	latest        probe
	sends, stride int     // since then, and until the next
	dither        float64 // keeps the stride out of step with the batches
}

// next counts a send, and reports whether it is a probe.
func (s *sampler) next(booked float64, backlog time.Duration, now time.Time) (probe, bool) {
	p := probe{at: now, booked: booked, bits: booked - s.latest.booked, gap: now.Sub(s.latest.at), backlog: backlog}
	if s.sends++; s.sends < s.stride && p.gap <= drainTime {
		return p, false
	}
	perInterval := float64(s.sends) * probeInterval.Seconds() / max(p.gap, probeInterval/2).Seconds()
	_, s.dither = math.Modf(s.dither + math.Phi)
	s.latest, s.sends, s.stride = p, 0, int(math.Ceil(perInterval*(0.5+s.dither)))
	return p, true
}

// watch may take the send that is about to begin on session for a probe.
func (n *network) watch(session transport.Session, backlog time.Duration, now time.Time) {
	n.mu.Lock()
	p, due := n.sampler.next(n.booked, backlog, now)
	n.mu.Unlock()
	if !due {
		return
	}
	before := session.Progress()
	n.awaitAnswer(session, before, p)
	time.AfterFunc(cores.Coarse(3*before.MinRTT+lossWait, lossGrain), func() {
		if after := session.Progress(); after.Sent > before.Sent && after.Answered > before.Answered {
			lost := float64(max(after.Lost, before.Lost) - before.Lost)
			n.lose(p, min(lost/max(float64(after.Sent-before.Sent)-lost, 1), 1), time.Now())
		}
	})
}

func (n *network) awaitAnswer(session transport.Session, before transport.Progress, p probe) {
	var look func()
	look = func() {
		switch after := session.Progress(); {
		case after.Sent == before.Sent: // there was nothing to send, or the viewer isn't reading
		case after.Answered > before.Answered:
			if after.Sent == before.Sent+1 {
				p.delay = max(p.delay-loneAllowance, 0)
			}
			n.answered(p, time.Now())
		case p.delay < maxDelay:
			wait := recheck + p.delay/8
			p.delay += wait
			time.AfterFunc(wait, look)
		}
	}
	time.AfterFunc(2*before.MinRTT+queueAllowance, look)
}
