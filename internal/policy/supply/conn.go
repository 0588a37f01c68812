package supply

import (
	"slices"
	"strings"
	"time"
)

const (
	probeInterval = 200 * time.Millisecond
	// silentProbes is how many intervals a relay may leave a probe unanswered.
	// Probes queue behind media, so this is longer than a viewer waits. It is
	// counted in ticks so that a pause of our own does not count.
	silentProbes = 3
	// silentAfter is how long past the round trip it may say nothing. While media comes it speaks every 300 ms.
	silentAfter = 500 * time.Millisecond
	// announceWait is how long a relay that answers probes may take to ask for the channel.
	announceWait = 3 * time.Second
	// subscribeWait is how long the mesh gets to ask a new connection for the last groups.
	subscribeWait = 600 * time.Millisecond
	// catchUp is how long the backlog of a move or a second copy may take to clear.
	catchUp = 10 * time.Second
)

type state uint8

const (
	dialling state = iota // until the relay is known to have the announcement
	up
	cutOff // it works, but only for its own side of a partition
	silent
	draining
)

// Conn is a publisher's connection to one relay.
type Conn struct {
	Relay string
	// Leaving says where a relay that drains is no use: on some sides of a cut, with commas between them, or "1" for anywhere.
	Leaving string

	p       *Policy
	dialled time.Time
	moved   bool // it follows an earlier one
	over    bool
	// served has the sides of a partition that the publisher reached when it was dialled. If there
	// are any, the channel is announced only once the relay has named a side that no other connection has.
	served   []string
	bypasses bool // it is a spare past a link that sheds

	state     state
	since     time.Time
	opened    time.Time
	needed    bool // the channel may be announced
	announced time.Time
	confirmed time.Time // when the relay was first known to have the announcement
	resumed   time.Time // when its latest silence ended
	drains    bool      // its relay does. It counts as cutOff all the same while it is the last on its side
	drained   bool
	withdrawn bool

	// Probing.
	nextTick   time.Time
	question   uint64 // the probe that the next step waits for; subscribing to notices counts as 0
	answered   uint64 // above the last probe that was answered
	farewell   uint64 // the probe that follows its last groups
	confirming bool   // a probe has followed the announcement
	waited     int    // ticks since the question
	overdue    bool   // the relay counts as silent
	answer     Answer // the last
	rtt        time.Duration

	sideState
	copyState
}

// Answer is a relay's answer to a probe.
type Answer struct {
	Probe   uint64
	CutOff  bool          // the relay is cut off from part of the mesh
	Side    string        // the part that it reaches, whose name begins with the number of its relays
	SideAge time.Duration // how long that has been so; 0 if it doesn't say
	RTT     time.Duration // the transport's smoothed round trip
}

func (c *Conn) works() bool { return c.state == up || c.state == cutOff }

// Yields reports whether the connection is only a further copy, which must not replace a source of the same name.
func (c *Conn) Yields() bool { return len(c.served) > 0 || c.bypasses }

// Up says that the connection is open, and has subscribed to notices.
func (c *Conn) Up(now time.Time, rtt time.Duration) {
	c.opened, c.nextTick, c.rtt, c.gauge = now, now.Add(probeInterval), rtt, newGauge(now)
	if len(c.served) == 0 {
		c.need()
	} else {
		c.ask(now) // only an answer names the side
	}
}

func (c *Conn) need() {
	c.needed = true
	c.p.act(Action{Kind: Announce, Conn: c})
}

// Down says that the dial or the connection has failed.
func (c *Conn) Down(now time.Time, f Failure) {
	if !c.over {
		c.p.down(c, f, now)
	}
}

// Announcing comes just before the channel is announced, and Announced after. In between, the relay may already have it.
func (c *Conn) Announcing(now time.Time) {
	if c.announced, c.behind = now, c.moved; c.moved {
		c.p.excused = now.Add(catchUp)
	}
}

// Announced follows Announcing, so that the probe which confirms it goes ahead of any backlog.
func (c *Conn) Announced(now time.Time) {
	c.confirming = true
	c.ask(now)
}

// Heard says that the relay is getting media.
func (c *Conn) Heard(now time.Time) { c.gauge.heard = now }

// Answered takes the answer to a probe.
func (c *Conn) Answered(now time.Time, a Answer) {
	c.Heard(now)
	c.answered, c.rtt = max(c.answered, a.Probe+1), a.RTT
	c.gauge.answered(now, a.Probe, c.unsent() > 0)
	if a.Probe > 0 {
		c.answer = a
	}
}

// ChangedSide says what the answer to the next probe will.
func (c *Conn) ChangedSide(now time.Time, side string, isCutOff bool) {
	if c.over || !c.works() {
		return
	}
	next := up
	if c.answer.Side, c.answer.CutOff = side, isCutOff; isCutOff {
		next = cutOff
	}
	c.p.changed(c, next, side, now)
}

