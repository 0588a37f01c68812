package viewer

import "time"

const (
	// lossWait is how long a connection takes to find that a lone packet was lost.
	lossWait = 300 * time.Millisecond
	// Probes are then looked at together, every lossGrain: by then the cores may be idle.
	lossGrain = 20 * time.Millisecond
	// A send is in a burst if others had been waiting for deepInBurst.
	deepInBurst = 8 * time.Millisecond
	// Bursts may lose twice as much as other sends, and lossMargin more. They overflowed
	// a queue once their losses beyond that add up to lossProof sends, which chance seldom does.
	lossMargin, lossProof = 0.02, 3
)

// losses finds a queue that is too short to show as delay. Viewers' own lines lose
// packets too, but no more of them in a burst than outside one.
type losses struct {
	usual float64 // the share lost outside bursts, smoothed
	seen  int     // how many sends that covers

	deepAt time.Time // of the latest send in a burst

	excess float64 // since bursts were last within what they may lose

	// Since the burst in which that was began. Counted from its first loss, a chance
	// run of a few would pass for the share lost, and halve the pace.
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
	if l.excess == 0 && p.at.Sub(l.deepAt) > drainTime {
		l.restart()
	}
	l.deepAt = p.at
	l.samples, l.lost, l.bits, l.span = l.samples+1, l.lost+share, l.bits+p.bits, l.span+p.gap
	if l.excess = max(l.excess+share-2*l.usual-lossMargin, 0); l.excess <= lossProof || l.span == 0 {
		return 0
	}
	defer l.restart()
	return max(1-l.lost/float64(l.samples), 0.5) * l.bits / l.span.Seconds()
}

func (l *losses) restart() { *l = losses{usual: l.usual, seen: l.seen, deepAt: l.deepAt} }
