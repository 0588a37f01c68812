package splice

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// Events are small and can't wait for a hedge, so every route carries them. Each route brings its source's in the
// order in which they were sent. The lead's are delivered at once, and another source's once the lead has had time to send them.
//
// An event is known by its number. A cue is known by what it says, since its number depends on
// the other cues that its source has seen. That number is raised if it has been used.

// events is what a track of events has delivered.
type events struct {
	ledger ledger
	former ledger      // of the earlier counts
	newest time.Time   // the latest birth among them
	kin    []wire.Life // the connections that have been seen to use these numbers
	since  time.Time   // those born before this belong to an earlier count,
	heirs  []wire.Life // but for the cues of these connections, which had other counts
}

func (s *Splicer) holdsCues() bool { return s.track == catalog.CueTrack }

// stepEvents serves a track whose groups come when there is something to say.
func (s *Splicer) stepEvents(now time.Time) {
	if s.active == nil {
		return
	}
	if s.output.Started && len(s.events.ledger) == 0 { // those delivered so far were not known for events
		s.events.since = s.output.Last.Born.Add(time.Millisecond)
	}
	s.edge.NoteBeats(now)
	s.follow(now)
	s.followPath(now)
	s.goToLead(now)
	if s.edge.LearnCadence(s.active.Feed); !s.settled(now) || s.awaitsFirstPictures(now) {
		return
	}
	s.edge.Compare(now)
	if g := s.startsAfresh(now); g != nil {
		born := s.bornOf(s.active, g)
		if s.renumber(now, s.active, s.whyRenumbered(g.Seq)); born.Before(s.events.since) {
			s.events.since = born
		}
	}
	for _, c := range s.candidates {
		s.compareCounts(c)
	}
	for next := s.nextEvent(now); next.group != nil; next = s.nextEvent(now) {
		s.deliverEvent(now, next.route, next.group)
	}
	s.noteKin()
	s.streamEvent(now)
	if s.keepWitness(now); s.lacksPath(now) {
		s.failover.helpless = cmp.Or(s.failover.helpless, now)
		s.seekPath(now)
	} else {
		s.failover.helpless, s.failover.search = time.Time{}, search{}
	}
}

// awaitsFirstPictures reports whether the lead has yet to be chosen from sources that are out of step.
// The events of one that is not chosen would use up the other's numbers.
func (s *Splicer) awaitsFirstPictures(now time.Time) bool {
	if s.output.Started || s.holdsCues() || !slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.Live() && c.Astray }) {
		return false
	}
	track := s.channel.leadTrack(now)
	return track != nil && track.output.Count == nil && !s.passed(now, s.created.Add(s.budget/2))
}

// goToLead makes the lead's route the active one, or else the best that runs.
func (s *Splicer) goToLead(now time.Time) {
	old, to := s.active, cmp.Or(s.besidePictures(now), s.firstRunning(s.following.lead), s.firstRunning(""), s.active)
	if to == old {
		return
	}
	cause := causeFailback
	switch {
	case !old.Usable():
		cause = causeOfLoss(old)
	case !s.runs(old):
		cause = causeSilent
	case to.Source.Name == old.Source.Name:
		cause = causeReroute
	case to.route.Taken != 0:
		cause = causeTake
	case slices.Index(s.candidates, to) > slices.Index(s.candidates, old):
		cause = causeLate
	}
	s.endSegment(old, cause)
	s.active, old.needed = to, now
	s.replanned(now)
}

// leads reports whether c comes from the source whose events go first.
func (s *Splicer) leads(c *candidate) bool { return c.Source.Name == s.active.Source.Name }

// waiting returns c's first event that viewers may yet be given, whole or not, or nil.
func (s *Splicer) waiting(now time.Time, c *candidate) *feed.Copy {
	if !c.Aligned() || s.holdsCues() && s.hasOtherFeed(now, c) {
		return nil
	}
	copies := c.Hold.Copies()
	for !s.holdsCues() && len(copies) > 0 && s.numberOf(c, copies[0]) < s.output.Floor() {
		copies = copies[1:]
	}
	c.spent = slices.DeleteFunc(c.spent, func(g *feed.Copy) bool { return c.Hold.Copy(g.Seq) != g })
	for _, g := range copies {
		if g.Dead || slices.Contains(c.spent, g) || !g.Whole && (g.Life != c.Report.Life || !c.Live() || s.wholeElsewhere(c, g)) {
			continue
		}
		switch born := s.bornOf(c, g); {
		case !s.fresh(now, born) || born.Before(s.events.since) && !slices.Contains(s.events.heirs, g.Life) || s.sound.Refuses(s.channel.Names(), c.Source, g):
		case g.Whole && (s.isRepeat(c, g) || s.outrunsLead(c, g)):
			c.spent = append(c.spent, g)
		default:
			return g
		}
	}
	return nil
}

