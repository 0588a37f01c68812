package move

import "slices"

const (
	// A new leg gets this long to answer, and again to bring a group that is due,
	// before more relays are tried. Silence or a cut may well have hit a whole site;
	// after a crash, a slow answer more likely means that everybody is moving.
	urgentPatience, calmPatience, maxPatience Time = 200, 700, 5000
	// Outside a crowd, dials that have no answer go round the whole list in this time.
	longestRound Time = 2400
	// A relay that is asked for a track can need this long to find that it is cut off from it.
	cutKnownAfter Time = 1500
	// A first group may take a whole group's time, if nobody was watching.
	joinPatience Time = 3000
	// A sweep begins this long before a viewer would say unavailable, or when a relay does.
	// Its three waves, sweepPatience apart, then leave the last one time to bring a group.
	lastCall, sweepPatience Time = 2000, 400

	// A dial to another site gets a millisecond for each farPerMilli of the crowd. That relay is more likely busy with the rest than dead.
	farPerMilli = 10

	// The first tries of an urgent search go in waves of 1, 2 and 4, and on in fours through a longer
	// list. Later ones, and all those of a calm search, are paced: from firstPace, doubling to maxPace.
	urgentTries, largestWave      = 7, 4
	firstPace, maxPace       Time = 250, 30_000
	maxLegs                       = urgentTries + 1
	// A sweep that found nothing makes an outage likely, so its pace starts this many doublings on.
	sweptDoublings = 4
)

// search is the part of a subscription that finds a relay that works. It starts
// when every leg is lost or doubted, and ends when one brings a group.
type search struct {
	searching    bool
	urgent       bool // a relay went silent or was cut off
	cut          bool // one said that it was cut off
	noSource     bool // one gave up on the track, and no silence can have hidden a cut
	sweep        bool // the channel seems to be off the air, which only other sites can disprove
	offAir       bool // a relay has said so of a state track
	waitedInVain bool // a relay sat on a group
	tries        int
	lastTry      Time
	contested    Time     // since when copies have shared the line
	contests     int      // how often they have
	renumbered   Time     // when a relay first said that
	triedAt      []int    // open connections that had answered when they were tried
	rejecters    []string // relays that reject the token
	takerHeard   Time     // when a relay that took it was last heard, of those given up for their silence
}

func noSearch() search {
	return search{lastTry: longAgo, contested: Never, renumbered: Never, takerHeard: longAgo}
}

// quickTries returns how many tries go in waves. A silence or a cut may have spared only the last
// relay of a list, but a channel that is off the air must not send every viewer round it.
func (s *subscription) quickTries() int {
	if s.urgent {
		return max(urgentTries, s.p.roster.Len())
	}
	return urgentTries
}

// settlesAt returns when l may end the search. A relay speaks of a track of events, and sends old ones, before it knows that it is cut off too.
func (s *subscription) settlesAt(l *leg) Time {
	if s.cut && s.sparse && !s.state {
		return l.answered + cutKnownAfter
	}
	return longAgo
}

// keep ends the search with l as the only leg.
func (s *subscription) keep(l *leg) {
	for _, left := range slices.Clone(s.legs) {
		if left != l {
			left.close()
			s.bringChannel(left, l.conn)
		}
	}
	if s.searching {
		s.p.act(Action{Kind: Settle, Sub: s.id, Conn: l.conn.id})
	}
	s.search = noSearch()
	s.p.settle(l.conn)
}

// bringChannel sends the channel's other tracks after one that has left a relay. State tracks
// simply move: no group of theirs is ever overdue, so they would keep a connection to a starved
// relay. If the relay failed this track, other media ask the new one too, before they are overdue themselves.
// Events are never overdue, so they follow media that it has failed: their source may have stalled there.
func (s *subscription) bringChannel(left *leg, to *conn) {
	for _, l := range slices.Clone(left.conn.legs) {
		other := l.sub
		if s.state || other.channel != s.channel || !l.proven || !other.state && !left.failing() {
			continue
		}
		if other.state || other.sparse && !s.sparse {
			l.close()
		}
		if other.legAt(to) == nil {
			other.try(to)
		}
	}
}

