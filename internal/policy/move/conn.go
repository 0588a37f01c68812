package move

import "slices"

const (
	// DialTimeout is long, so that a handshake that is merely slow is left to finish:
	// starting it again would throw away the work of a relay that is already too busy.
	DialTimeout Time = 10_000
	// SilenceLimit is how long a silent connection is kept: a new one finds a
	// healed path sooner than the old one's retransmissions would.
	SilenceLimit Time = 3000
	// A crowd keeps one for a millisecond for each of its viewers, up to crowdsSilenceLimit.
	crowdsSilenceLimit Time = 12_500

	// quickDial is as long as a relay lets a viewer's handshake queue.
	quickDial Time = 2000
	// silenceGrace is how long a relay may stay quiet past its own promise.
	silenceGrace Time = 200
	// maxSlack bounds what a relay that is often late adds to that. With the move
	// itself, a viewer must still stay within a second of its usual time.
	maxSlack Time = 450
	// A word that is this late was held up by an outage of the relay, the line or this process.
	outage Time = 1000
	// Playback must resume within resumeWithin of a death. A move is allowed
	// moveTime of that, twice the quickest handshake, and a millisecond in its
	// neighbours' queues for each queuedPerMilli viewers who move with it.
	resumeWithin, moveTime, queuedPerMilli Time = 3000, 250, 160
	// answerGrace is how long a relay may take over a question, besides the round trip, and
	// suspectGrace how long one may that its neighbour has stopped hearing.
	answerGrace, suspectGrace Time = 500, 50
	// maxRoundTrip is the most of an answer's delay that is put down to the path.
	maxRoundTrip Time = 300

	// A relay is asked for its clock this often, for drift. Its answer also names its neighbours.
	clockRefresh Time = 30_000
	// idleRefresh replaces that while it has requests but promises nothing, as on a state
	// track, because a browser has no other way to see a WebSocket die.
	idleRefresh Time = 1000
	// darkRefresh replaces that in a crowd whose relay has said that it has no groups.
	darkRefresh Time = 4000
	// While the clock is loose it is asked again up to looseTries times: at once, and then after doubling waits.
	looseTries      = 3
	looseWait  Time = 500
)

// conn is a connection to one relay.
type conn struct {
	p       *Policy
	id      int
	relay   string
	dialled Time
	legs    []*leg

	borrowed   bool // it is on QUIC, which is not the viewer's own transport
	toldParked bool // the relay believes that a successor stands ready

	up, closed bool
	heard      Time // when a notice last came
	fed        Time // and bytes of a group
	asked      Time // when the open question was sent; Never if there is none
	answers    int
	answered   Time // when the last one came
	refresh    Time
	roundTrip  Time

	silent    bool
	expired   bool // it has been silent for so long that a new dial may replace it
	absent    bool // its dial found no relay, which is not a refusal
	free      bool // the gate did not count its dial
	suspected Time // when a neighbour said that it had stopped hearing the relay; Never once it answers
	alarmed   Time // when it last said that of another
	slack     Time // see spoke
	restored  Time // when the last outage ended
	tardy     Time // see leg.excuse
	draining  bool
	whole     bool // by its last answer, the relay reaches the whole mesh

	crowd    Time // how many viewers the relay has
	crowded  bool // its last group came with the advice to keep a spare
	siteFull Time // when it last said that its neighbours have no room, unless it has taken that back
	name     string
	near     []Neighbour
}

func (p *Policy) dial(a Action) *conn {
	p.gate.opened++
	c := &conn{
		p: p, id: p.gate.opened, relay: a.Relay, borrowed: a.Borrow, dialled: p.now, heard: p.now, fed: p.now,
		asked: Never, refresh: Never, roundTrip: maxRoundTrip, suspected: Never, alarmed: longAgo, restored: longAgo, tardy: longAgo, siteFull: longAgo,
	}
	p.conns = append(p.conns, c)
	a.Kind, a.Conn, a.Hurry, a.Repeat = Dial, c.id, a.Purpose == ToMove && p.gate.dials == 1, p.gate.repeat(p.now)
	p.act(a)
	return c
}

func (c *conn) usable() bool { return !c.silent && !c.draining }