// Draining says that the relay is shutting down.
func (c *Conn) Draining(now time.Time) {
	if !c.over {
		c.drains = true
		c.p.settleDrain(c, now)
	}
}

// Drained says whether a closing publisher has sent all that the relay has asked for, or is about to.
func (c *Conn) Drained(drained bool) { c.drained = drained }

// Departed says that the relay has told the mesh of the channel's end.
func (c *Conn) Departed(now time.Time) {
	if !c.over {
		c.p.finisher = later(c.p.finisher, c.announced)
		c.p.remove(c, now)
	}
}

// owesFinish reports whether the publisher is closing, and this may be the latest of its connections that the mesh hears of.
// Its loss would then pass for the crash of a new process, and outrank a finish elsewhere.
func (c *Conn) owesFinish() bool {
	return !c.p.closed.IsZero() && !c.announced.IsZero() && (c.confirmed.IsZero() || c.confirmed.After(c.p.finisher))
}

func (c *Conn) ask(now time.Time) {
	c.question, c.waited = c.mark(now), 0
	c.p.act(Action{Kind: Ask, Conn: c, Probe: c.question})
}

// step probes the relay and judges its state. When the publisher closes, it announces the end.
func (c *Conn) step(now time.Time) {
	if c.over || c.opened.IsZero() {
		return
	}
	ticked := !now.Before(c.nextTick)
	if ticked {
		c.nextTick, c.waited = now.Add(probeInterval), c.waited+1
	}
	switch {
	case c.answered <= c.question:
		if c.isOverdue(now) {
			c.overdue = true
			c.p.changed(c, silent, c.side, now)
		}
	case !c.needed:
		c.findSide(now)
	case !c.confirming:
		if now.Sub(c.opened) > announceWait {
			c.p.down(c, Failure{Err: errNotAsked}, now)
		}
	case c.drained && !c.withdrawn && (!c.moved || now.Sub(c.announced) > subscribeWait):
		c.withdrawn = true
		c.p.act(Action{Kind: Withdraw, Conn: c})
		c.ask(now)
	default:
		next, side := up, c.answer.Side
		if c.answer.CutOff {
			next = cutOff
		}
		if c.starting() && c.side != "" {
			side = c.side // it has woken, and is most likely where it was
		}
		if c.isTooSlow(now) {
			next = silent
		}
		if c.overdue = false; next != c.state || side != c.side {
			c.p.changed(c, next, side, now)
		}
		if ticked && !c.over {
			c.ask(now)
		}
	}
}

// isOverdue reports whether the relay counts as silent. One that is getting the publisher's own backlog does not.
// At other times one whose probes wait behind media does, since the path to another may be wider.
func (c *Conn) isOverdue(now time.Time) bool {
	if c.confirmed.IsZero() || c.waited < silentProbes-1 {
		return false
	}
	return !now.Before(c.silentAt()) || now.After(c.p.excused) && time.Duration(c.waited-silentProbes)*probeInterval >= c.rtt
}

// isTooSlow reports whether the source's groups have fallen far behind on this connection, though its probes are answered.
func (c *Conn) isTooSlow(now time.Time) bool {
	return c == c.p.current && c.p.roster.Len() > 1 && now.Sub(c.confirmed) > catchUp && slices.ContainsFunc(c.transfers, func(t *Transfer) bool {
		g := &t.group
		return g.Finished && t.unsent() > 0 && now.Sub(g.Written) > max(Budget/2, min(g.Written.Sub(g.Born), Budget)) && c.isPrimary(*g)
	})
}

// silentAt returns when the relay will have said nothing at all for too long, or the zero time.
func (c *Conn) silentAt() time.Time {
	if len(c.gauge.marks) == 0 {
		return time.Time{}
	}
	return later(c.gauge.heard, c.gauge.marks[0].at).Add(silentAfter + c.rtt)
}

// wake returns when to step again.
func (c *Conn) wake(now time.Time) time.Time {
	if at := c.silentAt(); at.After(now) {
		return earlier(at, c.nextTick)
	}
	return c.nextTick
}

// starting reports whether the relay counts no relay on its side, not even itself.
func (c *Conn) starting() bool { return strings.HasPrefix(c.answer.Side, "0-") }

// findSide lets the channel be announced if the relay is on a side that is not served yet.
func (c *Conn) findSide(now time.Time) {
	switch side := c.answer.Side; {
	case slices.Contains(c.served, side) || slices.Contains(c.p.sides(), side):
		c.p.nextDial = now
		c.p.leaveNeedless(c, side, now)
	case c.starting():
		c.p.down(c, Failure{Err: errStarting}, now)
	default:
		// This side may have lost the source before the source's own relay knew of the cut.
		c.found, c.troubled = side, earlier(c.troubled, now.Add(-c.answer.SideAge))
		c.need()
	}
}