// seek tries more relays if no leg gives hope, and returns when to look again.
func (s *subscription) seek() Time {
	p, pending := s.p, 0
	for _, l := range s.legs {
		if l.doubted() {
			s.doubt(l)
		} else {
			pending++
		}
	}
	hope, again := longAgo, s.deadline-lastCall
	if p.now >= again {
		s.sweep, again = s.sweep || !s.state && !s.healthy(), Never
	}
	for _, l := range s.legs {
		if l.doubted() {
			continue
		}
		if s.restful() && l.proven && !l.leaving() && (s.searching || s.deadline != Never || len(s.legs) > 1) {
			s.deadline = Never // no group need come to say that all is well
			if at := s.settlesAt(l); p.now < at {
				return at
			}
			s.keep(l)
			return p.now
		}
		hope = max(hope, s.patience(l, pending))
	}
	if hope >= Never {
		return again
	}
	connected := s.anyLeg(func(l *leg) bool { return l.answered != Never && !l.conn.silent })
	if s.restful() && s.signalled == "" && s.deadline == Never && !connected {
		s.deadline = p.now + unavailableAfter
	}
	if at := max(hope, s.lastTry+s.pace(connected)); p.now < at {
		if connected && (s.urgent || s.sweep) {
			again = min(again, s.tryAbsent(hope))
		}
		return min(at, again)
	}
	return min(s.sendWave(), again)
}

// tryAbsent dials a relay that has not answered, and returns when to look again. The pace is for relays that have
// said no. One that was only away may be the one that has the channel, above all if it had it last.
func (s *subscription) tryAbsent(hope Time) Time {
	p := s.p
	unpaced := func(c *conn) Time {
		tries, lastTry := s.tries, s.lastTry
		s.try(c)
		s.tries, s.lastTry = tries, lastTry
		return p.now
	}
	// It may have answered another track's dial.
	stay, _ := s.staysUntil()
	if c := find(p.conns, func(c *conn) bool {
		return c.answers > 0 && c.usable() && s.legAt(c) == nil && !slices.Contains(s.triedAt, c.id) && p.now >= stay
	}); c != nil {
		return unpaced(c)
	}
	relay, again := p.roster.takeFrom(p.gate.absent, p.now, func(relay string) Time {
		if relay == s.lastRelay {
			return p.dialAt(relay)
		}
		if p.isNear(relay) {
			return max(p.dialAt(relay), hope, s.nearAt(), stay)
		}
		return max(p.dialAt(relay), hope)
	})
	if relay == "" {
		return again
	}
	return unpaced(s.dial(relay))
}

// doubt starts a search because of l, or makes the one under way more pressing.
func (s *subscription) doubt(l *leg) {
	cause := l.doubt()
	if !s.searching {
		s.p.act(Action{Kind: Doubt, Sub: s.id, Conn: l.conn.id, Cause: cause})
		s.searching, s.tries, s.lastTry = true, 0, s.p.now
		if cause == Overdue {
			s.lastTry = longAgo // no time is left to spread viewers over
		}
	}
	if s.cut = s.cut || cause == NoPath; !s.urgent && (cause == Silent || s.cut) {
		s.urgent = true
		s.p.spreadOut()
	}
	s.sweep = s.sweep || l.verdict == Unavailable && !s.state && !s.healthy()
}

// patience returns until when a leg that is not in doubt makes other relays needless.
// It doubles with each such leg: when several are slow they are more likely busy than
// dead, and more dials would make them busier.
func (s *subscription) patience(l *leg, pending int) Time {
	p := s.p
	wait, quick := doubled(calmPatience, pending-1, maxPatience), max(urgentPatience, p.handshake*5/4)
	switch {
	case s.sweep && s.tries < s.quickTries():
		wait = max(sweepPatience, p.handshake*5/4)
	case s.urgent && s.tries < s.quickTries() && !l.spoken && !p.gate.inCrowd():
		wait = quick // without a crowd, relays that say nothing of the track are not busy
	case s.urgent && l.answered == Never && !p.gate.inCrowd():
		wait = doubled(quick, pending-1, max(longestRound/Time(p.roster.Len()), p.handshake*5/4))
	case s.urgent:
		wait = doubled(quick, pending-1, maxPatience)
	}
	from := max(l.answered, s.due)
	switch {
	case l.proven || l.verdict != "" || l.bytes > 0 || l.conn.answers > 0 && !l.asking:
		return Never
	case l.answered == Never && l.conn == p.spares.conn && len(p.near) > 0 && s.urgent && !s.cut:
		from, wait = l.opened, 0 // it has raised no alarm, so it may be out of reach too
	case l.answered == Never:
		from = max(l.opened, l.sent)
		if p.gate.inCrowd() && len(p.near) > 0 && !p.isNear(l.conn.relay) && l.conn.relay != s.lastRelay {
			wait = max(wait, p.gate.crowd/farPerMilli)
		}
	case s.sweep:
	case s.due == longAgo && !s.urgent && len(s.legs) == 1:
		wait = joinPatience
	case !s.anyLeg(func(l *leg) bool { return l.cutOff != Never }):
		// It lives, and nothing suggests that it is cut off. It may have to fetch the channel.
		wait = max(wait, calmPatience)
	case !l.spoken:
		from = l.answered // a browser hears nothing of a track that its relay cannot reach
	}
	return max(from+wait, p.awake, s.successorPatience(l))
}