func (c *conn) handle(e Event) {
	p := c.p
	switch e.Kind { //nolint:exhaustive // the rest are about requests
	case Up:
		c.up, c.asked = true, p.now
	case Down:
		if c.fail(e.Cause, e.Retry); !p.gate.newcomer() {
			break // they keep room for movers
		}
		for _, full := range e.Near {
			p.passOver(full.Relay, p.gate.askAt(c.relay))
		}
	case Heard:
		c.heard = p.now
	case Clock:
		c.clock(e)
	case Crowd:
		c.counted(e.Viewers)
	case Draining:
		c.draining = true
	case Referral:
		p.referred(c, e)
	case Alarm:
		if home := p.home; home != nil && c == p.spares.conn && home.guarded() {
			if c.alarmed = p.now; e.Shed {
				home.relieve()
				break
			}
			home.suspected = min(home.suspected, p.now)
			if home.ask(); e.Retry > 0 {
				p.gate.failed(c.relay, Full, e.Retry, p.now, p.now)
			}
		}
	}
}

// counted takes the size of the relay's audience. A viewer is in the largest crowd that it waits with.
func (c *conn) counted(viewers int) {
	p := c.p
	if c.crowd = min(Time(viewers), largestCrowd); p.plans.playedAt == nil || len(c.legs) > 0 && c.crowd > p.gate.crowd {
		p.gate.crowd = c.crowd
	}
}

func (c *conn) clock(e Event) {
	p := c.p
	if c.asked == Never {
		return
	}
	if c.counted(e.Viewers); c.answers == 0 {
		if p.handshake == 0 {
			p.handshake = calmPatience
		}
		p.handshake = min(p.handshake, max(p.now-c.dialled, 1))
	}
	c.roundTrip, c.asked, c.answered = min(c.roundTrip, p.now-c.asked), Never, p.now
	if c.refresh = p.now + clockRefresh; c == p.spares.conn {
		c.refresh = p.now + c.keepAlive()
	}
	if e.Loose && c.answers < looseTries {
		c.refresh = p.now + doubled(looseWait, c.answers, Never) - looseWait
	}
	c.answers, c.whole, c.suspected = c.answers+1, e.Whole, Never
}

// ask asks for the relay's clock, unless a question is open. The answer also proves life.
func (c *conn) ask() {
	if c.up && c.asked == Never {
		c.asked, c.toldParked = c.p.now, c.guarded()
		c.p.act(Action{Kind: Ask, Conn: c.id, Parked: c.toldParked, Name: c.broughtSuccessor()})
	}
}

// fail takes the wait that a refusal asked for, or 0.
func (c *conn) fail(cause Cause, retry Time) {
	p, closing := c.p, Action{Cause: cause}
	c.absent = !c.up && (cause == Gone || cause == Silent || cause == Lost) // a browser is told no more than that
	// No room for a spare or a planned move says nothing of room for a forced one.
	if closing.Optional = len(c.legs) == 0 && (c == p.spares.conn || c == p.plans.to); !closing.Optional {
		closing.News = p.roster.News(c.relay, c.dialled, p.now)
		p.gate.failed(c.relay, cause, retry, c.dialled, p.now)
		gone := cause == Gone && !c.up
		if gone && !c.free {
			p.gate.refund(p.now)
		}
		// A connection that breaks after long silence was reset by a machine that is back.
		if gone || cause == Lost && c.expired && !c.free {
			p.gate.restart(c.relay)
		}
	}
	for _, l := range slices.Clone(c.legs) {
		l.sub.lost(l, cause)
	}
	c.close(closing)
}

// relieve leaves a relay before another has brought a group. Otherwise it would send its next burst to all who were leaving.
func (c *conn) relieve() {
	for _, l := range slices.Clone(c.legs) {
		l.sub.lost(l, Gone)
	}
	c.close(Action{Cause: Unused})
}

// close ends a connection that has no legs left.
func (c *conn) close(a Action) {
	p := c.p
	c.closed, p.conns = true, without(p.conns, c)
	if p.home == c {
		p.home = nil
	}
	a.Kind, a.Conn = Close, c.id
	p.act(a)
}

// spoke learns how far past its promises the relay's word arrives. On a crowded
// relay it queues behind the burst, and viewers who took that for a death would
// all dial other relays, and so make those late too. An outage teaches nothing,
// and nor does the backlog behind it: no patience would have covered it.
func (c *conn) spoke(promise Time) {
	switch now := c.p.now; {
	case promise == Never:
	case now-promise > outage:
		c.restored = now
	case now-c.restored > outage:
		c.slack = min(max(2*(now-c.quietSince(promise)), c.slack*63/64), maxSlack)
	}
}

// quietSince returns when the silence before a late word began. One that follows another track's has
// waited behind bytes, which is no silence. The first of a burst counts whole: its own bytes can overtake it.
func (c *conn) quietSince(promise Time) Time {
	if slices.ContainsFunc(c.legs, func(l *leg) bool { return l.promise > c.p.now && l.vouched+lineGap > promise }) {
		return max(promise, c.fed)
	}
	return promise
}