// wholeElsewhere reports whether another path has brought all of a copy that c has begun.
func (s *Splicer) wholeElsewhere(c *candidate, g *feed.Copy) bool {
	return slices.ContainsFunc(s.candidates, func(other *candidate) bool {
		its := other.Hold.Copy(g.Seq)
		return other.Source == c.Source && its != nil && its.Whole && its.Life == g.Life
	})
}

// hasOtherFeed reports whether c's source has another feed than the picture that plays. Its cues are then for another programme.
func (s *Splicer) hasOtherFeed(now time.Time, c *candidate) bool {
	lead := s.channel.leadTrack(now)
	if lead == nil || lead.active == nil {
		own, leads := c.Report.Beat, s.active.Report.Beat
		return !s.leads(c) && own.Stated && leads.Stated && (own.Shift-leads.Shift).Abs() > dating.LagStep
	}
	return !s.leads(c) && slices.ContainsFunc(lead.candidates, func(own *candidate) bool {
		return own.Source == c.Source && own.Clock.OtherShift(lead.active.Clock)
	})
}

// outrunsLead reports whether a cue is far ahead of the running lead's times. Only that shows the other feed of a source that has yet to send a picture.
func (s *Splicer) outrunsLead(c *candidate, g *feed.Copy) bool {
	if !s.holdsCues() || s.leads(c) || !s.runs(s.active) {
		return false
	}
	for _, old := range slices.Backward(s.events.ledger) {
		if old.life == s.active.Report.Life && old.source == s.active.Source.Name {
			e := s.entryOf(c, g)
			return e.isCue && old.isCue && e.stamp-old.stamp > e.born.Sub(old.born)+media.MaxBudget
		}
	}
	return false
}

// isRepeat reports whether viewers have had an event, though its number doesn't say so. Sources that count
// in their own ways each send it at about the same time, under a number that the other doesn't have.
func (s *Splicer) isRepeat(c *candidate, g *feed.Copy) bool {
	if len(s.events.former) > 0 && s.events.former.hasSent(s.entryOf(c, g)) {
		return true
	}
	if s.holdsCues() {
		return s.events.ledger.hasCue(s.entryOf(c, g))
	}
	if s.echoes(c, g) || slices.ContainsFunc(s.events.ledger, func(old entry) bool { return old.life == g.Life && old.source == c.Source.Name && old.seq == g.Seq }) {
		return true
	}
	if s.leads(c) || s.countsApart(c) || g.Seq == s.output.Floor() {
		return false
	}
	born := s.bornOf(c, g)
	for _, old := range s.events.ledger {
		if old.source != c.Source.Name && old.seq >= c.paired && born.Sub(old.born).Abs() <= unknownSkew && c.Hold.Copy(old.seq) == nil {
			c.paired = old.seq + 1
			return true
		}
	}
	return false
}

// echoes reports whether a whole copy says what another source's event said at that time, under a number that c doesn't use for it.
func (s *Splicer) echoes(c *candidate, g *feed.Copy) bool {
	born := s.bornOf(c, g)
	return slices.ContainsFunc(s.events.ledger, func(old entry) bool {
		if old.source == c.Source.Name || old.seq == g.Seq || born.Sub(old.born).Abs() > unknownSkew || s.entryOf(c, g).sum != old.sum {
			return false
		}
		own := c.Hold.Copy(old.seq)
		return own == nil || own.Whole && s.entryOf(c, own).sum != old.sum
	})
}

