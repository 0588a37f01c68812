package supply

import (
	"log/slog"
	"time"
)

// An operator keeps a pair's sources apart by the relay that each lists first, so a publisher that had to leave goes back.
// It first sends a spare copy there, and turns to that only if the line carries both. See journal/going-home.md.

const (
	// homeAfter is the least time between two tries, and from a move to the first. The wait doubles with each copy that is
	// sent, up to longestAway, so that a relay which keeps failing is seldom given the chance. settledAfter at home forgets that.
	homeAfter, longestAway, settledAfter = 10 * time.Second, 30 * time.Minute, 10 * time.Minute
	// homeTrial is how long the spare copy must keep up. With linger, that is as long as edges take to trust a new route.
	homeTrial = 10 * time.Second
)

// homing is when to try the way home.
type homing struct {
	isHome func(relay string) bool
	// stagger lengthens the wait by up to as much again, so that the publishers on one line don't all send two copies at once.
	stagger float64
	wait    time.Duration
	since   time.Time // the last move or try
	atHome  bool      // after the last move
	trial   *Conn
}

func newHoming(isHome func(string) bool, seed uint32) homing {
	return homing{isHome: isHome, stagger: 1 + float64(seed%1000)/1000, wait: homeAfter}
}

// arrive notes a move.
func (h *homing) arrive(relay string, now time.Time) {
	if h.atHome && now.Sub(h.since) >= settledAfter {
		h.wait = homeAfter
	}
	h.since, h.atHome = now, h.isHome(relay)
}

// wantsHome reports whether a try is due. The current connection is up.
func (p *Policy) wantsHome(now time.Time) bool {
	h := &p.homing
	return len(p.conns) == 1 && p.current != nil && p.closed.IsZero() &&
		now.Sub(later(h.since, p.troubled)).Seconds() >= h.wait.Seconds()*h.stagger && !h.isHome(p.current.Relay)
}

func (p *Policy) dialHome(now time.Time) {
	h := &p.homing
	h.since = now
	if relay, _ := p.roster.Take(p.millis(now), func(relay string) bool { return !h.isHome(relay) }); relay != "" {
		h.trial = p.open(now, relay, nil, true)
		h.trial.homeward = true
	}
}

// settleHoming ends a try. If the current relay fails meanwhile, the copy takes its place as any spare does.
func (p *Policy) settleHoming(now time.Time) {
	h := &p.homing
	switch c := h.trial; {
	case c == nil:
	case c.over || !c.homeward:
		if h.trial, h.since = nil, now; !c.announced.IsZero() { // a relay that is down has cost only a dial
			h.wait = min(2*h.wait, longestAway)
		}
	case p.current == nil || !p.current.works():
	case p.current.state == cutOff || c.state != dialling && c.state != up:
		p.leave(c, now) // the sides of a cut are sought afresh
	case c.state == dialling || now.Sub(c.confirmed) < homeTrial || !p.closed.IsZero():
	case !c.behind && c.starved.IsZero():
		p.turnTo(c, now)
	case now.Sub(c.confirmed) > homeTrial+longestGroup:
		p.stayAway(c, now)
	}
}

// stayAway gives up a copy that has not kept up.
func (p *Policy) stayAway(c *Conn, now time.Time) {
	p.log(slog.LevelInfo, c, "a second copy does not keep up, so the source does not go back to its first relay yet")
	p.leave(c, now)
}

// turnBack returns to a connection that still lingers, if the one that took its place has failed.
func (p *Policy) turnBack(now time.Time) {
	if p.current != nil && p.current.works() {
		return
	}
	if c := find(p.conns, func(c *Conn) bool { return c.state == up }); c != nil {
		p.turnTo(c, now)
	}
}
