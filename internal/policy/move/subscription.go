package move

import "slices"

const (
	// unavailableAfter is how long a subscription goes without a group before it says so,
	// whatever the relays say. A sweep that is under way, or a long group, gets up to overtime more, which
	// leaves late timers most of a second of the 10 s that are promised.
	unavailableAfter, overtime Time = 8000, 1200
	// A group that is due within jitterRoom of that, or after it, gets lastOvertime.
	jitterRoom, lastOvertime Time = 200, 1900
	// secondOpinion is how long other relays get to do better than one that gave up.
	secondOpinion Time = 2000
	// moveLead is how long before its relay's promise a viewer in a crowd must dial. A promise runs
	// up to 400 ms past the group's usual time, and the rest is for the handshake.
	moveLead Time = 900
	// Numbers that are further behind than the longest budget have restarted. A source that lags by less is waited for.
	renumberedBeyond Time = 30_000
	// Two relays' dates for one group differ by less than misdated.
	misdated Time = 4000
	// Two sources send one change of state within skewed of each other.
	skewed Time = 1000
)

// subscription is one track, as one unbroken sequence across relays.
type subscription struct {
	p             *Policy
	id            int
	channel       string
	budget        Time
	early, sparse bool
	spread        Time // this viewer's share of each delay, in thousandths, so that viewers don't move in step

	next         uint64 // the lowest number that may be delivered
	first        uint64 // that the application asked for
	changed      Time   // when the last state delivered reached the mesh, if changedBy is set
	changedBy    *leg   // that brought it
	lastBorn     Time   // of the last group delivered
	lastRelay    string // that brought a group
	period       Time
	periodTold   bool
	ages         []Time // at which the last few groups arrived
	crossing     crossing
	state        bool // it has had a state track's group
	between      bool // a group has been delivered since the last step
	signalled    Cause
	deadline     Time // of the Unavailable signal
	lastDeadline Time // as it was before the last group
	due          Time // of the next group, by the last relay's promise
	asked        Time // when the last request was sent
	over         bool

	legs     []*leg
	heardOut []string // the listed relays that have had their turn since one last brought a group
	search
}

func newSubscription(p *Policy, e Event) *subscription {
	return &subscription{
		p: p, id: e.Sub, channel: e.Channel, budget: e.Budget, early: e.Early, sparse: e.Sparse, next: e.Seq, first: e.Seq,
		spread: 500 + p.random.below(1000), lastBorn: longAgo,
		deadline: p.now + unavailableAfter, due: longAgo, search: noSearch(),
	}
}

func (s *subscription) jittered(d Time) Time { return d * s.spread / 1000 }

// restful reports whether it is normal for no group to come.
func (s *subscription) restful() bool { return s.state || s.sparse }

// start returns the group to ask a relay for, or 0 for its newest. After a
// signal the channel may be back with lower numbers, which must not go unseen.
func (s *subscription) start() uint64 {
	if s.sparse && !s.state && s.lastBorn != longAgo {
		return max(s.first, 1) // another relay may number events lower, so all that are fresh are compared
	}
	if s.state || s.signalled != "" && s.lastBorn != longAgo {
		return 0
	}
	return s.next
}

// usualArrival is when the next group would come, if it were as punctual as the last few.
func (s *subscription) usualArrival() Time {
	if len(s.ages) == 0 {
		return longAgo
	}
	return s.lastBorn + s.period + slices.Min(s.ages)
}

