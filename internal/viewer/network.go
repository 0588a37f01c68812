package viewer

import (
	"sync"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

const (
	// One send in each probeInterval is watched for its acknowledgement.
	probeInterval = 2 * time.Millisecond
	// queueAllowance is how much later than on an empty network that may come.
	queueAllowance = 20 * time.Millisecond
	// jamRun late answers in a row, from as many viewers, are not their own lines' doing.
	jamRun = 8
	// drainTime is how long a lower pace takes to shorten a queue.
	drainTime = 40 * time.Millisecond

	paceCut = 0.8
	// The pace grows by these shares a second: while it holds sends back, and otherwise.
	busyGrowth, idleGrowth = 0.5, 0.02
	// leastPace is how far above the viewers' mean traffic the pace always stays.
	leastPace = 1.25
)

// network paces a relay's sends to what its network takes.
//
// Each connection's own congestion control cannot do that: thousands of them that
// each send a few packets at once overflow the queue that they share, and so delay
// the links and the signs of life, until viewers take the relay for dead. A full
// queue delays every viewer's acknowledgement, where a poor line delays only one's.
type network struct {
	limit  float64        // bit/s, as configured; 0 is none
	demand func() float64 // the viewers' mean traffic, in bit/s

	mu     sync.Mutex
	learnt float64   // bit/s; 0 until the network has been filled
	free   time.Time // when it will have carried what was let through
	booked float64   // bits, ever

	probed time.Time
	run    int   // late answers in a row
	first  probe // of that run
	cutAt  time.Time
	jams   recent // how long answers have been late without a break
}

// probe is the state of things when a watched send began.
type probe struct {
	at      time.Time
	booked  float64
	backlog time.Duration // how long sends had been waiting without a break
}

func (n *network) pace() float64 {
	if n.learnt == 0 || n.limit > 0 && n.limit < n.learnt {
		return n.limit
	}
	return n.learnt
}

// book holds back later sends for the time that the network needs for size bytes.
// A negative size gives time back.
func (n *network) book(size int, now time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	bits := 8 * float64(size)
	n.booked += bits
	if pace := n.pace(); pace > 0 {
		if n.free.Before(now) {
			n.free = now
		}
		n.free = n.free.Add(time.Duration(bits / pace * float64(time.Second)))
	}
}

// ahead is how long the next send has to wait.
func (n *network) ahead(now time.Time) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.free.Sub(now)
}

// watch may take the send that is about to begin on session for a probe.
func (n *network) watch(session transport.Session, backlog time.Duration, now time.Time) {
	n.mu.Lock()
	p, due := probe{now, n.booked, backlog}, now.Sub(n.probed) >= probeInterval
	if due {
		n.probed = now
	}
	n.mu.Unlock()
	if !due {
		return
	}
	before := session.Progress()
	time.AfterFunc(2*before.MinRTT+queueAllowance, func() {
		// Nothing left if there was nothing to send, or if the viewer isn't reading.
		if after := session.Progress(); after.Sent > before.Sent {
			n.answered(p, after.Answered > before.Answered, time.Now())
		}
	})
}

func (n *network) answered(p probe, inTime bool, now time.Time) {
	least := leastPace * n.demand()
	n.mu.Lock()
	defer n.mu.Unlock()
	if inTime {
		growth := idleGrowth
		if p.backlog > probeInterval {
			growth = busyGrowth
		}
		if n.run = 0; n.learnt > 0 {
			n.learnt = max(n.learnt*(1+growth*probeInterval.Seconds()), least)
		}
		return
	}
	if n.run++; n.run == 1 {
		n.first = p
	}
	if n.run < jamRun {
		return
	}
	n.jams.note(p.at.Sub(n.first.at), now)
	// Sending more slowly helps only if sends were going as fast as they could.
	span := p.at.Sub(n.first.at)
	if span <= 0 || p.backlog < jamRun*probeInterval || p.at.Before(n.cutAt.Add(drainTime)) {
		return
	}
	if n.learnt == 0 || n.cutAt.Before(n.first.at) {
		n.learnt = (p.booked - n.first.booked) / span.Seconds()
	}
	n.learnt, n.cutAt = max(paceCut*n.learnt, least), now
}

// state returns the pace, and for how long the network has been jammed at a stretch.
func (n *network) state(now time.Time) (pace float64, longest, lasting time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	longest, lasting = n.jams.read(now)
	return n.pace(), longest, lasting
}
