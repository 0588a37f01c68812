package move

import "slices"

const (
	// retryInterval spaces requests to a relay that answers each with a signal.
	retryInterval Time = 1000
	// relayGivesUp is how long after its last group a relay says unavailable. From then on it says nothing of a cut.
	relayGivesUp Time = 6000
	// lineGap is the longest pause in the bytes of a line that is merely slow.
	lineGap Time = 500
	// leastOverdue is how late a long group must be, since 3 s leave it no time anyway.
	leastOverdue Time = 600
	// sendWindow is how long a full relay may take to send a group that has just reached it.
	sendWindow Time = 1600
	// A group that reaches the relay this long after it usually reaches the viewer was late upstream.
	noticeablyLate Time = 50
	// unpunctual is more than a busy relay's timers are late by.
	unpunctual Time = 150
	// usualPause is between the writes of a group of 3 Mbit/s that goes ahead. No shorter one is counted on,
	// but for framePause between frames that are sent as they come.
	usualPause, framePause Time = 300, 80
	// With less than tight of the budget to spare, a move that begins when a group is due can lose it.
	tight Time = 1500
	// checkUpMargin puts a check-up's answer after the last death that it must rule out.
	checkUpMargin Time = 100
)

// leg is a subscription's claim on one relay.
type leg struct {
	sub    *subscription
	conn   *conn
	opened Time

	proven   bool  // it has brought a group, and not failed since
	answered Time  // when the relay first showed life
	cutOff   Time  // when it said that it has no path; Never if it has not
	siteCut  bool  // and that its neighbours have none
	overdue  bool  // see judgeDelay
	excused  Time  // until then a delay is not its own
	upstream Time  // nor until then, if its word that the source is late is to be believed
	checked  bool  // its relay was asked whether it is cut off, when it said unavailable
	behind   bool  // its relay has said that a link sheds the track
	verdict  Cause // why it ended the last request, until a group comes
	retry    Time  // when to ask, while there is no request

	request
}

// request is one moq-lite subscription. A leg asks again when the relay ends it.
type request struct {
	asking    bool
	sent      Time
	bounded   bool // it names a start group
	spoken    bool // the relay has said something of the track
	sourced   bool // by its last sign of life, it has a source
	streams   bool // it sends frames as they are made
	promise   Time
	floor     uint64 // the relay is done with the groups below
	owes      bool   // it has vouched for a group that has not all come
	owedSince Time   // and when
	had       Time   // since when it has had a group that is wanted, by its signs of life; Never if it has not said
	vouched   Time   // when it last vouched for one
	written   Time   // and when it wrote that; Never if that was for an earlier group
	expects   Time   // when to ask whether it lives, unless bytes come first
	recheck   Time   // if it lasts until then, an old state that it brought means that the channel is back, or is in force
	changed   Time   // when the latest state that it brought reached the mesh; Never if the relay doesn't say

	bytes int  // of the groups under way
	began Time // when there were first any
	fed   Time // when the last came

	pause, lastPause Time // the longest in those bytes, since the last group and before it
}

func noRequest() request {
	return request{promise: Never, written: Never, had: Never, expects: Never, recheck: Never, changed: Never, fed: longAgo}
}

// doubt returns why another relay should be tried, or "".
func (l *leg) doubt() Cause {
	switch {
	case l.conn.silent:
		return Silent
	case l.cutOff != Never:
		return NoPath
	case l.overdue:
		return Overdue
	case l.verdict == Unavailable:
		return Unavailable
	case l.conn.draining:
		return Leaving
	}
	return ""
}

func (l *leg) doubted() bool { return l.doubt() != "" }

// failing reports whether the leg is doubted for more than its relay's plans.
func (l *leg) failing() bool { return l.doubted() && l.doubt() != Leaving }

// leaving reports whether the viewer means to go, however well the leg does.
func (l *leg) leaving() bool { return l.conn.draining || l.conn == l.sub.p.plans.from }

func (l *leg) handle(e Event) {
	s, now := l.sub, l.sub.p.now
	switch e.Kind { //nolint:exhaustive // the rest are about connections
	case Alive, Opened, Vouched, CutOff, Stay:
		l.notice(e)
	case Behind:
		l.behind = true
		s.p.shedding(l)
	case Changed:
		l.changed = e.At - e.Age
	case Bytes:
		l.progress(e)
	case Reset:
		l.owes, l.excused = false, max(l.excused, now+s.period) // its source failed, or the line is slow
	case Group:
		l.owes, l.floor, l.pause, l.lastPause = false, max(l.floor, e.Seq+1), 0, l.pause
		s.crossing.crossed(l)
		l.written, l.had = Never, Never
		s.arrived(l, e)
	case Closing:
		l.promise, l.answered = Never, min(l.answered, now)
	case Over:
		l.over(e.Cause, e.Retry)
	}
}

