// Package egress paces a relay's sends to the rate of its port, and finds that rate.
//
// A rate that the operator has set is the ceiling and the starting point. Probes look for a lower one. What a relay has
// sent says, for each send, how fast the port must be for that send to find no queue. Viewers' own lines delay and lose
// packets too, but whatever that figure is. So the port's rate is the figure above which probes fare clearly worse.
//
// A Port is a pure state machine. Rates are in bit/s, and 0 means no limit.
package egress

import "time"

// Load is what is asked of a Port.
type Load struct {
	Ceiling  float64 // the rate that was set
	Measured bool    // that is what a Sharing has found
	Mean     float64 // of the viewers' bitrates together
	Least    float64 // the slowest port that carries them
	Most     float64 // unless 0, a pace that is no measure of the room
}

// Port is the narrowest place that all viewers share.
type Port struct {
	// Load is kept up to date by the caller, and so is whether any sends are Waiting for their turns.
	Load    Load
	Waiting bool

	pacer
	finder
	backlog backlog
	ramp    ramp
}

// New returns the Port of a relay that starts at now.
func New(now time.Time) *Port { return &Port{finder: finder{began: now}} }

// Rate is what viewers can be sent.
func (p *Port) Rate() float64 { return Lowest(p.rate, p.Load.Ceiling) }

// Found is the rate that probes have shown.
func (p *Port) Found() float64 { return p.rate }

// Trusted is the part of the Rate that newcomers may count on. A small port is overrated by up to half, since the
// burst that it lets through is so large a part of what probes see.
func (p *Port) Trusted() float64 {
	const small, least = 40e6, 0.6
	if p.Load.Measured {
		return p.Rate()
	}
	return Lowest(p.rate*min(max(p.rate/small, least), 1), p.Load.Ceiling)
}

// Rising reports whether the rate that was found has yet to meet its limit.
func (p *Port) Rising() bool { return p.rising }

// Refused says that the rate has kept a viewer out, so it is worth trying again.
func (p *Port) Refused(now time.Time) { p.refusedAt = now }

// Measured takes a rate that a Sharing has found. Any more load is then tried slowly.
func (p *Port) Measured(rate float64, now time.Time) {
	p.cut(rate, now)
	p.rising, p.ramp = false, ramp{}
}

// Forget drops a rate that was not the port's.
func (p *Port) Forget(now time.Time) { p.rate, p.before, p.cutAt, p.probes = 0, 0, now, p.probes[:0] }

// Unfinished returns the bits of the writes that are under way.
func (p *Port) Unfinished() float64 { return p.sent - p.backlog.done }

// Lowest returns the lower of two rates.
func Lowest(a, b float64) float64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}
