package room

import "time"

// A relay can lose half its speed within a second, to its host or to a port that overflows. Readings would show that only after
// its viewers had skipped. But while a turn waits the relay sends all that it can, so half a burst shows what it can carry now.
// journal/half-alive.md has the runs behind these figures.

const (
	// tellingWait is long enough that a stall of 100 ms is a small part of it.
	tellingWait = 500 * time.Millisecond
	// A relay that fails the movers' test by failingStrain is about to outlast a library's hold and its player's margin together.
	failingStrain = 1.6
	// Those who stay get only this share of the speed that is left. Departures and repairs need the rest.
	relievedStrain = 0.31
	tallyEvery     = 50 * time.Millisecond
)

// tally is all that had been sent at one time.
type tally struct {
	at   time.Time
	sent demand
}

// backlog measures how fast the relay sends while turns are waiting.
type backlog struct {
	sent    demand
	tallies [time.Second / tallyEvery]tally // the latest last
	rate    demand
	ratedAt time.Time
	wait    time.Duration // that gave the rate
}

func (b *backlog) send(w Write) {
	if last := &b.tallies[len(b.tallies)-1]; w.Began.Sub(last.at) >= tallyEvery {
		copy(b.tallies[:], b.tallies[1:])
		*last = tally{w.Began, b.sent}
	}
	b.sent.add(demand{w.Bits, w.Work}, 1)
}

// waited takes a turn that has waited since some time.
func (b *backlog) waited(since, now time.Time) {
	if now.Sub(since) < tellingWait {
		return
	}
	for _, t := range &b.tallies {
		if span := now.Sub(t.at); !t.at.Before(since) && span >= tellingWait-tallyEvery {
			b.rate, b.ratedAt = demand{(b.sent.bits - t.sent.bits) / span.Seconds(), (b.sent.work - t.sent.work) / span.Seconds()}, now
			b.wait = now.Sub(since)
			return
		}
	}
}

// Excess is the share of the viewers who must leave at once, or 0 unless the latest burst was far too slow for them. It remembers such a speed.
// A machine that was sound until an inrush is taken to be sound still.
func (r *Room) Excess(now time.Time) float64 {
	b, needs := &r.backlog, r.needs(asIs)
	if now.Sub(b.ratedAt) > cycle || r.inrush(now) && r.slowing == 0 && r.withheld <= harmlessShare {
		return 0
	}
	// Thin groups are few bits for their work, and thick ones the reverse. The burst may have had more than its share of either.
	strain := min(needs.bits/b.rate.bits, needs.work/b.rate.work)
	// A machine that keeps dropping packets spends ever more of itself on repairs, so there it is enough not to keep up.
	if strain < failingStrain && (strain < 1 || b.wait < longBurst || !r.Overflowed(now.Add(-cycle))) {
		return 0
	}
	if set := r.port().Load.Ceiling; set > 0 {
		r.slowTo(needs.bits / set / strain)
	}
	return 1 - relievedStrain/strain
}