// progress takes bytes that go ahead for a sign of life. When they stop the source may have
// stalled, so the relay is only asked: but its death then shows before the group is due.
func (l *leg) progress(e Event) {
	if l.bytes == 0 {
		l.began = e.At
	}
	l.pause = max(l.pause, e.Age)
	if e.Bytes == 0 {
		l.expects = Never
	} else if e.At > l.fed {
		l.expects = e.At + max(l.pause, l.lastPause, l.leastPause())*3/2
	}
	l.bytes, l.fed, l.conn.fed = e.Bytes, e.At, max(l.conn.fed, e.At)
	l.sub.p.jam.fed = max(l.sub.p.jam.fed, e.At)
}

func (l *leg) leastPause() Time {
	if l.streamsFar() {
		return framePause
	}
	return usualPause
}

func (l *leg) notice(e Event) {
	s, now, promised := l.sub, l.sub.p.now, l.promise
	l.conn.spoke(promised)
	l.answered, l.spoken, l.promise = min(l.answered, now), true, Never
	if e.Promise != 0 {
		l.promise = e.Promise
	}
	if e.Period != 0 {
		s.period, s.periodTold = e.Period, true
	}
	if e.Full {
		l.conn.siteFull = now
	} else if e.Kind == Alive || e.Kind == Vouched {
		l.conn.siteFull = longAgo
	}
	switch e.Kind { //nolint:exhaustive // the rest only promise
	case CutOff:
		l.cutOff, l.siteCut = min(l.cutOff, now), e.Site
	case Stay:
		l.cutOff = Never
	case Opened:
		if l.streams = !e.Held; e.Held && l.promise != Never {
			l.excused = max(l.excused, l.promise+lineGap)
		}
	case Vouched:
		if !l.owes {
			l.owedSince = now
		}
		l.owes, l.vouched, l.conn.crowded = l.owes || e.Seq >= l.floor, now, e.Spare
		if l.streams = false; e.Seq >= l.floor {
			l.written = e.At
		}
		if l.conn.crowd >= leastCrowd && l.promise != Never { // the relay knows how much lateness its crowd should sit out
			l.excused = max(l.excused, l.promise+silenceGrace/2)
		}
	case Alive:
		l.excuse(e, promised)
		l.sourced = !e.Held
		// A relay that is only holding the request says nothing against one that has given up.
		outweighed := e.Held && s.anyLeg(func(other *leg) bool { return other.verdict == Unavailable })
		l.proven = l.proven || s.sparse && l.verdict == "" && !outweighed
		if !l.proven && l.fed == longAgo && e.Seq >= max(s.next, 1) {
			l.expects = min(l.expects, now+lineGap) // it has a group to send
		}
	}
}

// excuse takes in a sign of life, which names the relay's newest group and says since when
// it has had it. One that was written long after it was promised excuses nothing: a relay
// that cannot run its timers cannot read its links either. Without a crowd to make it late, its
// other signs about this period are not believed either.
func (l *leg) excuse(e Event, promised Time) {
	switch had := e.At - e.Age; {
	case e.At-promised > unpunctual:
		if l.conn.crowd < leastCrowd {
			l.conn.tardy = l.sub.p.now
		}
	case l.promise == Never:
	case e.Seq < max(l.sub.next, l.floor):
		l.upstream = max(l.upstream, l.promise+sendWindow)
	case had > l.sub.usualArrival()+noticeablyLate:
		l.had = min(l.had, had) // later groups excuse nothing more
		l.upstream = max(l.upstream, l.had+sendWindow)
	}
}

// over ends the request for the relay's reason, and plans what follows.
func (l *leg) over(cause Cause, retry Time) {
	s := l.sub
	if cause == Full && retry <= busySite && l.conn.borrowed && len(s.legs) == 1 && !slices.ContainsFunc(l.conn.legs, (*leg).playing) {
		l.conn.fail(cause, retry) // there may be room on the viewer's own transport, which costs the relay less
		return
	}
	if cause != Unavailable && cause != Ended && cause != Renumbered && cause != TooLong {
		s.p.gate.failed(l.conn.relay, cause, retry, l.sent, s.p.now)
		s.lost(l, cause)
		return
	}
	l.verdict, l.proven, l.answered = cause, false, min(l.answered, s.p.now)
	s.noSource = s.noSource || cause == Unavailable && (!s.urgent || l.wouldHaveHeardOfCut())
	if cause == Unavailable && !l.checked && s.mayBeCutOff() {
		l.checked, l.conn.whole = true, false
		l.conn.ask()
	}
	// A relay holds a request that it cannot serve yet, so this rarely waits.
	l.retry = l.sent + s.jittered(retryInterval)
	l.unsubscribe()
	s.told(l, cause)
}