// check judges whether the relay is silent, and returns when to check again.
func (c *conn) check() Time {
	p := c.p
	limit := c.dialled + p.dialLimit() // the search's patience covers a first answer
	if c.expired = false; c.up {       // a handshake that has queued for nearly that long is not thrown away as it ends
		limit = max(limit, c.asked+maxRoundTrip+answerGrace)
	}
	if c.answers > 0 {
		refresh := c.keepAsking()
		due := c.silentAt()
		if c.silent = p.now >= due; !c.silent {
			return min(due, refresh)
		}
		// A relay that has restarted can say so only in answer to a packet. A crowded one is more
		// likely behind, and has no use for a question from each viewer, or for their new handshakes.
		if at := due + c.crowd/firstSpacing; p.now < at {
			return at
		}
		if !c.witnessed() {
			c.ask()
		}
		limit = due + min(max(SilenceLimit, c.crowd), crowdsSilenceLimit)
	}
	if p.now < limit {
		return limit
	}
	// A crowd can't afford to dial often, but a relay that wakes finds those who waited at no cost.
	if p.plans.playedAt != nil && p.gate.inCrowd() && len(c.legs) > 0 {
		c.silent, c.expired = true, true
		return Never
	}
	c.fail(Silent, 0)
	return Never
}

// dialLimit is how long a dial may take. A QUIC handshake that has waited out a relay's pause takes
// that for the round trip, and then stalls three times as long on one lost packet. So a viewer that
// knows its relays to be quick and not crowded starts afresh, in time to find one that has woken.
func (p *Policy) dialLimit() Time {
	if p.plans.playedAt == nil {
		return DialTimeout
	}
	return min(quickDial+4*p.handshake+p.gate.crowd, DialTimeout)
}

// keepAsking asks for the clock if that is due, and returns when it next is.
func (c *conn) keepAsking() Time {
	at := c.refresh
	if len(c.legs) > 0 && c.promise() == Never {
		idle := idleRefresh
		if c.crowd >= leastCrowd && !slices.ContainsFunc(c.legs, func(l *leg) bool { return l.verdict == "" }) {
			idle = darkRefresh
		}
		at = min(at, max(c.answered+idle, c.heard+idle, c.p.gate.askAt(c.relay)))
	}
	for _, l := range c.legs {
		at = min(at, l.checkUp())
	}
	if c.p.now >= at {
		c.ask()
	}
	if c.asked != Never {
		return Never
	}
	return at
}

// promise returns by when the relay has said that it will speak.
func (c *conn) promise() Time {
	due := Never
	for _, l := range c.legs {
		due = min(due, l.promise)
	}
	return due
}

// lastHeard counts any bytes: on a slow line a notice waits behind a group.
func (c *conn) lastHeard() Time { return max(c.heard, c.fed) }

// silentAt returns when the relay will have been quiet for too long.
func (c *conn) silentAt() Time {
	p, heard, promise := c.p, c.lastHeard(), c.promise()
	answer := c.asked + c.roundTrip
	if c.asked < heard+framePause || !slices.ContainsFunc(c.legs, (*leg).streamsFar) {
		answer += answerGrace
	}
	due := max(min(promise, answer), heard)
	if due == Never {
		return Never
	}
	slack := c.slack
	switch {
	case c.crowd < leastCrowd && heard < due: // else its words may be waiting behind its bytes
		slack = min(slack, max(c.leaveBy()-due-silenceGrace, 0))
	case c.crowd >= leastCrowd && !slices.ContainsFunc(c.legs, (*leg).slowToMove):
		slack = max(slack, min(c.crowd/firstSpacing, maxSlack)) // the crowd's handshakes would take longer than this
	}
	// It may have died just after it was last heard, and a move has to end in time.
	due = min(due+silenceGrace+slack, max(heard+p.timeToLeave(), due+silenceGrace/2))
	if c.suspected != Never { // two witnesses need no grace
		answerBy := max(c.suspected, heard) + c.roundTrip + suspectGrace
		if heard < c.suspected {
			answerBy = min(answerBy, max(c.suspected, promise))
		}
		due = min(due, answerBy)
	}
	return max(due, p.awake)
}

// timeToLeave is how long after a relay's death a move may begin, to end in time.
func (p *Policy) timeToLeave() Time {
	return resumeWithin - moveTime - 2*p.handshake - p.gate.crowd/queuedPerMilli
}