// arrived takes a whole group from one leg.
func (s *subscription) arrived(l *leg, e Event) {
	born, age := e.At, s.p.now-e.At
	switch {
	case e.State && e.Same && s.offAir:
		// A relay serves the last state even as it says that the channel is off the air.
		l.recheck = min(l.recheck, s.p.now+retryInterval)
		return
	case e.State && !e.Same && e.Outdated:
		l.recheck, born = min(l.recheck, s.p.now+misdated), s.p.now // another source may come to say the same
	case e.State && !e.Same && s.goesBack(l, e.Rival):
		l.recheck, born = min(l.recheck, s.changed+misdated), s.p.now
	case e.State:
		// Each relay numbers a state track on its own, so the number is raised to follow the last.
		if !s.state || !e.Same || s.signalled != "" {
			s.deliver(max(e.Seq, s.next))
			s.changed, s.changedBy = l.changed, l
		}
		s.state, born = true, s.p.now
	case age > s.budget:
		l.conn.ask() // the estimate of its clock may be at fault
		return
	case e.Event:
		// So may each number events.
		if !e.Same {
			s.lastBorn = born
			s.deliver(max(e.Seq, s.next))
		}
	case e.Seq >= s.next:
		if !s.periodTold && s.lastBorn != longAgo && e.Seq == s.next && s.signalled == "" {
			s.period = max(born-s.lastBorn, 0)
		}
		// After a group that was waited for in vain the older ages are forgotten, so that
		// a mesh that is late everywhere costs a viewer one try, not one for each group.
		if s.waitedInVain {
			s.ages = nil
		}
		s.ages, s.lastBorn = append(s.ages[max(len(s.ages)-2, 0):], age), born
		s.deliver(e.Seq)
	case s.signalled == "" && e.Slate && l.cutOff != Never && len(s.legs) > 1:
		// One copy of the slate is enough. This relay reaches no source either, and is asked again at the pace of an outage.
		s.tries = max(s.tries, s.quickTries()+sweptDoublings)
		l.close()
		return
	case s.signalled == "":
		// Another leg was quicker, but this one works too.
	case s.lastBorn != longAgo && s.next-e.Seq > uint64(max(s.worthWaiting(e.Seq, born)/max(s.periodOr(age), 1), 1)):
		s.signal(Renumbered)
		return
	default:
		return // a source that merely lags will soon reach the next group
	}
	if e.Slate {
		born = longAgo // it says nothing of the paths to a source
	}
	s.flowing(l, born)
}

// goesBack reports whether a leg's state may be from before the last one, which its relay has yet to get.
func (s *subscription) goesBack(l *leg, rival bool) bool {
	if s.changedBy == nil || s.changedBy == l || s.changed == Never || s.p.now >= s.changed+misdated {
		return false
	}
	return l.changed < s.changed || rival && l.changed < s.changed+skewed
}

// worthWaiting returns how far behind the numbers of a group born then may be, and still be waited for.
// A wait would lose the groups of a count that has begun, from 0 or 1, since the last one delivered.
// A higher number may be a lagging source's, which its relay dates as new.
func (s *subscription) worthWaiting(seq uint64, born Time) Time {
	if since := born - s.lastBorn; since > misdated && seq <= uint64(since/max(s.periodOr(s.p.now-born), 1))+1 {
		return resumeWithin
	}
	return renumberedBeyond
}

func (s *subscription) periodOr(guess Time) Time {
	if s.period != 0 {
		return s.period
	}
	return guess
}

func (s *subscription) deliver(seq uint64) {
	s.next, s.signalled, s.between = seq+1, "", true
	s.lastDeadline, s.deadline = s.deadline, s.p.now+unavailableAfter
	s.p.act(Action{Kind: Deliver, Sub: s.id, Seq: seq})
}

// flowing records that l brought a fresh group, and ends the search if it is sound.
func (s *subscription) flowing(l *leg, born Time) {
	p := s.p
	s.lastRelay, s.heardOut = l.conn.relay, nil
	p.gate.served(p.now, l.conn.crowd, !s.state, !slices.ContainsFunc(p.subs, func(other *subscription) bool {
		return other != s && !other.state && (other.searching || s.state)
	}))
	s.due, s.renumbered = longAgo, Never
	if l.promise != Never {
		s.due = l.promise
	}
	if s.restful() {
		s.deadline = Never
	}
	l.proven, l.overdue, l.checked, l.verdict = true, false, false, ""
	// A group from before the cut shows only that the relay had it in store. A later
	// one clears the channel's state tracks too, which may never bring another.
	for _, other := range l.conn.legs {
		if !s.state && born > other.cutOff && (other == l || other.sub.state && other.sub.channel == s.channel) {
			other.cutOff = Never
		}
	}
	if l.standing() == 2 && p.now >= s.settlesAt(l) {
		s.keep(l)
	}
}

