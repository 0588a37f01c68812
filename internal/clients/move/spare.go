package move

import "slices"

const (
	// spareSpread spreads the handshakes for new spares after a mass move. It doubles
	// with each spare that is refused or lost.
	spareSpread Time = 10_000
	// joinSpread replaces it for a viewer that has just come. Arrivals are spread already,
	// and a relay that is short of room to move admits the next only once this one has its spare.
	joinSpread Time = 200
	// joinWithin covers the longest that a relay lets a newcomer wait for a seat.
	joinWithin Time = 7000

	// maxSpareFailures makes the longest wait about six minutes.
	maxSpareFailures = 5
	// absentFailures replaces it after a dial that found nobody. That burdened no relay, and
	// home may fill meanwhile with more viewers than could move without spares once the other is back.
	absentFailures = 1
)

// spares keeps an idle connection to a second relay. When a crowded relay dies, its
// viewers' handshakes would take longer than a player's margin, so they make them
// beforehand. That relay also says at once when it stops hearing the first.
type spares struct {
	conn      *conn
	guards    *conn // the connection that it raises the alarm for
	at        Time  // when to seek one
	notBefore Time  // by the last refusal
	waiting   bool  // for home to name a neighbour with room for it
	failures  int
	tried     int  // relays that have been, since one last served
	newUntil  Time // when the viewer was last seen never to have played
}

func (p *Policy) wantsSpare() bool {
	return p.home != nil && p.known() > 1 && (p.cfg.Spare == SpareAlways || p.home.needsSpare() && p.cfg.Spare != SpareNever)
}

// settled reports whether no subscription is moving, and so needs the relays' handshakes for that.
func (p *Policy) settled() bool {
	return p.plans.to == nil && !slices.ContainsFunc(p.subs, func(s *subscription) bool { return s.searching })
}

// justCame reports whether the viewer is a newcomer, whose relay has advised a spare from the start.
func (p *Policy) justCame() bool {
	home := p.home
	return p.spares.failures == 0 && home.crowded && home.dialled <= p.spares.newUntil && p.now-home.dialled < joinWithin
}

// keepSpare seeks a spare if one is wanted, and returns when to look again.
func (p *Policy) keepSpare() Time {
	sp := &p.spares
	if p.gate.newcomer() {
		sp.newUntil = p.now
	}
	switch c := sp.conn; {
	case c == nil:
	case c == p.home, sp.guards != nil && p.home != nil && p.home != sp.guards && p.settled():
		*sp = spares{at: Never}
	case c.closed:
		*sp = spares{at: Never, failures: min(sp.failures+1, maxSpareFailures), tried: sp.tried + 1, notBefore: p.now + c.retry}
		if c.answers > 0 && p.now-c.dialled > doubled(spareSpread, sp.failures, Never) {
			sp.failures = 0
		} else if c.absent {
			sp.failures = absentFailures
		}
	case c.answers > 0 && p.cfg.Spare != SpareAlways && len(c.legs) == 0 && p.home != nil && !p.home.needsSpare() && p.settled():
		c.close(Action{Cause: Unused})
		return p.now
	}
	if sp.conn != nil || !p.wantsSpare() {
		sp.at, sp.waiting = Never, false
		return Never
	}
	if p.now >= sp.at {
		sp.at = Never
		p.seekSpare()
	}
	if sp.at == Never && sp.conn == nil && !sp.waiting {
		spread := doubled(spareSpread, sp.failures, Never)
		if p.justCame() {
			spread = joinSpread
		}
		sp.at = max(p.now, sp.notBefore) + spread/5 + p.random.below(spread)
	}
	return sp.at
}

// seekSpare asks home where there is room now, so that no dial is made in vain. If
// home names no neighbours, it tries the listed relays in order.
func (p *Policy) seekSpare() {
	switch {
	case !p.settled():
	case len(p.home.near) > 0:
		if p.spares.waiting = true; p.justCame() {
			p.offeredSpares() // the referral is fresh, and home would not repeat it so soon
		}
		if p.spares.waiting {
			p.home.ask()
		}
	default:
		// Not the roster's turn, which a false alarm would have moved past the application's second choice.
		others := slices.DeleteFunc(slices.Clone(p.cfg.Relays), p.connected)
		if lost := p.plans.origin; slices.Contains(others, lost) {
			others = append(without(others, lost), lost) // it is the least likely to answer
		}
		from := p.spares.tried % max(len(others), 1)
		if relay, _ := p.roster.takeFrom(slices.Concat(others[from:], others[:from]), p.now, p.gate.askAt); relay != "" {
			p.spares.conn = p.dial(relay, ToSpare, "")
		}
	}
}

// offeredSpares takes up an offer in home's latest referral, if the viewer is waiting for one.
func (p *Policy) offeredSpares() {
	if !p.spares.waiting || !p.settled() {
		return
	}
	for _, n := range p.home.near {
		if n.Spare && !p.connected(n.Relay) {
			p.spares.conn, p.spares.guards, p.spares.waiting = p.dial(n.Relay, ToSpare, p.home.name), p.home, false
			return
		}
	}
}
