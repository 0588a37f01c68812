// Package supply decides where a publisher sends its channel: which relays to dial, when to leave one, and
// which bytes may use the uplink while there are two copies.
//
// A Policy is a pure state machine. Events and the time go in, and actions come out of Step.
//
// To the mesh each connection is a source of its own, so leaving one for another is a failover and never a
// clean finish. A second copy goes to the next relay during a move, to each side of a partition, and past a
// link that sheds. Each group is primary on one connection and spare on the others; see line.go.
package supply

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/policy/move"
)

const (
	// DialTimeout is how long a connection may take to open.
	DialTimeout = time.Duration(move.DialTimeout) * time.Millisecond
	// silenceLimit is how long a silent connection is kept.
	silenceLimit = time.Duration(move.SilenceLimit) * time.Millisecond
	// dialStagger is how long one dial is left alone before another joins it.
	dialStagger = 300 * time.Millisecond
	// sideStagger takes its place in the search for another side of a cut. Most relays are not there, and 1.7 s have gone already.
	sideStagger = 40 * time.Millisecond
	// linger is how long a relay that is being left is still served, so that the
	// mesh can change over at a group boundary.
	linger = 6 * time.Second
	// longestGroup is how much longer a draining relay is served if it has the only timely copy of a group.
	longestGroup = 4 * time.Second
	// closeWait is how long a publisher that is closing goes on looking for a relay to tell.
	closeWait = 10 * time.Second
	// judgedWithin is how long after taking a source a relay may yet refuse it for what its tracks turn out to be.
	judgedWithin = 10 * time.Second
	// inTransit is how long an announcement may be on its way after its connection was given up.
	inTransit = 30 * time.Second
)

// ActionKind says what to do.
type ActionKind uint8

// The kinds of Action. All but Stop are about a Conn.
const (
	Dial     ActionKind = iota // open the connection, and call Up or Down
	Announce                   // the channel may be announced there
	Ask                        // send Probe
	Withdraw                   // announce the channel's end
	HangUp                     // close the connection
	Log                        // report Text at Level, with any Err
	Stop                       // stop publishing, for Reason and with any Err
)

// Reason is why a publisher stops.
type Reason uint8

// The reasons.
const (
	Closed   Reason = iota
	Replaced        // a newer source has its name
	Refused         // its relays reject its token, or it their certificates
)

// Action is something for a publisher to do.
type Action struct {
	Kind   ActionKind
	Conn   *Conn
	Probe  uint64
	Reason Reason
	Level  slog.Level
	Text   string
	Err    error
}

// Failure is why a dial or a connection ended.
type Failure struct {
	Err        error
	Replaced   bool          // another connection took the source's name
	Shared     bool          // another sender keeps it
	Rejected   bool          // asking again will not help
	Barred     bool          // the line-up lets the source enter only at other relays
	TurnedAway bool          // the relay works, but does not want this source for a while
	Retry      time.Duration // the wait that the relay asked for
}

var (
	errSilent   = errors.New("the relay went silent")
	errNotAsked = errors.New("the relay has not asked for this channel")
	errStarting = errors.New("the relay has only just started or woken")
)

// Policy is the decisions of one publisher. It is not safe for concurrent use. Step must follow each
// batch of events, except those of a Transfer.
type Policy struct {
	roster  *move.Roster
	zero    time.Time // of the roster's clock
	actions []Action

	conns     []*Conn
	past      []*Conn // those given up within inTransit
	current   *Conn   // the last to come up, while it lasts
	connected bool    // one has been up
	nextDial  time.Time
	troubled  time.Time // when the current connection last changed its state or its side
	cutAt     time.Time // when a relay last told of a cut that was news
	closed    time.Time // when Close was called
	finisher  time.Time // when the latest connection whose relay has told the mesh of the clean finish was announced
	excused   time.Time // until then a late probe is put down to the publisher's own backlog
	rejecters []string
	barred    []string          // relays that have no say in that
	needless  map[string]string // the side of a partition that each relay was on when it was found to add nothing
	bypass    bypass
}

