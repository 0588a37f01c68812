// Package move decides which relay a viewer watches from: when to doubt one, which to
// try next, which copy of a group to hand over, and when to say that there is none.
//
// A Policy is a pure state machine. Events and the time go in, and actions come out.
// web/src/move is the same policy in TypeScript, nearly file for file, and both must answer
// the traces in testdata alike, so change the two together.
//
// A subscription has a leg at each relay that it is asking. In health there is one.
// When no leg gives hope a search opens more, and the first sound one to bring a group stays.
package move

import "slices"

const (
	// A timer that fires this late shows that the process was paused or starved.
	overslept Time = 50
	// maxDrowsy is how long late timers can keep putting off a verdict on a relay.
	maxDrowsy Time = 1500
	// After a longer pause than frozen, relays get recovery to bring a group before the viewer says that none can.
	frozen, recovery Time = 1000, 4000
)

// Policy is the decisions of one viewer. It is not safe for concurrent use.
type Policy struct {
	cfg     Config
	random  *random
	roster  *Roster
	now     Time
	actions []Action

	subs  []*subscription
	conns []*conn
	home  *conn // where new subscriptions start; it stays open without any

	near      []Neighbour // of home, or of the last home that named any
	handshake Time        // the least that a relay has taken to answer a dial; 0 until one has
	gate      gate
	jam       jam
	spares    spares
	plans     plans

	wake   Time
	awake  Time // no relay is blamed before then for a delay that may be ours
	drowsy Time // when the present run of late timers began
}

// New returns a Policy that watches nothing yet.
func New(cfg Config) *Policy {
	roster := NewRoster(cfg.Relays, cfg.Seed)
	return &Policy{
		cfg: cfg, roster: roster, random: &roster.random,
		gate: newGate(roster), jam: jam{until: longAgo},
		spares: spares{at: Never}, wake: Never, awake: longAgo,
	}
}

// Handle takes one event, and returns what to do, in order. The next call reuses the slice.
func (p *Policy) Handle(now Time, e Event) []Action {
	p.now, p.actions = now, p.actions[:0]
	p.allowForSleep()
	switch s, c := p.subscription(e.Sub), p.conn(e.Conn); {
	case e.Kind == Tick:
		for p.wake = p.step(); p.wake <= now; {
			p.wake = p.step()
		}
	case e.Kind == Connect:
		relay, _ := p.roster.Take(now, func(string) bool { return false })
		p.home = p.dial(Action{Relay: relay, Purpose: ToJoin})
	case e.Kind == Watch:
		p.subs = append(p.subs, newSubscription(p, e))
	case e.Kind == Quit:
		p.quit()
	case e.Kind == Unwatch && s != nil:
		p.awake = max(p.awake, s.offTheLine())
		s.end()
	case e.Kind == Dropped && s != nil:
		s.deadline = min(s.deadline, s.lastDeadline)
	case c != nil && e.Sub == 0:
		c.handle(e)
	case c != nil && s != nil:
		if l := s.legAt(c); l != nil && l.asking {
			l.handle(e)
		}
	}
	return p.actions
}

// Wake returns when the next Tick is due, or Never.
func (p *Policy) Wake() Time { return p.wake }

// Awake returns the time before which a delay may be this process's own.
func (p *Policy) Awake() Time { return p.awake }

// InCrowd reports whether the viewer's dials would queue with many others.
func (p *Policy) InCrowd() bool { return p.plans.playedAt != nil && p.gate.inCrowd() }

// Sidelined reports whether a request has failed the viewer while others are being tried.
func (p *Policy) Sidelined(sub, conn int) bool {
	s := p.subscription(sub)
	if s == nil || len(s.legs) < 2 {
		return false
	}
	l := s.legAt(p.conn(conn))
	return l == nil || l.failing()
}

