package supply

import (
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A connection may have firstWindow bytes unacknowledged until its rate is known, and leastWindow after that.
	firstWindow, leastWindow = 16 << 10, 4 << 10
	// Relays answer 20 probes a second in the long run, of which five are for liveness.
	markSpacing, markBurst = time.Second / 12, 400
	// leastSample is the shortest time over which a rate is measured.
	leastSample = 40 * time.Millisecond
	// stalledAfter is how long past the round trip a relay may say nothing, before its connection counts as using no line.
	stalledAfter = 300 * time.Millisecond
)

// gauge measures a connection by its probes. A probe follows the media that was written before it, so its answer acknowledges those bytes.
type gauge struct {
	sent, acked int // bytes of media
	probes      uint64
	marks       []mark // the probes that await an answer, oldest first
	allowance   *rate.Limiter
	ackedAt     time.Time // when acked last rose, or sending began after a pause
	heard       time.Time
	received    time.Time // the relay has all that was written until then

	minRTT time.Duration // of a probe, so with the relay's own delay; 0 until one is answered
	queued time.Duration // what the last probe waited beyond that
	filled bool          // a probe has met a queue
	rate   float64       // bytes a second that the connection gets without a queue; 0 until measured

	// Throughput while bytes are waiting: the start of the present sample, and the last two.
	sampleAt       time.Time
	sampleAcked    int
	latest, before float64
}

// mark is a probe, and the gauge as it was when that was sent.
type mark struct {
	probe       uint64
	at, ackedAt time.Time
	covers      time.Time
	sent, acked int
}

func newGauge(now time.Time) gauge {
	return gauge{ackedAt: now, heard: now, allowance: rate.NewLimiter(rate.Every(markSpacing), markBurst)}
}

func (g *gauge) inFlight() int { return g.sent - g.acked }

func (g *gauge) unmarked() int {
	if len(g.marks) == 0 {
		return g.inFlight()
	}
	return g.sent - g.marks[len(g.marks)-1].sent
}

func (g *gauge) wrote(now time.Time, bytes int) {
	if g.inFlight() == 0 {
		g.ackedAt = now
	}
	g.sent += bytes
}

// mark numbers a probe that follows all that was written until covers.
func (g *gauge) mark(now, covers time.Time) uint64 {
	g.probes++
	g.marks = append(g.marks, mark{g.probes, now, g.ackedAt, covers, g.sent, g.acked})
	return g.probes
}

// answered takes the answer to a probe, which stands for the earlier ones too.
func (g *gauge) answered(now time.Time, probe uint64, backlog bool) {
	i := slices.IndexFunc(g.marks, func(m mark) bool { return m.probe == probe })
	if i < 0 {
		return
	}
	m := g.marks[i]
	g.marks = slices.Delete(g.marks, 0, i+1)
	rtt := now.Sub(m.at)
	if g.minRTT == 0 || rtt < g.minRTT {
		g.minRTT = rtt
	}
	g.queued, g.received = rtt-g.minRTT, later(g.received, m.covers)
	g.filled = g.filled || g.queued > spareQueue/2
	if delivered := float64(m.sent - m.acked); m.sent > g.acked {
		// A shaper's burst would overstate the rate, so the window at most quadruples in a round trip.
		sample := delivered / max(now.Sub(m.ackedAt), (g.minRTT+spareQueue)/4).Seconds()
		if g.queued > spareQueue || sample > g.rate {
			g.rate = sample
		}
		g.acked, g.ackedAt = m.sent, now
	}
	switch span := now.Sub(g.sampleAt); {
	case !backlog:
		g.sampleAt, g.latest, g.before = time.Time{}, 0, 0
	case g.sampleAt.IsZero():
		if g.acked > 0 {
			g.sampleAt, g.sampleAcked = now, g.acked
		}
	case span >= max(leastSample, g.minRTT):
		g.before, g.latest = g.latest, float64(g.acked-g.sampleAcked)/span.Seconds()
		g.sampleAt, g.sampleAcked = now, g.acked
	}
}

// window returns how many bytes may be unacknowledged, if they are to wait no longer than queue.
func (g *gauge) window(now time.Time, queue time.Duration) int {
	if g.rate == 0 {
		return firstWindow
	}
	if !g.filled { // it doubles in each round trip, as in slow start
		queue = max(queue, g.minRTT)
	}
	if g.allowance.TokensAt(now) < 2 {
		queue += 2 * markSpacing
	}
	return max(int(g.rate*(g.minRTT+queue).Seconds()), leastWindow)
}

// takes returns how long so many more bytes would take to arrive. It is 0 while the throughput is still rising, as in slow start.
func (g *gauge) takes(bytes int) time.Duration {
	if g.before == 0 || g.latest > g.before*1.3 {
		return 0
	}
	return time.Duration(float64(g.inFlight()+bytes)/max(g.latest, g.before)*float64(time.Second)) - g.minRTT/2
}

// stalled reports whether the relay has stopped answering.
func (g *gauge) stalled(now time.Time) bool {
	return len(g.marks) > 0 && now.Sub(later(g.heard, g.marks[0].at)) > g.minRTT+stalledAfter
}
