package viewer

import "time"

const (
	// lossWait is how long a connection takes to find that a lone packet was lost.
	lossWait = 300 * time.Millisecond
	// Sends that had others waiting behind them for deepInBurst are judged
	// lossSamples at a time. They overflowed a queue if they lost twice as much as
	// the other sends, and lossMargin more.
	deepInBurst, lossSamples, lossMargin = 8 * time.Millisecond, 24, 0.03
)

// losses finds a queue that is too short to show as delay. Viewers' own lines lose
// packets too, but no more of them in a burst than outside one.
type losses struct {
	usual float64 // the share lost outside bursts, smoothed
	seen  int     // how many sends that covers

	deepAt     time.Time // of the latest send in a burst
	samples    int
	lost, bits float64
	span       time.Duration
}

// note takes the share of a probe's packets that were lost. If the latest bursts
// were too fast, it returns the rate that got through.
func (l *losses) note(p probe, share float64) (rate float64) {
	const memory = 256
	if p.backlog < max(deepInBurst, p.gap) {
		if p.backlog < probeInterval && p.at.Sub(l.deepAt) > drainTime {
			l.seen = min(l.seen+1, memory)
			l.usual += (share - l.usual) / float64(l.seen)
		}
		return 0
	}
	l.deepAt = p.at
	l.samples, l.lost, l.bits, l.span = l.samples+1, l.lost+share, l.bits+p.bits, l.span+p.gap
	if l.samples < lossSamples {
		return 0
	}
	if lost := l.lost / lossSamples; lost > 2*l.usual+lossMargin && l.span > 0 {
		rate = max(1-lost, 0.5) * l.bits / l.span.Seconds()
	}
	*l = losses{usual: l.usual, seen: l.seen, deepAt: l.deepAt}
	return rate
}