// Succeeded reports whether a request is being left by plan, and the next group is about to come from another relay.
func (p *Policy) Succeeded(sub, conn int, now Time) bool {
	const lag = 500 // of that relay's source, at most
	s := p.subscription(sub)
	if s == nil || len(s.legs) < 2 {
		return false
	}
	left := s.legAt(p.conn(conn))
	return left != nil && left.leaving() && s.anyLeg(func(l *leg) bool {
		if l.asking {
			return l.standing() == 2 && now < max(l.awaited(), l.sent+l.conn.roundTrip+lag)
		}
		return l.standing() == 2 && s.between && l.conn.answers > 0
	})
}

func (p *Policy) act(a Action) { p.actions = append(p.actions, a) }

func (p *Policy) subscription(id int) *subscription {
	return find(p.subs, func(s *subscription) bool { return s.id == id })
}

func (p *Policy) conn(id int) *conn { return find(p.conns, func(c *conn) bool { return c.id == id }) }

func (p *Policy) connTo(relay string) *conn {
	return find(p.conns, func(c *conn) bool { return c.relay == relay })
}

// stayingAt is connTo, but for a connection that is still being served by a relay that drains.
func (p *Policy) stayingAt(relay string) *conn {
	return find(p.conns, func(c *conn) bool { return c.relay == relay && (!c.draining || c.expired) })
}

func (p *Policy) connected(relay string) bool { return p.connTo(relay) != nil }

// dialAt returns when relay may be dialled, which is never while there is a connection to it.
func (p *Policy) dialAt(relay string) Time {
	if p.connected(relay) {
		return Never
	}
	return p.gate.dialAt(relay)
}

// keeps reports whether c has a use without any request.
func (p *Policy) keeps(c *conn) bool { return c == p.home || c == p.spares.conn || c == p.plans.to }

func (p *Policy) quit() {
	for len(p.subs) > 0 {
		p.subs[0].end()
	}
	for len(p.conns) > 0 {
		p.conns[0].close(Action{Cause: Unused})
	}
	p.spares, p.plans = spares{at: Never}, plans{}
}

// allowForSleep gives the sockets time to be read after this process was held up,
// so that its own delay is not taken for a relay's or a channel's.
func (p *Policy) allowForSleep() {
	late := p.now - p.wake
	if late < overslept {
		return
	}
	if p.wake != p.awake {
		p.drowsy = p.now
	}
	p.wake = Never
	// Dialling would only deepen a starvation, but one that lasts must not hide a dead relay.
	if p.now-p.drowsy < maxDrowsy || late > maxDrowsy {
		p.awake = p.now + min(2*late, 2*silenceGrace)
	}
	for _, s := range p.subs {
		if late > frozen {
			s.deadline = max(s.deadline, p.now+recovery)
		}
	}
}

// step does what is due, and returns when to step again.
func (p *Policy) step() Time {
	for _, c := range slices.Clone(p.conns) {
		c.check()
	}
	again := p.followPlans()
	for _, s := range slices.Clone(p.subs) {
		again = min(again, s.step())
	}
	again = min(again, p.keepSpare())
	for _, c := range slices.Clone(p.conns) {
		if len(p.subs) == 0 && c != p.spares.conn && c.usable() && (p.home == nil || !p.home.usable()) {
			p.home = c // a change of channel in the middle of a move keeps the move's dial
		}
		if len(c.legs) > 0 || p.keeps(c) && c.usable() || p.awaitsSpare(c) {
			again = min(again, c.check()) // the subscriptions may have asked it something
			continue
		}
		if c.draining {
			p.roster.Failed(c.relay, c.dialled, p.now, true)
		}
		c.close(Action{Cause: Unused})
		again = p.now // it may have been the spare
	}
	return again
}

func find[T any](items []*T, match func(*T) bool) *T {
	if i := slices.IndexFunc(items, match); i >= 0 {
		return items[i]
	}
	return nil
}

func without[T comparable](items []T, item T) []T {
	return slices.DeleteFunc(items, func(other T) bool { return other == item })
}