// New returns a Policy that tries relays in order.
func New(now time.Time, relays []string, seed uint32) *Policy {
	return &Policy{roster: move.NewRoster(relays, seed), zero: now, needless: map[string]string{}}
}

// Current returns the connection in use, or nil.
func (p *Policy) Current() *Conn { return p.current }

// Flushed reports whether a relay has told the mesh that the source finished.
func (p *Policy) Flushed() bool { return !p.finisher.IsZero() }

// Close begins a clean finish. Each connection announces it once it is told that it is Drained.
func (p *Policy) Close(now time.Time) { p.closed = now }

// Step does what is due. It returns the actions since the last Step, and when to step again, or the zero time.
func (p *Policy) Step(now time.Time) (actions []Action, again time.Time) {
	for _, c := range slices.Clone(p.conns) {
		if c.step(now); !c.over && c.works() && now.Sub(c.confirmed) >= judgedWithin {
			p.rejecters = nil
		}
	}
	p.settleSides(now)
	p.settleBypass(now)
	p.shedCopies(now)
	serving := false
	for _, c := range slices.Clone(p.conns) {
		switch limit := p.limit(c, now); {
		case limit.IsZero() || now.Before(limit):
			serving = serving || c.works() || c.state == draining
			again = earlier(earlier(again, limit), c.wake(now))
		case c.state == up && c.parts(now, limit):
			serving, again = true, earlier(again, now.Add(Recheck/4))
		case c.state == draining, c.works():
			p.remove(c, now)
		default:
			p.down(c, Failure{Err: errSilent}, now)
		}
	}
	if limit := p.closed.Add(closeWait); !p.closed.IsZero() && !serving {
		if again = earlier(again, limit); p.Flushed() && !slices.ContainsFunc(p.conns, (*Conn).owesFinish) || !now.Before(limit) {
			p.act(Action{Kind: Stop, Reason: Closed})
			return p.takeActions(), time.Time{}
		}
	}
	if c := p.current; !p.Flushed() && (c == nil || c.state != up || c.seeks || p.wantsBypass(now)) {
		again = earlier(again, p.dial(now))
	}
	return p.takeActions(), again
}

// limit returns when c is to be given up, or the zero time.
func (p *Policy) limit(c *Conn, now time.Time) time.Time {
	switch {
	case c.state == dialling:
		return c.dialled.Add(DialTimeout + announceWait)
	case c.state == silent:
		return c.since.Add(silenceLimit)
	case c == p.current, c.state == cutOff, c.bypasses && c.works():
		return time.Time{}
	case c.resting && c.works() && p.current != nil && p.current.state == cutOff:
		return time.Time{}
	case now.Sub(c.alone) < 2*passedOn:
		return c.since.Add(linger + longestGroup)
	}
	return c.since.Add(linger)
}

func (p *Policy) act(a Action) { p.actions = append(p.actions, a) }

func (p *Policy) takeActions() (actions []Action) {
	actions, p.actions = p.actions, nil
	return actions
}

func (p *Policy) log(level slog.Level, c *Conn, text string) {
	p.act(Action{Kind: Log, Level: level, Conn: c, Text: text})
}

func (p *Policy) millis(t time.Time) move.Time { return move.Time(t.Sub(p.zero) / time.Millisecond) }

// turnTo makes c the current connection. The last one lingers from now.
func (p *Policy) turnTo(c *Conn, now time.Time) {
	if p.current == c {
		return
	}
	p.log(slog.LevelInfo, c, "publishing")
	if last := p.current; last != nil {
		last.since, last.handover = now, now.Add(handoverAfter)
		if last.state == up && c.unsent() <= last.unsent() { // after a short cut, the one that lacks less finishes the group
			last.handover = time.Time{}
		}
	}
	p.current, c.resting, c.bypasses, c.handover = c, false, false, time.Time{}
	p.bypass.told = time.Time{} // that was the last relay's word
}

// changed acts on a connection's new state or side.
func (p *Policy) changed(c *Conn, next state, side string, now time.Time) {
	if !c.drains {
		p.enter(c, next, side, now)
	}
}

