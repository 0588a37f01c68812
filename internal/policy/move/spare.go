package move

import "slices"

const (
	// A spare asks for the clock after keepAliveEach for each of the crowd, within these bounds.
	// Most NATs remember a silent UDP flow for 30 s, and some for 10.
	keepAliveEach, leastKeepAlive, longestKeepAlive Time = 4, 8000, 25_000
	// Viewers wait a millisecond for each stayingPerMilli of them before they ask a successor that may be cut off too.
	stayingPerMilli Time = 12
	// fullFor is about how long a relay's word holds that its neighbours have no room, or a millisecond for each of its viewers.
	fullFor Time = 8000
	// A viewer that picks its own successor waits up to spareSpread, or a millisecond for each of its crowd.
	spareSpread Time = 10_000

	// That doubles with each spare that is refused or lost, up to maxSpareFailures times.
	maxSpareFailures = 5
	// absentFailures replaces that after a dial that found nobody, which burdened no relay.
	absentFailures = 1
)

// spares parks an idle connection at a second relay, the successor, so that a move needs no handshake. The successor
// also says at once when the site stops hearing the viewer's relay.
//
// A relay with neighbours says when and where to park. A viewer that can use none of those picks from its own list.
type spares struct {
	conn     *conn
	guards   string // the name of the relay that it was parked for
	watches  string // and of the one that it raises the alarm for
	at       Time   // when to pick one
	failures int
	tried    int  // relays that have been, since one last served
	noUDP    bool // the last spare on a borrowed transport got no answer
}

// settled reports whether no subscription is moving.
func (p *Policy) settled() bool {
	return p.plans.to == nil && !slices.ContainsFunc(p.subs, func(s *subscription) bool { return s.searching })
}

// keepAlive returns how long a spare leaves between its questions.
func (c *conn) keepAlive() Time {
	return min(max(keepAliveEach*max(c.crowd, c.p.gate.crowd), leastKeepAlive), longestKeepAlive)
}

// guarded reports whether a spare raises the alarm for c's relay, which therefore need name no successor.
func (c *conn) guarded() bool {
	sp := &c.p.spares
	return sp.conn != nil && sp.conn != c && sp.conn.answers > 0 && !sp.conn.closed && sp.watches == c.name
}

// broughtSuccessor returns the name of that spare's relay, if another relay than c's chose it.
func (c *conn) broughtSuccessor() string {
	if sp := &c.p.spares; c.guarded() && sp.guards != c.name {
		return sp.conn.name
	}
	return ""
}

// witnessed reports whether that successor is in c's site, and so will say if c's relay dies.
func (c *conn) witnessed() bool { return c.guarded() && len(c.near) > 0 }

// awaitsSpare reports whether c is a crowd's spare that is worth keeping through a silence. Its relay is more likely late than dead.
func (p *Policy) awaitsSpare(c *conn) bool {
	return c == p.spares.conn && !c.draining && p.gate.inCrowd() && p.known() > 2
}

// toldToPark replaces the spare with one where home says. Home may know that the old one's relay is dead.
func (p *Policy) toldToPark() {
	if p.cfg.Spare == SpareNever || !p.settled() || !slices.ContainsFunc(p.home.near, Neighbour.takesSpare) {
		return
	}
	if c := p.spares.conn; c != nil {
		if len(c.legs) > 0 {
			return
		}
		if !c.closed {
			c.absent = !c.up
			c.close(Action{Cause: Unused})
		}
		p.forgetSpare()
	}
	p.parkNear()
}

func (n Neighbour) takesSpare() bool { return n.Spare || n.Borrow }

// parkNear dials the first of home's neighbours that has room.
func (p *Policy) parkNear() {
	for _, n := range p.home.near {
		if n.takesSpare() && !p.connected(n.Relay) {
			p.park(n.Relay, n.Borrow && (!n.Spare || !p.spares.noUDP))
			return
		}
	}
}

func (p *Policy) park(relay string, borrow bool) {
	sp := &p.spares
	sp.conn = p.dial(Action{Relay: relay, Purpose: ToSpare, Name: p.home.name, Borrow: borrow})
	sp.guards, sp.watches = p.home.name, p.home.name
}

// redirectSpare has the spare raise the alarm for the relay that a planned move has led to, and so keeps it.
// After a fault the site has no packets for this.
func (p *Policy) redirectSpare() {
	c, home := p.spares.conn, p.home
	if c == nil || home == nil || p.spares.watches == home.name || !c.up || c.asked != Never || !p.settled() || p.plans.origin != "" {
		return
	}
	if slices.ContainsFunc(home.near, func(n Neighbour) bool { return n.Relay == c.relay }) {
		c.asked, p.spares.watches = p.now, home.name
		p.act(Action{Kind: Ask, Conn: c.id, Name: home.name})
	}
}

