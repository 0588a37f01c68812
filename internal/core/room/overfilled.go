package room

import (
	"math"
	"slices"
	"time"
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
		o.rate, r.stale = 0, true
	case !well && o.rate > o.measured:
		r.standIn(o.measured, now)
	case well && now.Sub(o.measuredAt) > o.term && r.leastPort(newcomerLimits, 0) > nearlyFull*o.rate:
		o.rate, r.stale = raise*o.rate, true
		r.port().Measured(o.rate, now)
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

// Overfilled takes the rate that the viewers have been seen to share, while the load was in doubt.
func (r *Room) Overfilled(rate float64, now time.Time) {
	// A port that has carried more is in a trouble that may pass. Half of the crowd may be between two requests.
	if tolerated*rate > r.overfill.carried && rate < min(smallPort, 2*r.leastPort(moverLimits, 0)) {
		r.standIn(rate, now)
	}
}

func (r *Room) standIn(rate float64, now time.Time) {
	o := &r.overfill
	if now.Sub(o.measuredAt) > o.term {
		o.term = min(max(2*o.term, firstTerm), longestTerm)
	}
	o.measured, o.rate, o.measuredAt, o.met, r.stale = rate, rate, now, 0, true
	o.carried, r.growth.bits = min(o.carried, newcomerLimits.mean*rate), r.mean.bits
	r.growth.excessSince = now.Add(-growthGrace) // it is no busy scene
	r.port().Measured(rate, now)
}