// nextEvent returns the copy to deliver now, if there is one.
func (s *Splicer) nextEvent(now time.Time) choice {
	var own, other choice
	for _, c := range s.candidates {
		first := &other
		if s.leads(c) {
			first = &own
		}
		g := s.waiting(now, c)
		if g != nil && (first.group == nil || g.Seq < first.group.Seq || g.Seq == first.group.Seq && g.Whole && (!first.group.Whole || c == s.active)) {
			*first = choice{route: c, group: g}
		}
	}
	switch {
	case other.group != nil && other.group.Whole && s.leadLacks(now, own.group, other):
		return other
	case own.group != nil && own.group.Whole && !s.awaitsPartner(now, own):
		return own
	}
	return choice{}
}

// leadLacks reports whether another source's event is to be delivered before own, which is the lead's next or nil.
func (s *Splicer) leadLacks(now time.Time, own *feed.Copy, other choice) bool {
	c, g := other.route, other.group
	if own != nil && own.Whole {
		// Only a source that counts as the lead does can show that the lead has left one out.
		return s.numberOf(c, g) < own.Seq && (s.holdsCues() || s.countsApart(c) || g.Seq == s.output.Floor() && s.output.Started || c.Hold.Copy(own.Seq) != nil)
	}
	from := g.Grew
	if own != nil {
		from = latest(from, own.Grew)
	}
	return !s.runs(s.active) || s.passed(now, from.Add(trailsBy(s.active, c)))
}

// awaitsPartner reports whether the lead has left out a number, which another source has yet to reach.
// Its own may be just behind too: a link that has been slow sends the newest first.
func (s *Splicer) awaitsPartner(now time.Time, own choice) bool {
	g := own.group
	if s.holdsCues() || !s.events.ledger.countsByOne() || g.Seq <= s.output.Floor() {
		return false
	}
	return !s.passed(now, g.Grew.Add(firstTransit)) || slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		reaches := func(its *feed.Copy) bool { return s.numberOf(c, its) >= g.Seq }
		return !s.leads(c) && s.runs(c) && !slices.ContainsFunc(c.Hold.Copies(), reaches) && !s.passed(now, g.Grew.Add(trailsBy(c, own.route)))
	})
}

// trailsBy returns how long after another's c's copy of an event may come.
func trailsBy(c, other *candidate) time.Duration {
	lead, known := other.Report.Beat.Leads(c.Report.Beat)
	if !known {
		return unknownSkew
	}
	return min(max(lead, 0), media.MaxSkew) + firstTransit
}

func (s *Splicer) deliverEvent(now time.Time, c *candidate, g *feed.Copy) {
	e := s.entryOf(c, g)
	if s.events.ledger.add(e); !slices.Contains(s.events.kin, g.Life) && !s.countsApart(c) {
		s.events.kin = []wire.Life{g.Life}
	}
	s.events.newest = latest(s.events.newest, e.born)
	if s.holdsCues() {
		c.spent = append(c.spent, g)
	}
	if seq := max(s.numberOf(c, g), s.output.Floor()); seq != g.Seq {
		renumbered := *g
		renumbered.Seq, g = seq, &renumbered
	}
	s.deliver(now, c, g)
}

// noteKin finds the sources that sent the last event too, under its number or another.
func (s *Splicer) noteKin() {
	e := &s.events
	if len(e.ledger) == 0 {
		return
	}
	last := &e.ledger[len(e.ledger)-1]
	for _, c := range s.candidates {
		r := &c.Report
		if !c.Live() || r.Born.Sub(last.born).Abs() > unknownSkew {
			continue
		}
		if g := c.Hold.Copy(r.Head); g != nil && g.Whole && !s.holdsCues() && c.unlike != last.life && s.echoes(c, g) && !e.ledger.hasCopy(s.entryOf(c, g)) {
			c.unlike, e.kin = last.life, slices.DeleteFunc(e.kin, func(life wire.Life) bool { return life == r.Life })
		}
		if r.Head == last.seq && c.unlike != last.life && !s.countsApart(c) && !slices.Contains(e.kin, r.Life) {
			e.kin = append(e.kin[max(len(e.kin)-maxRemembered, 0):], r.Life)
		}
	}
}

// streamEvent shows the sink the lead's unfinished event.
func (s *Splicer) streamEvent(now time.Time) {
	c := s.active
	if c.Live() {
		s.describe(c)
	}
	if g := s.waiting(now, c); g != nil && !g.Whole && !s.holdsCues() && s.condition.now <= port.CutOff {
		s.output.show(s.sink, c, g, s.bornOf(c, g))
	} else {
		s.output.cut(s.sink)
	}
}

