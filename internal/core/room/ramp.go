package room

import (
	"math"
	"time"
)

const (
	// A newcomer waits for up to longPatience on a relay that has met no limit. That lets its load grow
	// from nothing to 400 Gbit/s, and leaves time for a group within the 10 s that are promised.
	longPatience = 6 * time.Second
	// Near a limit it waits for a period and a burst. After that another relay may do better.
	shortPatience = 2500 * time.Millisecond
)

// ramp lets a load that the port has never carried grow only as in a slow start. A crowd would
// otherwise be in before the probes had shown that it is too many.
type ramp struct {
	carried float64 // the most load that has met no queue
	allowed float64 // the load that the port may be tried with
	at      time.Time
}

// Patience returns 0 if a newcomer may ask for a seat now. Otherwise it should ask again in a moment,
// and give up once it has waited so long in all. Nobody is refused by a figure that is still rising.
func (r *Room) Patience(now time.Time) time.Duration {
	const nearly = 0.99
	doubling, full := r.ramp.grow(r.mean.bits, &r.port, now), r.Full(false, now)
	held := !full && r.cfg.Egress == 0 && r.mean.bits >= r.ramp.allowed
	switch {
	case held && doubling, full && r.cores.behind(r.mean.work) && r.coresUsed(newcomerLimits) > nearly:
		return longPatience
	case held, full && r.port.rising:
		return shortPatience
	}
	return 0
}

// grow brings allowed up to date, and reports whether it is doubling.
func (a *ramp) grow(load float64, p *port, now time.Time) (doubling bool) {
	// A step is about what the probes take to tell.
	const firstLoad, step = 100e6, 500 * time.Millisecond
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
	a.allowed, a.at = max(a.allowed, min(grown, growth*load), firstLoad), now
	return doubling
}