// seesNoSource reports whether a relay that reaches the whole mesh has no groups. It will have them as soon as any other.
func (l *leg) seesNoSource() bool {
	return l.checked && l.verdict == Unavailable && l.conn.whole && !l.conn.silent
}

// wouldHaveHeardOfCut reports whether the request was open at the viewer's own relay before that gave up on the track.
func (l *leg) wouldHaveHeardOfCut() bool {
	return l.spoken && l.conn.relay == l.sub.lastRelay && l.sent < l.sub.lastBorn+relayGivesUp
}

func (l *leg) unsubscribe() {
	if l.asking {
		l.request = noRequest()
		l.sub.p.act(Action{Kind: Unsubscribe, Sub: l.sub.id, Conn: l.conn.id})
	}
}

func (l *leg) close() {
	l.unsubscribe()
	l.conn.legs, l.sub.legs = without(l.conn.legs, l), without(l.sub.legs, l)
}

// step does what is due on this leg, and returns when to step again.
func (l *leg) step() Time {
	s, c, p := l.sub, l.conn, l.sub.p
	// Without the clock, an open group would come before the notice that dates it.
	if !c.up || s.early && c.answers == 0 {
		return Never
	}
	if p.now >= l.recheck {
		s.offAir = false
		l.unsubscribe()
	}
	if !l.asking {
		if at := max(l.retry, s.lineFreeAt()); p.now < at {
			return at
		}
		start := s.start()
		l.asking, l.sent, l.bounded, s.asked = true, p.now, start != 0, p.now
		p.act(Action{Kind: Subscribe, Sub: s.id, Conn: c.id, Seq: start})
		if l.answered == Never {
			c.ask()
		}
	}
	if c.asked == Never {
		l.answered = min(l.answered, p.now)
	}
	if p.now >= l.expects {
		if l.expects = Never; !l.owes && !c.witnessed() {
			c.ask()
		}
	}
	return min(l.judgeDelay(), l.expects, l.recheck)
}

// judgeDelay decides whether the relay is sitting on a group, and returns when to look again.
//
// One that stops in the middle of a group that it has whole has frozen. One that hardly
// runs can keep its promises and still send nothing, so whatever it promises, it has only
// until a move would just be in time. A slow source makes every relay late alike, and a
// slow line would get slower, so each of those puts the limit off.
func (l *leg) judgeDelay() Time {
	s, p, limit := l.sub, l.sub.p, Never
	switch {
	case l.promise == Never:
	case l.owes && l.bytes > 0:
		limit = l.owedSince + lineGap // the notice may overtake the last bytes, after a long hold
	case l.proven && s.period != 0 && !s.sparse:
		limit = s.usualArrival() + max(p.timeToLeave()-s.period, leastOverdue)
		if l.owes && l.conn.crowd < leastCrowd { // it has announced a group, and sent none of it
			limit = min(limit, l.owedSince+leastOverdue)
		}
		if limit = max(limit, l.excused); l.conn.tardy < s.usualArrival() {
			limit = max(limit, l.upstream)
		}
		// In a crowd lateness alone starts no handshake, until a move would only just be in time.
		if l.conn.crowd >= leastCrowd && !l.conn.guarded() {
			limit = max(limit, l.conn.leaveBy())
		}
	}
	limit = max(limit, l.conn.fed+lineGap, p.awake)
	if l.overdue = p.now >= limit; l.overdue {
		s.waitedInVain = true
		return Never
	}
	return limit
}

// checkUp returns when to ask whether the relay lives. With a tight budget or a slow move, a death
// that shows only when the group is due costs that group. The next one makes up for a late
// death in time, so one question rules out an early one. That is cheaper than less
// patience, which would cost dials.
func (l *leg) checkUp() Time {
	s := l.sub
	early := l.promise + s.period - resumeWithin
	if l.promise == Never || s.budget-s.period >= tight && !l.slowToMove() || l.conn.lastHeard() >= early || early >= l.promise {
		return Never
	}
	if l.needsLead() && l.conn.lastHeard() < early-lineGap {
		early -= lineGap
	}
	return early + checkUpMargin
}

func (s *subscription) legAt(c *conn) *leg {
	return find(s.legs, func(l *leg) bool { return l.conn == c })
}

func (s *subscription) anyLeg(match func(*leg) bool) bool { return slices.ContainsFunc(s.legs, match) }