func (p *Policy) enter(c *Conn, next state, side string, now time.Time) {
	// A relay that has lost sight of just one other names its new side first, and says only later that it is cut off.
	if foretold := next == cutOff && c.state == up && side == c.side; c == p.current && !foretold {
		p.troubled = now
	}
	if next == cutOff && (side != c.side || c.state == up) {
		p.cutAt = now
	}
	if next == draining {
		p.needless[c.Relay] = c.side // its exit will change that name
	}
	if side != c.side {
		c.forgone, c.seeks = nil, false
	}
	if c.side = side; next == c.state {
		return
	}
	wasCutOff := c.state == cutOff
	if c.state == silent {
		c.resumed = now
	}
	if c.state, c.since = next, now; c.works() {
		p.connected = true
	} else if wasCutOff && c == p.current {
		p.nextDial = now // the move doesn't wait for a dial that looks for another side
	}
	if c.confirmed.IsZero() && c.works() {
		c.confirmed = now
	}
	switch next { //nolint:exhaustive // no connection goes back to dialling
	case up:
		p.cameUp(c, wasCutOff, now)
	case cutOff:
		if !c.bypasses {
			p.stopDials(func(other *Conn) bool { return !other.Yields() }, now) // they would send a copy to this side too
		}
		p.log(slog.LevelWarn, c, "the relay is cut off from part of the mesh; looking for one on another side")
	case silent:
		p.log(slog.LevelWarn, c, "the relay is silent; trying another")
	case draining:
		p.log(slog.LevelInfo, c, "the relay is draining; trying another")
	}
}

// cameUp turns to a connection whose relay works and reaches the whole mesh, unless the current one does too.
func (p *Policy) cameUp(c *Conn, wasCutOff bool, now time.Time) {
	switch current := p.current; {
	case current == nil || current == c:
	case (c.resting || c.bypasses) && current.works():
		return
	case current.state == up && !wasCutOff:
		p.leave(c, now) // it lost the race, or has been left already
		return
	case current.state == up && now.Sub(later(current.confirmed, current.resumed)) > linger:
		return // it lingers. After a short cut, as while a neighbour restarts or pauses, the publisher stays where it was.
	}
	p.turnTo(c, now)
	p.stopDials(func(*Conn) bool { return true }, now)
}

// stopDials gives up some of the dials under way, and lets the next begin at once.
func (p *Policy) stopDials(which func(*Conn) bool, now time.Time) {
	p.nextDial = now
	for _, c := range slices.Clone(p.conns) {
		if c.state == dialling && which(c) {
			p.leave(c, now)
		}
	}
}

func (p *Policy) down(c *Conn, f Failure, now time.Time) {
	if (f.Rejected || f.Barred) && now.Sub(c.confirmed) < judgedWithin {
		c.confirmed = time.Time{} // the relay never really took the source
	}
	p.remove(c, now)
	if f.Replaced && !p.replacedItself(c) {
		p.act(Action{Kind: Stop, Reason: Replaced, Conn: c})
		return
	}
	if p.roster.News(c.Relay, p.millis(c.dialled), p.millis(now)) {
		text := "lost a relay, or cannot reach it; still trying"
		if f.Shared {
			text = "another sender has this source's name; waiting to take over"
		}
		p.act(Action{Kind: Log, Level: slog.LevelWarn, Conn: c, Text: text, Err: f.Err})
	}
	if p.roster.Failed(c.Relay, p.millis(c.dialled), p.millis(now), f.TurnedAway); f.Retry > 0 {
		p.roster.Rest(c.Relay, p.millis(now.Add(f.Retry)))
	}
	if p.barred = without(p.barred, c.Relay); f.Barred {
		p.barred = append(p.barred, c.Relay)
	}
	if p.nextDial = now; !f.Rejected || slices.ContainsFunc(p.conns, (*Conn).works) { // one that is cut off still takes the token
		return
	}
	// A second rejection by one relay means that the others have had their turn. But a token
	// that a relay has taken is sound, unless several say otherwise. One that asked for the channel has no quarrel with the token.
	again := slices.Contains(p.rejecters, c.Relay)
	if !again {
		p.rejecters = append(p.rejecters, c.Relay)
	}
	if again && (!p.connected || !c.announced.IsZero()) || len(p.rejecters) >= move.Quorum(p.roster.Len()-len(p.barred)) {
		p.act(Action{Kind: Stop, Reason: Refused, Conn: c, Err: f.Err})
	}
}

