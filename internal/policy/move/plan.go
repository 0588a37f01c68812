package move

import "slices"

const (
	// planLimit is how long a planned move may take: a slow handshake and two long groups.
	planLimit Time = 10_000
	// A viewer goes back to the relay that it had to leave within one to three returnWaits,
	// so that a site that has healed fills slowly. Each failure doubles the wait.
	returnWait, longestReturn Time = 45_000, 600_000
	// A viewer behind a shedding link that has tried another relay waits detourWait before the next, doubling to longestReturn.
	detourWait Time = 8000
	// A viewer stays on a borrowed transport for giveBackWait, and up to as long again, or a millisecond for each of its crowd.
	giveBackWait Time = 8000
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

	giveBackAt Time // when to leave a borrowed transport; 0 if that is not planned
	giveBacks  int  // tries so far

	detourAt   Time // when to try another relay, since home is behind a shedding link; 0 if that is not planned
	nextDetour Time
	detours    int
}

// shedding plans to try one other relay. The next group is already late, so only a crowd spreads that, over the time that its handshakes take.
func (p *Policy) shedding(l *leg) {
	plans := &p.plans
	if l.conn != p.home || plans.detourAt != 0 || p.now < plans.nextDetour {
		return
	}
	if p.now > plans.nextDetour+longestReturn {
		plans.detours = 0
	}
	plans.detourAt = p.now + 1 + p.random.below(max(l.conn.crowd, 1))
}

// detour begins that move. Neighbours may share the link, so other sites come first every other time.
func (p *Policy) detour() {
	plans := &p.plans
	if plans.detourAt = 0; p.home == nil || !p.settled() || !slices.ContainsFunc(p.home.legs, func(l *leg) bool { return l.behind }) {
		return
	}
	for _, relays := range p.candidates(plans.detours%2 == 0) {
		relay, _ := p.roster.takeFrom(relays, p.now, func(relay string) Time {
			if c := p.spares.conn; c != nil && c.relay == relay {
				return longAgo
			}
			return p.dialAt(relay)
		})
		if relay != "" {
			p.tried(relay)
			p.plan(relay, ToMove)
			plans.nextDetour, plans.detours = p.now+doubled(detourWait, plans.detours, longestReturn), plans.detours+1
			return
		}
	}
}

// plan begins a move to relay, unless the viewer is moving already.
func (p *Policy) plan(relay string, purpose Purpose) {
	if p.home == nil || !p.home.usable() || p.home.relay == relay || !p.settled() {
		return
	}
	to := p.connTo(relay)
	if to == nil {
		if p.now < p.gate.dialAt(relay) {
			return
		}
		to = p.dial(Action{Relay: relay, Purpose: purpose})
	}
	p.handOver(to)
}

// giveBack leaves a borrowed transport for the viewer's own, at the same relay. QUIC costs that several times as much.
func (p *Policy) giveBack() {
	if p.plans.giveBackAt = 0; p.home == nil || !p.home.borrowed {
		return
	}
	if p.home.usable() && p.settled() {
		p.handOver(p.dial(Action{Relay: p.home.relay, Purpose: ToMove}))
	}
	p.planToGiveBack(p.plans.giveBacks + 1)
}

func (p *Policy) planToGiveBack(tries int) {
	wait := doubled(max(giveBackWait, p.gate.crowd), tries, longestReturn)
	p.plans.giveBacks, p.plans.giveBackAt = tries, p.now+giveBackWait+p.random.below(wait)
}

func (p *Policy) handOver(to *conn) {
	p.plans.from, p.plans.to, p.plans.until, p.plans.asked = p.home, to, p.now+planLimit, false
}

// settle makes c home, and notes where to go back to if a fault brought the viewer there.
func (p *Policy) settle(c *conn) {
	plans, left := &p.plans, p.plans.playedAt
	if p.home = c; c == left {
		return
	}
	if plans.playedAt = c; len(c.near) > 0 {
		p.adoptNeighbours(c)
	}
	if c.borrowed {
		p.planToGiveBack(0)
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
			p.plan(plans.origin, ToJoin)
			p.returnTo(plans.origin, plans.returns+1)
		}
	}
	if plans.origin != "" {
		again = plans.returnAt
	}
	if plans.detourAt != 0 && p.now >= plans.detourAt {
		p.detour()
	}
	if plans.detourAt != 0 {
		again = min(again, plans.detourAt)
	}
	if plans.giveBackAt != 0 && p.now >= plans.giveBackAt {
		p.giveBack()
	}
	if plans.giveBackAt != 0 {
		again = min(again, plans.giveBackAt)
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
	failed := to.closed || from.closed && !plans.asked || p.now >= plans.until ||
		slices.ContainsFunc(to.legs, func(l *leg) bool { return l.doubted() || l.behind })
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