// forgetSpare learns from a spare that has been closed.
func (p *Policy) forgetSpare() {
	sp, c := &p.spares, p.spares.conn
	sp.conn, sp.tried, sp.failures = nil, sp.tried+1, min(sp.failures+1, maxSpareFailures)
	if c.answers > 0 && p.now-c.dialled > doubled(spareSpread, sp.failures, Never) {
		sp.failures = 0
	} else if c.absent {
		sp.failures = absentFailures
	}
	if c.borrowed {
		sp.noUDP = c.absent
	}
}

// keepSpare picks a successor if none has been named, tells home whether there is one, and returns when to look again.
func (p *Policy) keepSpare() Time {
	sp, home := &p.spares, p.home
	switch c := sp.conn; {
	case c == nil:
	case c == home:
		*sp = spares{at: Never, noUDP: sp.noUDP}
	case c.closed:
		p.forgetSpare()
	}
	p.redirectSpare()
	if home != nil && home.toldParked != home.guarded() && p.settled() {
		home.ask()
	}
	// A successor takes whoever asks on a spare for a mover.
	wanted := home != nil && !p.gate.newcomer() && p.known() > 1 && (p.cfg.Spare == SpareAlways || home.needsSpare() && p.cfg.Spare != SpareNever)
	if sp.conn == nil && wanted && p.now >= sp.at {
		sp.at = Never
		p.pickSuccessor()
	}
	if sp.conn != nil || !wanted {
		sp.at = Never
	} else if sp.at == Never {
		spread := doubled(max(spareSpread, home.crowd), sp.failures, Never)
		sp.at = p.now + spread/5 + p.random.below(spread)
	}
	return sp.at
}

// pickSuccessor tries the listed relays in order, unless it is for home to name one.
func (p *Policy) pickSuccessor() {
	if !p.settled() {
		return
	}
	if len(p.home.near) > 0 {
		if p.cfg.Spare == SpareAlways {
			p.parkNear()
		}
		return
	}
	// Not the roster's turn, which a false alarm would have moved past the application's second choice.
	others := slices.DeleteFunc(slices.Clone(p.cfg.Relays), p.connected)
	if lost := p.plans.origin; slices.Contains(others, lost) {
		others = append(without(others, lost), lost) // it is the least likely to answer
	}
	from := p.spares.tried % max(len(others), 1)
	if relay, _ := p.roster.takeFrom(slices.Concat(others[from:], others[:from]), p.now, p.gate.askAt); relay != "" {
		p.park(relay, false)
	}
}

// successorPatience returns until when a crowd waits for its successor before it dials, since the handshakes would take longer.
// One that is heard has until the group is about to be lost. A silent one may have failed with the whole site.
func (s *subscription) successorPatience(l *leg) Time {
	switch p := s.p; {
	case l.conn != p.spares.conn || !p.gate.inCrowd():
		return longAgo
	case l.answered != Never && (l.spoken || !s.cut): // a browser hears nothing of a track that its relay cannot reach
		return s.lastChance()
	default:
		return max(min(l.opened+p.gate.crowd/firstSpacing, s.lastHeard()+p.timeToLeave()), l.opened+urgentPatience)
	}
}

// siteLacks reports whether a crowd's own relay has no source for the track, and is not cut off. Its neighbours have none either,
// and a viewer who waited at them too would cost more than it does with a picture, and be sent its first group by each.
func (s *subscription) siteLacks() bool {
	p := s.p
	l := s.legAt(p.home)
	return l != nil && p.gate.inCrowd() && l.conn.relay == s.lastRelay && l.conn.usable() && l.doubt() == Unavailable && !l.sourced &&
		!s.mayBeCutOff() && (p.spares.conn == nil || p.isNear(p.spares.conn.relay))
}

// staysUntil returns until when a crowd takes its relay's trouble to be the whole site's, and so asks no neighbour; and until
// when it asks no other site either. Had the relay alone failed, the successor would raise the alarm.
func (s *subscription) staysUntil() (near, far Time) {
	p := s.p
	if s.siteLacks() {
		return s.lastTry + s.jittered(max(fullFor, p.gate.crowd)), longAgo
	}
	l := s.legAt(p.home)
	if l == nil || l.conn.draining || l.conn.guarded() && p.now-p.spares.conn.alarmed < resumeWithin {
		return longAgo, longAgo
	}
	switch near = l.conn.siteFull + s.jittered(max(fullFor, l.conn.crowd)); {
	case near > p.now && l.doubt() == Overdue:
		return near, min(near, s.lastChance())
	case near > p.now && l.conn.silent: // after a cut, a neighbour that the relay can't hear may be the one with a path
		return near, longAgo
	case l.doubt() != NoPath || l.overdue || !l.conn.witnessed():
		return longAgo, longAgo
	}
	if near = l.cutOff + l.conn.crowd/stayingPerMilli; l.playing() {
		near = min(near, s.lastChance())
	}
	if l.siteCut {
		return near, longAgo
	}
	return near, min(near, l.cutOff+urgentPatience) // the alarm may be on its way
}