// lost drops a leg whose connection or request failed.
func (s *subscription) lost(l *leg, cause Cause) {
	p, relay := s.p, l.conn.relay
	// A crowd that loses its relay dials in the order in which its groups are due, not all at once.
	if spare := l.promise - moveLead - p.now; l.conn.crowd >= leastCrowd && l.proven && l.bytes == 0 && p.spares.conn == nil && l.promise != Never && spare > 0 {
		s.lastTry = p.now + p.random.below(spare)
	}
	if cause == Silent && l.answered != Never {
		s.takerHeard = max(s.takerHeard, l.conn.lastHeard())
	}
	l.close()
	s.searching = true
	s.hearOut(relay)
	if cause != Rejected || !p.roster.lists(relay) {
		return
	}
	switch s.rejecters = append(without(s.rejecters, relay), relay); {
	case len(s.rejecters) == p.roster.Len():
		s.signal(Rejected)
	case s.signalled != "" && s.outvoted() && s.admittedUntil() != Never:
		s.deadline = min(s.deadline, p.now+unavailableAfter) // the rest get their time
	}
}

func (s *subscription) hearOut(relay string) {
	if s.p.roster.lists(relay) && !slices.Contains(s.heardOut, relay) {
		s.heardOut = append(s.heardOut, relay)
	}
}

// healthy reports whether some relay that has brought groups still seems able to.
func (s *subscription) healthy() bool {
	return s.anyLeg(func(l *leg) bool { return l.proven && !l.conn.silent && l.cutOff == Never })
}

// told acts on a relay's reason for having no groups. What may differ from relay to relay is first put to others.
func (s *subscription) told(l *leg, cause Cause) {
	now := s.p.now
	s.offAir = s.state && cause != Renumbered
	s.rejecters = without(s.rejecters, l.conn.relay) // it has taken the token since
	switch {
	case cause == Renumbered && (s.restful() || s.next == 0):
		// No number that was handed over can fall, so simply ask again.
	case cause == Renumbered && s.signalled == "" && s.p.known() > 1:
		// This relay may merely have lost its path to the sources that count as before.
		l.verdict, s.renumbered = Unavailable, min(s.renumbered, now)
	case cause != Unavailable && s.healthy():
		l.verdict = Unavailable
	case cause != Unavailable:
		s.deadline = Never
		s.signal(cause)
	case s.signalled == Ended:
		l.verdict = Ended // relays forget a channel that has ended
	default:
		if s.deadline == Never && !s.healthy() {
			s.deadline = now + secondOpinion
		}
		if len(s.legs) >= s.p.known() && !s.anyLeg(func(l *leg) bool { return l.verdict != Unavailable }) {
			s.deadline = now
		}
		if l.conn != s.p.home && s.p.isNear(l.conn.relay) && s.siteLacks() {
			l.close()
		}
		if s.urgent && len(s.legs) >= max(s.p.known(), 4) && !s.mayBeCutOff() {
			s.makeRoom() // no relay is left to try, which would do this
		}
	}
}

func (s *subscription) signal(cause Cause) {
	if cause == s.signalled || s.over {
		return
	}
	s.signalled = cause
	if cause == Renumbered || cause == Rejected {
		s.end()
	}
	s.p.act(Action{Kind: Signal, Sub: s.id, Cause: cause})
}

func (s *subscription) end() {
	for len(s.legs) > 0 {
		s.legs[0].close()
	}
	s.over, s.p.subs = true, without(s.p.subs, s)
}

// step does what is due, and returns when to step again.
func (s *subscription) step() Time {
	again := s.shareLine()
	for _, l := range s.legs {
		if again = min(again, l.step()); s.p.now >= l.opened+secondOpinion {
			s.hearOut(l.conn.relay)
		}
	}
	s.between = false
	s.releaseDraining()
	again = min(again, s.seek())
	if limit := s.limit(); s.p.now < limit {
		return min(again, limit)
	}
	s.giveUp()
	return s.p.now
}