// pace returns the least time from one try to the next. While a relay is in touch,
// a channel that nobody can serve must not send every viewer round the whole list.
func (s *subscription) pace(connected bool) Time {
	paced := s.tries
	if s.urgent || s.sweep || !connected {
		paced -= s.quickTries()
	}
	switch {
	case paced < 0:
		return 0
	case !connected:
		return s.jittered(firstPace / 2)
	case s.sweep:
		paced += sweptDoublings
	}
	return s.jittered(doubled(firstPace, paced, maxPace))
}

// sendWave opens the next legs, and returns when to look again.
func (s *subscription) sendWave() Time {
	wave := 1
	if (s.urgent || s.sweep) && s.tries < s.quickTries() && !s.p.gate.full(s.p.now) {
		wave = min(s.tries+1, s.quickTries()-s.tries, largestWave)
	}
	for i := range wave {
		c, again := s.pick()
		if c == nil {
			if i == 0 {
				return again
			}
			break
		}
		if s.try(c); c.free {
			s.tries-- // or a dead relay would use up the quick ones
		}
		if s.sweep && s.p.isNear(c.relay) && !s.untried() {
			s.tries = max(s.tries, s.quickTries()) // the rest of the site would say the same
			break
		}
	}
	return s.p.now // to start the new legs
}

// sweeping reports whether a relay that might have the channel has yet to have its turn.
func (s *subscription) sweeping() bool {
	return s.sweep && (s.tries < s.quickTries() && s.untried() ||
		s.anyLeg(func(l *leg) bool { return !l.doubted() && !l.proven && l.answered != Never }))
}

// untried reports whether a listed relay outside the viewer's site has been neither asked nor found wanting.
func (s *subscription) untried() bool {
	p := s.p
	return slices.ContainsFunc(p.roster.queue, func(relay string) bool {
		return !p.isNear(relay) && p.roster.restsUntil(relay) == longAgo && !s.anyLeg(func(l *leg) bool { return l.conn.relay == relay })
	})
}

// pick returns a connection on which s has no leg yet, preferring one that is
// open. But while s has a leg its tries are so far apart that one which has refused it would always be next, so that goes last.
// If there is none it returns when to ask again.
func (s *subscription) pick() (*conn, Time) {
	p, again := s.p, Never
	stay, farAt := s.staysUntil()
	var tried *conn
	for _, c := range append([]*conn{p.home}, p.conns...) {
		if c == nil || !c.usable() || s.legAt(c) != nil {
			continue
		}
		until := p.gate.askAt(c.relay)
		if c == p.spares.conn {
			until = max(until, stay)
		}
		switch {
		case until > p.now:
			again = min(again, until)
		case len(s.legs) == 0 || !slices.Contains(s.triedAt, c.id):
			return c, Never
		case tried == nil:
			tried = c
		}
	}
	replaceAt := func(relay string) Time {
		// A viewer's only address may be a balancer's, which has other relays than the one that drains.
		if c := p.stayingAt(relay); c == nil && (p.known() > 1 || !p.connected(relay)) || c != nil && !c.expired {
			return Never
		}
		return p.gate.dialAt(relay)
	}
	nearAt := max(s.nearAt(), stay)
	for _, allowed := range []func(string) Time{p.dialAt, replaceAt} {
		turn := func(relay string) Time {
			if p.isNear(relay) && relay != s.lastRelay {
				return max(allowed(relay), nearAt)
			}
			return max(allowed(relay), farAt)
		}
		// After silence or a cut, every other try goes to another site, since this one may have failed whole.
		for _, relays := range p.candidates(s.sweep || s.urgent && s.tries%2 == 1) {
			relay, at := p.roster.takeFrom(relays, p.now, turn)
			if again = min(again, at); relay != "" {
				return s.dial(relay), Never
			}
		}
	}
	return tried, again
}

