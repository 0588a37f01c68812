package move

import "slices"

const (
	// planLimit is how long a planned move may take: a slow handshake and two long groups.
	planLimit Time = 10_000
	// A viewer goes back to the relay that it had to leave within one to three returnWaits,
	// so that a site that has healed fills slowly. Each failure doubles the wait.
	returnWait, longestReturn Time = 45_000, 600_000
)

// plans are the moves that no fault forces. The old relay goes on serving until the
// new one does, and if that fails the viewer simply stays.
type plans struct {
	from, to *conn // of the move under way
	until    Time
	asked    bool // the subscriptions have been given legs at to

	playedAt *conn
	origin   string // the relay to go back to
	returnAt Time
	returns  int // tries so far
}

// plan begins a move to relay, unless the viewer is moving already.
func (p *Policy) plan(relay string) {
	if p.home == nil || !p.home.usable() || p.home.relay == relay || !p.settled() {
		return
	}
	to := p.connTo(relay)
	if to == nil {
		if p.now < p.gate.dialAt(relay) {
			return
		}
		to = p.dial(relay, ToJoin, "")
	}
	p.plans.from, p.plans.to, p.plans.until, p.plans.asked = p.home, to, p.now+planLimit, false
}

// settle makes c home, and notes where to go back to if a fault brought the viewer there.
func (p *Policy) settle(c *conn) {
	plans, left := &p.plans, p.plans.playedAt
	if p.home = c; c == left {
		return
	}
	if plans.playedAt, p.spares.waiting = c, false; len(c.near) > 0 {
		p.near = slices.Clone(c.near)
	}
	switch {
	case c == plans.to || c.relay == plans.origin:
		plans.origin = ""
	case left != nil && left.relay != c.relay && plans.origin == "":
		p.returnTo(left.relay, 0)
	}
}

func (p *Policy) returnTo(relay string, tries int) {
	wait := doubled(returnWait, tries, longestReturn)
	p.plans.origin, p.plans.returns, p.plans.returnAt = relay, tries, p.now+wait+p.random.below(2*wait)
}

// followPlans begins, advances and ends planned moves, and returns when to look again.
func (p *Policy) followPlans() Time {
	plans, again := &p.plans, Never
	if plans.origin != "" && p.now >= plans.returnAt {
		if p.isNear(plans.origin) {
			plans.origin = "" // neighbours even their load themselves
		} else {
			p.plan(plans.origin)
			p.returnTo(plans.origin, plans.returns+1)
		}
	}
	if plans.origin != "" {
		again = plans.returnAt
	}
	from, to := plans.from, plans.to
	if to == nil {
		return again
	}
	if !plans.asked && to.answers > 0 && !to.closed && !from.closed {
		plans.asked = true
		for _, l := range slices.Clone(from.legs) {
			if l.sub.legAt(to) == nil {
				l.sub.try(to)
			}
		}
	}
	failed := to.closed || from.closed && !plans.asked || p.now >= plans.until || slices.ContainsFunc(to.legs, (*leg).doubted)
	arrived := !slices.ContainsFunc(to.legs, func(l *leg) bool { return !l.proven })
	if !failed && (!plans.asked || !arrived) {
		return min(again, plans.until)
	}
	if !failed && len(p.subs) == 0 {
		p.home = to
	}
	plans.from, plans.to = nil, nil
	for _, l := range slices.Clone(to.legs) {
		if old := l.sub.legAt(from); old != nil && !old.doubted() && !l.proven {
			l.close()
		}
	}
	return again
}