// startsAfresh returns an event of the lead's that is new, and whose number can't follow those delivered, or nil.
func (s *Splicer) startsAfresh(now time.Time) *feed.Copy {
	c, l := s.active, s.events.ledger
	// A source that stands in for the lead has its turn only once that is lost.
	if len(l) == 0 || !c.Aligned() || c.Source.Name != s.following.lead &&
		slices.ContainsFunc(s.candidates, func(lead *candidate) bool { return lead.Source.Name == s.following.lead && lead.Live() }) {
		return nil
	}
	copies, last := c.Hold.Copies(), &l[len(l)-1]
	for i, g := range copies {
		if !g.Whole || g.Life != c.Report.Life || g.Seq >= s.output.Floor() || slices.Contains(s.events.kin, g.Life) {
			continue
		}
		// Within the skew, only its place after the last one that was delivered shows that it is new.
		next := c.unlike == last.life && i > 0 && copies[i-1].Whole && s.entryOf(c, copies[i-1]).sum == last.sum && !s.echoes(c, g)
		if born := s.bornOf(c, g); !next && !born.After(s.events.newest.Add(unknownSkew)) || !s.fresh(now, born) {
			continue
		}
		// A cue's number is raised, unless the channel's times have gone back.
		if e := s.entryOf(c, g); !l.hasEvent(c, e) && (!e.isCue || last.stamp-e.stamp > media.MaxBudget && !l.hasCue(e)) {
			return g
		}
	}
	return nil
}

// followRenumbering starts a track of events again with its channel, unless the connection that supplied it goes on.
func (s *Splicer) followRenumbering(now time.Time) {
	l := s.events.ledger
	if len(l) > 0 && s.active != nil && !slices.ContainsFunc(s.candidates, func(c *candidate) bool { return s.runs(c) && c.Report.Life == l[len(l)-1].life }) {
		s.renumber(now, s.active, "the channel's group numbers have started again")
		for _, c := range s.candidates {
			if s.holdsCues() && c.Live() && c.Astray && !slices.ContainsFunc(l, func(old entry) bool { return old.life == c.Report.Life && s.fresh(now, old.born) }) {
				s.events.heirs = append(s.events.heirs, c.Report.Life)
			}
		}
	}
}

// lacksPath reports whether no route runs, though some source may.
func (s *Splicer) lacksPath(now time.Time) bool {
	return !slices.ContainsFunc(s.candidates, func(c *candidate) bool { return s.runs(c) && !s.withholds(now, c) }) && s.passed(now, s.created.Add(answerWithin))
}

// withholds reports whether a fresh event that c has reported is overdue.
func (s *Splicer) withholds(now time.Time, c *candidate) bool {
	r := &c.Report
	return c.Live() && c.Hold.Copy(r.Head) == nil && s.fresh(now, r.Born) && s.passed(now, latest(r.Born, c.CouldSend).Add(answerWithin))
}

// tellOfRest keeps the sink up to date with eventsRest.
func (s *Splicer) tellOfRest(now time.Time) {
	if sink, ok := s.sink.(port.Rester); ok && s.eventsRest(now) != s.toldOfRest {
		s.toldOfRest = !s.toldOfRest
		sink.Rests(s.toldOfRest)
	}
}

// eventsRest reports whether a source would bring an event in time. One whose events keep coming too late, or not at all, would not.
func (s *Splicer) eventsRest(now time.Time) bool {
	if !s.edge.Events() {
		return false
	}
	lead := s.channel.leadTrack(now)
	unwatched := lead == nil && slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.Report.Beat != wire.Beat{} && c.Usable() })
	return slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		missed := c.Live() && c.Clock != nil && now.Sub(c.DoneAt) < unavailableAfter-workingSlack && c.Report.Born.After(s.created) &&
			c.DoneAt.After(s.output.At.Add(media.DefaultBudget)) && !slices.Contains(c.spent, c.Hold.Copy(c.Report.Head))
		// A source with no media of its own can show only that it is connected, so it goes by the channel's.
		beside := c.Live() && c.Report.Beat == wire.Beat{} && (unwatched || lead != nil && lead.flows(now) && lead.output.Count.Source.Name != c.Source.Name)
		return (c.Report.Rests || beside) && s.runs(c) && !missed
	})
}
