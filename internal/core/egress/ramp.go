package egress

import (
	"math"
	"time"
)

// FirstLoad is what a port that has shown no limit is tried with at once.
const FirstLoad = 100e6

// ramp lets a load that the port has never carried grow only as in a slow start. A crowd would
// otherwise be in before the probes had shown that it is too many.
type ramp struct {
	carried float64 // the most load that has met no queue
	allowed float64 // the load that the port may be tried with
	at      time.Time
}

// SlowStart reports whether the load may not grow just now, and whether what is allowed is doubling. A rate that was set needs no slow start.
func (p *Port) SlowStart(now time.Time) (held, doubling bool) {
	doubling = p.ramp.grow(p.Load.Mean, p, now)
	return p.Load.Ceiling == 0 && p.Load.Mean >= p.ramp.allowed, doubling
}

// grow brings allowed up to date, and reports whether it is doubling.
func (a *ramp) grow(load float64, p *Port, now time.Time) (doubling bool) {
	// A step is about what the probes take to tell.
	const step = 500 * time.Millisecond
	queued, growth := now.Sub(p.queuedAt) < step, 2.0
	switch {
	case now.Sub(p.jammedAt) < step:
		growth = 1 // the rate is too high, and nobody knows by how much
	case p.rate > 0 && load > p.rate*2/3:
		growth = 1.05 // only long bursts put the figure right
	case queued || p.rate > 0 && load > p.rate/2:
		growth = 1.15 // the limit may be near, and the first figures for it are rough
	default:
		doubling = true
	}
	if !doubling {
		a.allowed = min(a.allowed, max(growth*load, a.carried))
	}
	if !queued {
		a.carried = max(a.carried, load)
	}
	grown := a.allowed * math.Pow(growth, min(now.Sub(a.at), 4*step).Seconds()/step.Seconds())
	a.allowed, a.at = max(a.allowed, min(grown, growth*load), FirstLoad), now
	return doubling
}
