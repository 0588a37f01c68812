package room

import (
	"math"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/egress"
)

// A crowd can be in before a small port whose rate is not set has shown. What then arrives at the viewers is that
// rate. It stands in for the setting, and the load counts as growth, so Review takes back what does not fit.

const (
	// The limit may have been a line that the whole audience shared. So after a term it is raised by raise each period, while it keeps
	// viewers out, until the limit shows again. Each term is twice as long as the last.
	firstTerm, longestTerm, raise = time.Minute, time.Hour, 1.03
	// Probes find a port above smallPort in time. A shared limit there is likelier the viewers' own machine.
	smallPort = 500e6
)

type overfill struct {
	loads   [3]float64 // at the last calls of Carried, or 0 if groups were being lost
	carried float64    // the most that has lasted for them all

	measured, rate float64 // and as it has been raised since
	measuredAt     time.Time
	met            int // samples that have shown the limit since
	term           time.Duration

	local bool    // see Overfilled
	lent  float64 // what has been added to the rate for viewers who are Apart, since it was last measured
	loans int     // counts those measurements
}

// Carried takes, about once a period, whether nearly all groups have reached their viewers.
// It reports whether the load is in doubt: they have not and the port may be small, or its rate is being raised.
func (r *Room) Carried(well bool, now time.Time) (inDoubt bool) {
	o := &r.overfill
	copy(o.loads[1:], o.loads[:])
	if o.loads[0] = 0; well {
		o.loads[0] = r.mean.bits
	}
	o.carried = max(o.carried, slices.Min(o.loads[:]))
	const nearlyFull, disproved = 0.8, 1.25
	switch {
	case o.rate == 0:
	case r.viewers == 0, o.carried > disproved*o.measured:
		if o.lent > 0 {
			r.egress.Forget(now)
		}
		o.rate, o.lent, o.loans, r.stale = 0, 0, o.loans+1, true
	case !well && o.rate > o.measured:
		r.standIn(o.measured, now)
	case well && now.Sub(o.measuredAt) > o.term && r.needs(worstFault).bits > nearlyFull*o.rate:
		o.rate, r.stale = raise*o.rate, true
		r.port().Measured(o.rate+o.lent, now)
	}
	return !well && r.viewers > 0 && o.carried < smallPort || o.rate > o.measured
}

// Queued takes the rate at which bits have just arrived, while the load was in doubt and some had to wait.
func (r *Room) Queued(rate float64, now time.Time) {
	const near, telling = 0.1, 4
	if o := &r.overfill; o.rate > o.measured && math.Abs(rate-o.measured) < near*o.measured {
		if o.met++; o.met >= telling {
			r.standIn(o.measured, now)
		}
	}
}

// Overfilled takes the rate that the viewers have been seen to share, while the load was in doubt, and reports whether it is believed.
// local says that they are all on a few networks, so that it may be only their line's.
func (r *Room) Overfilled(rate float64, local bool, now time.Time) bool {
	o := &r.overfill
	// A port that has carried more is in a trouble that may pass. Half of the crowd may be between two requests.
	if tolerated*rate <= o.carried || rate >= min(smallPort, 2*r.needs(asIs).bits) {
		return false
	}
	o.local, o.lent, o.loans = local, 0, o.loans+1
	r.standIn(rate, now)
	return true
}

// lends reports whether a viewer who is Apart would bring its own share of the port. Such viewers may try as much as a new relay's do.
func (r *Room) lends() bool {
	return r.overfill.rate > 0 && r.overfill.local && r.overfill.lent < egress.FirstLoad
}

// loan is one seat's part of overfill.lent.
type loan struct {
	rate   float64
	number int // overfill.loans
}

// lend adds that share for a viewer at price p.
func (r *Room) lend(p Price, now time.Time) loan {
	o := &r.overfill
	if !p.Apart || !r.lends() || p.Period == 0 {
		return loan{}
	}
	rate := p.needs(worstFault)
	o.lent, r.stale = o.lent+rate, true
	r.port().Measured(o.rate+o.lent, now)
	return loan{rate, o.loans}
}

func (r *Room) repay(l loan) {
	if o := &r.overfill; l.number == o.loans && l.rate > 0 {
		o.lent, r.stale = math.Floor(max(o.lent-l.rate, 0)), true
	}
}

func (r *Room) standIn(rate float64, now time.Time) {
	o := &r.overfill
	if now.Sub(o.measuredAt) > o.term {
		o.term = min(max(2*o.term, firstTerm), longestTerm)
	}
	o.measured, o.rate, o.measuredAt, o.met, r.stale = rate, rate, now, 0, true
	o.carried, r.growth.bits = min(o.carried, rate*fullest/leastReserve), r.mean.bits
	r.growth.excessSince = now.Add(-growthGrace) // it is no busy scene
	// The excess may leave before it is dismissed, and comes back as movers all the same.
	r.growth.dismissedAt, r.growth.crampedAt, r.filled = now, now, min(r.filled, rate*fullest/leastReserve)
	r.port().Measured(rate+o.lent, now)
}
