package room

import (
	"cmp"
	"slices"
	"time"
)

// The test of admission is the usual one for a sender that goes by deadlines: in every window of time, what is
// both released and due must fit. This file has the arithmetic, and knows nothing of a relay. See journal/one-test.md.

const (
	// cycle is the usual period of groups. Their ends are laid out over it, in phases.
	cycle  = 2 * time.Second
	phases = 40
	// grain is that of deadlines, and no job has longer than longestSpan.
	grain, longestSpan = cycle / phases / 2, 3 * time.Second

	// toResume is the promise to resume.
	toResume = 3 * time.Second
	// way is that from a source to the relay, with what a busy relay's timers are late by.
	way = 100 * time.Millisecond
	// noticing is the time from a stall until the standby's frames flow, if it has ended the group by then.
	noticing = 330 * time.Millisecond
	// longSilence is that if it has not.
	longSilence = 360 * time.Millisecond
	// lastFrames is how long before a group's end a stall can be, and still cost the group.
	lastFrames = 150 * time.Millisecond
	// playersMargin is the wait from which a viewer who joined between bursts freezes.
	playersMargin = time.Second
	// libraryPatience is the wait that one who holds groups sits out.
	libraryPatience = 1300 * time.Millisecond
	// leastSpan stands in where a stall leaves no time at all. Such a budget can still outlast a crash.
	leastSpan = 300 * time.Millisecond
	// together is how far apart two ends can be, and a fault still fall between them unseen.
	together = 100 * time.Millisecond

	// fullest is the share of its time for which a port may be busy. The rest is for repairs and refusals.
	fullest = 0.92
	// leastReserve times its own load is what any relay keeps room for, when a neighbour dies.
	leastReserve = 1.1
)

// demand is a rate or an amount, of the port and of the cores.
type demand struct{ bits, work float64 }

func (d *demand) add(other demand, times float64) {
	d.bits += other.bits * times
	d.work += other.work * times
}

func (d demand) times(n float64) demand { return demand{d.bits * n, d.work * n} }

func (d demand) per(span time.Duration) demand { return d.times(1 / span.Seconds()) }

// or returns the greater of each.
func (d demand) or(other demand) demand {
	return demand{max(d.bits, other.bits), max(d.work, other.work)}
}

// A trial is the faults that the viewers must come through unharmed, one at a time.
type trial uint8

const (
	// neighbourDies adds a tenth more viewers.
	neighbourDies trial = 1 << iota
	// sourcesFail has them all fail as a group begins, or at its end, when everybody needs a whole second copy.
	sourcesFail
	// sourcesFailLast has them fail once their standbys have ended the group.
	sourcesFailLast

	// asIs has no further fault. It is the test for movers, as worstFault is for newcomers.
	asIs       trial = 0
	worstFault       = neighbourDies | sourcesFail | sourcesFailLast
)

// load is what a relay's viewers ask of it. The zero value is none.
type load struct {
	onQUIC  float64 // that part of the mean's work
	mean    demand  // a second
	packets float64 // the further bit/s that short packets count for
	// These are what can't be sent before a group is whole; that again, after a fault at its start; and whole second copies.
	ends, early, copies jobs
	// After any fault each viewer is owed one group within the time to resume. After one in a phase in which only the
	// standby has ended its group, the promise rests on the next, so that viewer is owed two. These are the rates for that.
	owed  demand
	twice [phases]demand
}

// seat counts n viewers of one price.
func (l *load) seat(p Price, n float64) {
	group, end := p.of(p.Size).times(n), p.of(p.AtEnd).times(n)
	l.mean.add(group.per(p.Period), 1)
	if p.QUIC {
		l.onQUIC += group.per(p.Period).work
	}
	l.packets += p.shortPackets() * n / p.Period.Seconds()
	l.ends.add(p, 0, p.patience(), end)
	if p.Left == 0 || p.Size == 0 || p.Period > cycle*21/20 { // nothing could keep the promises for such groups
		return
	}
	// The standby's last batches are due with its end.
	part := max(p.AtEnd/p.Size, 1.0/8)
	batch := time.Duration(part * float64(p.Period))
	for before := time.Duration(0); before == 0 || before < min(p.Period, playersMargin)-grain; before += batch {
		l.early.add(p, p.Lag-p.Lead-before, p.afterEarlyFault()+before, end)
		end = group.times(part)
	}
	late := max(noticing, p.Lag)
	if p.AtEnd < p.Size && p.Holds { // its copy need not wait for the standby's end
		late = min(late, longSilence)
	}
	l.copies.add(p, late, max(p.Left-late-p.Line*3/2, leastSpan), group)
	owed := group.per(toResume - lastFrames - noticing - min(p.Line, playersMargin))
	l.owed.add(owed, 1)
	if p.Lag < together {
		for before := -together; before <= p.Lead+together; before += cycle / phases {
			l.twice[phaseOf(p.Whole+cycle-before)].add(owed, 1)
		}
	}
}

// shortPackets is the bits that a thin group counts for beyond its own. A port's rate vouches only for full packets.
func (p Price) shortPackets() float64 {
	if p.Thin() {
		return p.Size / 20
	}
	return 0
}