// releaseDraining waits for a channel that is off the air at a relay that will stay. No
// group comes to end that move, so the old relay would wait for the whole of its drain.
func (s *subscription) releaseDraining() {
	// A relay says that it is cut off from a channel with no source too, and only a group takes that back.
	stays := func(l *leg) bool {
		return l.conn.usable() && l.answered != Never && (l.cutOff == Never || l.verdict != "")
	}
	if s.signalled == "" || !s.anyLeg(stays) {
		return
	}
	for _, l := range slices.Clone(s.legs) {
		if l.conn.draining && l.bytes == 0 {
			l.close()
		}
	}
}

// limit returns when to tell the application that there are no groups.
func (s *subscription) limit() Time {
	limit := s.deadline
	// A mover's group may be up to a period away, so a relay that is sending is let finish.
	if s.renumbered != Never && !s.healthy() && !s.anyLeg(func(l *leg) bool { return l.bytes > 0 && !l.doubted() }) {
		limit = min(limit, max(s.renumbered, s.due)+secondOpinion)
	}
	if s.p.now >= limit && s.signalled == "" && (s.sweeping() || s.awaitsLongGroup()) {
		limit += s.overtime()
	}
	return limit
}

// overtime is longer for groups that would not fit in it, if they fit in what is promised.
func (s *subscription) overtime() Time {
	if s.awaitsLongGroup() {
		if over := s.periodOr(s.ages[0]) - unavailableAfter; over > overtime-jitterRoom && over < lastOvertime {
			return lastOvertime
		}
	}
	return overtime
}

// awaitsLongGroup reports whether the next group may simply not be whole yet. Until a period is known, a group's age shows it.
func (s *subscription) awaitsLongGroup() bool {
	return s.healthy() && len(s.ages) > 0 && s.periodOr(s.ages[0]) > unavailableAfter-overtime
}

// outvoted reports whether so many relays reject the token that those which never answered don't count.
func (s *subscription) outvoted() bool { return len(s.rejecters) >= Quorum(s.p.roster.Len()) }

// admittedUntil returns until when some relay counts as taking the token. One that is silent may only be pausing.
func (s *subscription) admittedUntil() Time {
	heard := s.takerHeard
	for _, l := range s.legs {
		if l.answered == Never {
			continue
		}
		if !l.conn.silent || !s.outvoted() {
			return Never
		}
		heard = max(heard, l.conn.lastHeard())
	}
	return heard + unavailableAfter
}

// vouchedFor reports whether the listed relay that last served the viewer has yet to reject its token, and is not outvoted.
func (s *subscription) vouchedFor() bool {
	at := s.p.plans.playedAt
	return at != nil && s.p.roster.lists(at.relay) && !slices.Contains(s.rejecters, at.relay) && !s.outvoted()
}

// giveUp tells the application that there are no groups. The search goes on.
func (s *subscription) giveUp() {
	s.deadline = Never
	refused := len(s.rejecters) > 0 && !s.vouchedFor()
	if until := s.admittedUntil(); refused && s.p.now < until {
		refused, s.deadline = false, until
	}
	if refused && len(s.heardOut) < s.p.roster.Len() {
		refused, s.deadline = false, s.p.now+secondOpinion // one that has not had its turn may take the token
	}
	switch {
	case refused:
		s.signal(Rejected) // by every relay that can be reached
	case s.renumbered != Never:
		s.signal(Renumbered)
	case s.signalled != Unavailable && s.signalled != Ended:
		s.signal(Unavailable)
		for _, l := range s.legs {
			l.verdict, l.proven = Unavailable, false
			if l.bounded && s.start() == 0 && (!l.conn.silent || !s.p.gate.inCrowd()) { // or it would give up its seat
				l.unsubscribe()
			}
		}
	}
}