// nearAt returns when another relay of the viewer's site may be dialled. If two of them are heard, or three have been tried, and none brings the
// group, the whole site is likely late. Each of its relays' crowds would then dial, so they spread that over the time that one crowd's handshakes take.
// A long refusal by one holds for them all.
func (s *subscription) nearAt() Time {
	const enough = 3
	p, heard, tried := s.p, 0, 0
	for _, l := range s.legs {
		if l.conn != p.home && !p.isNear(l.conn.relay) && l.conn.relay != s.lastRelay {
			continue
		}
		if tried++; l.answered != Never && l.conn.usable() {
			heard++
		}
	}
	switch until := p.gate.siteFullUntil(); {
	case !p.gate.inCrowd() || p.gate.newcomer():
	case heard > 1:
		return max(until, s.lastTry+s.jittered(p.gate.crowd/2))
	case until != longAgo && (p.isNear(p.gate.invited) || p.gate.invited == s.lastRelay):
		return until
	case tried >= enough:
		return s.lastTry + s.jittered(p.gate.crowd/2)
	}
	return longAgo
}

// dial opens a connection for the search, in place of any that has expired.
func (s *subscription) dial(relay string) *conn {
	p, purpose := s.p, ToJoin
	if old := p.stayingAt(relay); old != nil {
		old.fail(Silent, 0)
	}
	p.tried(relay)
	counted := p.gate.dial(relay, p.now, s.lastHeard()+p.timeToLeave())
	if p.hasPictureToKeep() {
		purpose = ToMove
	} else if slices.ContainsFunc(p.subs, func(s *subscription) bool { return s.state }) {
		purpose = ToRejoin
	}
	c := p.dial(Action{Relay: relay, Purpose: purpose})
	c.free = !counted
	return c
}

// hasPictureToKeep reports whether the viewer comes before newcomers: it still wants a
// track that it has played, however long that has been dark, or it has only just changed channel.
func (p *Policy) hasPictureToKeep() bool {
	const changing Time = 5000
	return p.now-p.gate.played < changing ||
		!p.gate.newcomer() && slices.ContainsFunc(p.subs, func(s *subscription) bool { return !s.state && s.lastBorn != longAgo })
}

// lastHeard returns the earliest that the viewer's relay can have failed, or Never if it has had none.
func (s *subscription) lastHeard() Time {
	heard := s.p.gate.played
	if heard == longAgo {
		return Never
	}
	for _, l := range s.legs {
		if l.proven {
			heard = max(heard, l.conn.fed)
		}
	}
	return heard
}

// mayBeCutOff reports whether the channel may come back at just one relay. A state track goes by its channel's others too.
func (s *subscription) mayBeCutOff() bool {
	if s.anyLeg((*leg).seesNoSource) {
		return false
	}
	return s.cut || s.urgent && !slices.ContainsFunc(s.p.subs, func(other *subscription) bool {
		return other.noSource && (other == s || s.state && other.channel == s.channel && !other.cut)
	})
}

// makeRoom closes legs for the sake of a new one. The first stays: that relay is the likeliest to come back.
// In a long outage few others do. But a cut may heal at any one relay, so the viewer waits at each that answers.
func (s *subscription) makeRoom() {
	room, everywhere, sure := maxLegs, s.mayBeCutOff(), find(s.legs, (*leg).seesNoSource)
	if everywhere {
		room = max(room, s.p.known())
	}
	for len(s.legs) > 2 {
		i := slices.IndexFunc(s.legs[1:], func(l *leg) bool {
			return l != sure && l.doubted() && !l.conn.expired && (!everywhere || l.conn.silent || l.conn.answers == 0)
		})
		if len(s.legs) < room && (i < 0 || s.signalled == "") {
			break
		}
		old := s.legs[1+max(i, 0)]
		if old.conn.answers > 0 && !old.conn.silent {
			s.p.gate.absent = without(s.p.gate.absent, old.conn.relay) // it has had its say
		}
		if old.close(); len(old.conn.legs) == 0 && old.conn.usable() && !s.p.keeps(old.conn) {
			old.conn.close(Action{Cause: Unused}) // or the rest of the wave would pick it again
		}
	}
}

func (s *subscription) try(c *conn) {
	s.makeRoom()
	l := &leg{sub: s, conn: c, opened: s.p.now, answered: Never, cutOff: Never, excused: longAgo, upstream: longAgo, retry: longAgo, request: noRequest()}
	if s.p.now-c.alarmed < answerGrace {
		l.answered = s.p.now // which saves a crowd a question each
	}
	s.legs, c.legs = append(s.legs, l), append(c.legs, l)
	s.tries, s.lastTry = s.tries+1, s.p.now
	s.triedAt = slices.DeleteFunc(s.triedAt, func(id int) bool { return id == c.id || s.p.conn(id) == nil })
	if c.answers > 0 {
		s.triedAt = append(s.triedAt, c.id)
	}
}