// replacedItself reports whether another of the publisher's connections may have taken the name from
// c. Two URLs can lead to one relay, and an announcement can arrive after its connection was given up.
func (p *Policy) replacedItself(c *Conn) bool {
	p.past = without(p.past, c)
	working := later(c.announced, c.gauge.received.Add(-passedOn)) // it still had the name then
	other := find(slices.Concat(p.conns, p.past), func(other *Conn) bool {
		return !other.Yields() && !other.announced.IsZero() && (other.confirmed.IsZero() || other.confirmed.After(working))
	})
	p.past = without(p.past, other) // it can do so only once
	return other != nil
}

// leave gives up a connection that is not needed, unless it has the finish to announce first.
func (p *Policy) leave(c *Conn, now time.Time) {
	if !c.owesFinish() {
		p.remove(c, now)
	}
}

func (p *Policy) remove(c *Conn, now time.Time) {
	if p.act(Action{Kind: HangUp, Conn: c}); !c.confirmed.IsZero() {
		p.rejecters = nil
	}
	c.over, c.since, p.conns, p.past = true, now, without(p.conns, c), append(p.past, c)
	p.past = slices.DeleteFunc(p.past, func(old *Conn) bool { return now.Sub(old.since) > inTransit })
	if p.current == c {
		p.current = nil
	}
}

// dial opens the next connection if that is due, and returns when to look again.
func (p *Policy) dial(now time.Time) (again time.Time) {
	if now.Before(p.nextDial) {
		return p.nextDial
	}
	sides, bypasses := p.sides(), p.wantsBypass(now)
	// What is known outlasts a move, which most likely ends on the same side.
	maps.DeleteFunc(p.needless, func(_, side string) bool { return len(sides) > 0 && !slices.Contains(sides, side) })
	if bypasses {
		sides = nil
	}
	// Two connections to one relay would replace each other. One that drains takes no more, and the only address may be a balancer's.
	relay, retry := p.roster.Take(p.millis(now), func(relay string) bool {
		return len(sides) > 0 && p.needless[relay] != "" || slices.ContainsFunc(p.conns, func(c *Conn) bool {
			return c.Relay == relay && (c.state != draining || p.roster.Len() > 1)
		})
	})
	if relay == "" {
		if retry >= move.Never {
			return time.Time{}
		}
		return p.zero.Add(time.Duration(retry) * time.Millisecond)
	}
	c := &Conn{p: p, Relay: relay, dialled: now, moved: p.connected, served: sides, bypasses: bypasses}
	c.Leaving = p.leaving(bypasses)
	c.troubled, c.delivered = p.troubled, p.delivered(now, len(sides) > 0 || now.Sub(p.cutAt) < Budget)
	if bypasses {
		c.troubled = now
	}
	if p.conns, p.nextDial = append(p.conns, c), now.Add(dialStagger); len(sides) > 0 {
		p.nextDial = now.Add(sideStagger)
	}
	p.act(Action{Kind: Dial, Conn: c})
	return p.nextDial
}

func find(conns []*Conn, match func(*Conn) bool) *Conn {
	if i := slices.IndexFunc(conns, match); i >= 0 {
		return conns[i]
	}
	return nil
}

func without[T comparable](items []T, item T) []T {
	return slices.DeleteFunc(items, func(other T) bool { return other == item })
}

// earlier returns the earlier of two deadlines, where the zero time means none.
func earlier(a, b time.Time) time.Time {
	if b.IsZero() || !a.IsZero() && a.Before(b) {
		return a
	}
	return b
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
