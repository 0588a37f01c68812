package room

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

const (
	// slotStep is the grain of the deadlines.
	slotStep = 25 * time.Millisecond
	// lastSlot is the latest start of a second copy that still meets the default budget.
	lastSlot = 1600 * time.Millisecond
	// slack is how much later than usual a second copy may be for the relay's own reasons.
	slack = 250 * time.Millisecond
	// ResumeWithin is how long after a fault the relay may end the next group: the 3 s that are
	// promised, less the way from the source, the last mile, and what a busy relay's timers are late by.
	ResumeWithin = 2750 * time.Millisecond
)

// The limits leave second copies lastSlot. A short budget leaves a viewer less, and so does a standby that
// leads, since a group's age runs from the earlier source. One that lags has its copy later. Only so many such copies fit.

// Within returns how soon after a group is whole its second copy must start, if so much of the budget is left by then.
// It is 0 if the limits allow for that already, or if groups are too long for the promise to resume.
func Within(left, lag, period time.Duration) time.Duration {
	const (
		lost  = 450 * time.Millisecond // to noticing a stall, and to the last mile
		least = 300 * time.Millisecond // a budget that no stall leaves any time can still outlast a crash
		path  = 175 * time.Millisecond // from the source, which the limits leave time for
		stall = 250 * time.Millisecond // a standby may lag by this while a stall is being noticed
	)
	within := max(ResumeWithin-period, 0) + playersMargin - lag - 2*slotStep // or the longest hold would not keep a player from freezing
	if left -= max(lag-stall, 0); left+path-lost < lastSlot {
		within = min(within, max(left-lost, least))
	}
	if within >= lastSlot || period > cycle*21/20 {
		return 0
	}
	return within.Truncate(slotStep)
}

// meetsDeadlines reports whether the port could start one more copy within a time, and every other within its own.
func (r *Room) meetsDeadlines(within time.Duration) bool {
	rate, before := r.port().Trusted(), 0.0
	if rate == 0 || within == 0 {
		return true
	}
	for i, copies := range r.deadlines {
		by := time.Duration(i) * slotStep
		if before += copies.bits; by >= within && before > rate*by.Seconds() {
			return false
		}
	}
	return true
}

// lagWeight is how many times a group's end counts towards a burst that its standby begins late, or 0 if the
// limits allow for that already. The promise to resume runs from the fault, so such a burst must be shorter by the lag.
func (p Price) lagWeight() float64 {
	const allowed = 100 * time.Millisecond
	if p.Lag <= allowed || p.Period > cycle*21/20 {
		return 0
	}
	limit := newcomerLimits.burst
	weight := limit.Seconds() / (limit + max(cycle-p.Period, 0) - p.Lag).Seconds()
	if p.AtEnd < p.Size {
		return weight / 2 // that is the most that a last batch has
	}
	return weight
}

// outlastsLag reports whether the port could send that burst in time, with one more viewer in it.
func (r *Room) outlastsLag(p Price) bool {
	rate, weight := r.port().Trusted(), p.lagWeight()
	if rate == 0 || weight == 0 {
		return true
	}
	r.lagging.add(p, weight)
	defer r.lagging.add(p, -weight)
	return r.lagging.needs(newcomerLimits.burst).bits <= rate
}

// owed is the bits that a viewer can need within the time to resume. After a fault between the ends of a standby
// that leads and of the active source, that promise rests on the next group, so the port must send both.
func (p Price) owed() float64 {
	switch {
	case p.Period > cycle*21/20:
		return 0
	case p.Lead > slotStep:
		return 2 * p.Size
	}
	return p.Size
}

// outlastsLead reports whether the port could send everybody's in time, with one more viewer.
func (r *Room) outlastsLead(p Price) bool {
	rate := r.port().Trusted()
	return rate == 0 || r.owed+p.owed() <= rate*(ResumeWithin-slack).Seconds()
}

// portForSkew is the slowest port that meets the limits which skew sets. A short budget counts as no more than the worst skew.
func (r *Room) portForSkew() float64 {
	const worst = lastSlot - media.MaxSkew - 2*slotStep
	rate, before := r.lagging.needs(newcomerLimits.burst).bits, 0.0
	for i, copies := range r.deadlines {
		before += copies.bits
		rate = max(rate, before/max(time.Duration(i)*slotStep, worst).Seconds())
	}
	return rate
}