// patience is the time for a group's end when nothing fails. A library would take a relay that was any later to have died.
func (p Price) patience() time.Duration {
	if p.Holds {
		return max(min(p.Left-p.Line, libraryPatience), playersMargin)
	}
	return playersMargin
}

// afterEarlyFault is the time for a group's end, if its source failed as it began.
func (p Price) afterEarlyFault() time.Duration {
	return max(toResume-min(p.Period, cycle)-p.Lag-way-p.Line/2, leastSpan)
}

// needs returns the lowest rates that pass a trial.
func (l *load) needs(t trial) demand {
	rate := demand{l.mean.bits + l.packets, l.mean.work}.times(1 / fullest).or(l.ends.rate())
	if t&neighbourDies != 0 {
		rate = rate.times(leastReserve)
	}
	if t&sourcesFail != 0 {
		rate = rate.or(l.copies.rate()).or(l.early.rate())
	}
	if t&sourcesFailLast != 0 {
		var owed demand
		for _, second := range &l.twice {
			owed = owed.or(second)
		}
		owed.add(l.owed, 1)
		rate = rate.or(owed)
	}
	return rate
}

// needs returns the rate of a port that one viewer would need alone.
func (p Price) needs(t trial) float64 {
	var alone load
	if p.Period > 0 {
		alone.seat(p, 1)
	}
	return alone.needs(t).bits
}

func phaseOf(t time.Duration) int { return int(t.Abs() % cycle / (cycle / phases)) }

// job is all that is released at one time of the cycle, and due at another. Both are in grains.
type job struct {
	release, due int
	size         demand
	counted      demand // its size when the rate was last worked out
}

// jobs recur in each cycle. Aligned channels' are released together, and add up to one long burst.
type jobs struct {
	all    []job // by release, and then by deadline
	lowest demand
	doubt  demand // by how much that may be too high
}

// add adds one for each group at price p, which is released so long after its end, and has so long a span.
// Groups that are short beside a burst cause none.
func (j *jobs) add(p Price, delay, span time.Duration, size demand) {
	if p.Period < cycle/8 {
		return
	}
	span = min(span, longestSpan).Truncate(grain)
	for after := time.Duration(0); after == 0 || after+p.Period/2 <= cycle; after += p.Period {
		one := job{release: releaseOf(p.Whole + cycle + delay + after)}
		one.due = one.release + int(span/grain)
		i, found := slices.BinarySearchFunc(j.all, one, func(a, b job) int { return cmp.Or(a.release-b.release, a.due-b.due) })
		if !found {
			j.all = slices.Insert(j.all, i, one)
		}
		j.allowFor(&j.all[i], span, -1)
		if j.all[i].size.add(size, 1); j.all[i].size.work < 1 { // the rest is a rounding error
			j.all[i].size = demand{}
		}
		j.allowFor(&j.all[i], span, 1)
	}
}

// allowFor counts n times what a job has changed by, which raises the rate by no more than it would need alone.
// A track's new price takes the place of its old one at each group, and the two mostly cancel.
func (j *jobs) allowFor(one *job, span time.Duration, n float64) {
	change := one.size
	change.add(one.counted, -1)
	alone := change.per(span)
	j.lowest.add(alone.or(demand{}), n)
	j.doubt.add(alone.or(alone.times(-1)), n)
}

func releaseOf(t time.Duration) int { return phaseOf(t) * int(cycle/phases/grain) }

// rate returns the lowest rates at which every job is done in time, to within half a percent above.
func (j *jobs) rate() demand {
	if j.doubt.bits <= j.lowest.bits/200 && j.doubt.work <= j.lowest.work/200 {
		return j.lowest
	}
	const round = int(cycle / grain)
	var dueAt [2*round + int(longestSpan/grain)]demand
	last := 0
	j.all = slices.DeleteFunc(j.all, func(one job) bool { return one.size == demand{} })
	for i, one := range j.all {
		j.all[i].counted = one.size
		dueAt[one.due].add(one.size, 1)
		last = max(last, one.due)
	}
	j.lowest, j.doubt = demand{}, demand{}
	for i, one := range j.all {
		if i == 0 || one.release > j.all[i-1].release { // windows that begin here
			var sum demand
			for end := one.release + 1; end <= last; end++ {
				sum.add(dueAt[end], 1)
				if span := float64(end-one.release) * (float64(grain) / float64(time.Second)); sum.bits > j.lowest.bits*span || sum.work > j.lowest.work*span {
					j.lowest = j.lowest.or(sum.times(1 / span))
				}
			}
		}
		dueAt[one.due].add(one.size, -1) // later windows have it in the next cycle
		dueAt[one.due+round].add(one.size, 1)
		last = max(last, one.due+round)
	}
	return j.lowest
}

// bitsFrom returns those that are released within a span from some time.
func (j *jobs) bitsFrom(t, span time.Duration) (bits float64) {
	for _, one := range j.all {
		if (time.Duration(one.release-releaseOf(t))*grain+cycle)%cycle < span {
			bits += one.size.bits
		}
	}
	return bits
}
