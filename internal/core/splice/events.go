package splice

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/event"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// Events are small and can't wait for a hedge, so every route carries them. Each route brings its source's in the
// order in which they were sent. The lead's are delivered at once, and another source's once the lead has had time to send them.
//
// Package event says which of them viewers have had. An event keeps its source's number, unless that has been passed.

// events is what a track of events has delivered.
type events struct {
	ledger event.Ledger
	byOne  bool      // the last two had consecutive numbers, so that a gap shows a loss
	floor  media.Seq // above them
	raised media.Seq // by how much the lead's last number was
	// While the track was not taken for one of events, it got as far as a number, by a time. The ledger saw none of that.
	paced   media.Seq
	pacedAt time.Time
}

// offer is a route's copy of an event. The event is nil until a frame has come.
type offer struct {
	route *candidate
	group *feed.Copy
	event *event.Event
}

func (s *Splicer) holdsCues() bool { return s.track == catalog.CueTrack }

// stepEvents serves a track whose groups come when there is something to say.
func (s *Splicer) stepEvents(now time.Time) {
	if s.active == nil {
		return
	}
	s.edge.NoteBeats(now)
	s.follow(now)
	s.followPath(now)
	s.goToLead(now)
	if s.edge.LearnCadence(s.active.Feed); !s.settled(now) {
		return
	}
	s.edge.Compare(now)
	offers := s.hearEvents()
	for next := s.nextEvent(now, offers); next.group != nil; next = s.nextEvent(now, offers) {
		s.deliverEvent(now, next)
	}
	s.streamEvent(now, offers)
	if s.keepWitness(now); s.lacksPath(now) {
		s.failover.helpless = cmp.Or(s.failover.helpless, now)
		s.seekPath(now)
	} else {
		s.failover.helpless, s.failover.search = time.Time{}, search{}
	}
}

// hearEvents enters the routes' copies in the ledger, as soon as their first frames say what they are.
// It returns those that viewers lack.
func (s *Splicer) hearEvents() (offers []offer) {
	l, floor := &s.events.ledger, s.output.Floor()
	if floor != s.events.floor {
		s.events.floor, s.events.paced, s.events.pacedAt = floor, floor, s.output.At
	}
	l.Begun = s.created
	l.Forget(latest(s.channel.renumbers, s.condition.endedAt).Add(-s.budget))
	for _, c := range s.candidates {
		for _, g := range c.Hold.Copies() {
			e := l.Find(c.sender(g.Life), g.Seq)
			switch said := g.Whole || len(g.Frames) > 0; {
			case g.Dead || e == nil && !l.Reaches(c.Birth(g)):
				continue
			case e == nil && said:
				e = s.describeEvent(c, g)
				l.Hear(e)
			case said && !e.IsSettled():
				l.Redate(e, s.bornOf(c, g), c.Birth(g))
			}
			if e != nil && !e.Had() && g.Seq < s.events.paced && e.Made.Before(s.events.pacedAt.Add(media.MaxSkew)) {
				l.Give(e)
			}
			offers = append(offers, offer{c, g, e})
		}
	}
	return slices.DeleteFunc(offers, func(o offer) bool { return o.event.Had() })
}

func (s *Splicer) describeEvent(c *candidate, g *feed.Copy) *event.Event {
	e := &event.Event{Sender: c.sender(g.Life), Joined: c.created, Source: c.Source.Name, Seq: g.Seq, Born: s.bornOf(c, g), Made: c.Birth(g), Came: g.Grew}
	if len(g.Frames) > 0 {
		stamp, payload, _ := g.Frames[0].Split()
		e.Stamp = media.TimeOf(stamp, max(c.Report.Timescale, 1))
		e.Says(payload, s.holdsCues())
	}
	return e
}

func (c *candidate) sender(life wire.Life) event.Sender {
	return event.Sender{Relay: c.Source.Ingress, Serial: uint64(life)}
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

// waiting returns c's first event that viewers may yet be given, whole or not. Its group is nil if there is none.
func (s *Splicer) waiting(now time.Time, c *candidate, offers []offer) offer {
	if !c.Aligned() || s.holdsCues() && s.hasOtherFeed(now, c) {
		return offer{}
	}
	for _, o := range offers {
		switch g, e := o.group, o.event; {
		case o.route != c || e != nil && !s.events.ledger.IsNew(e):
		case !g.Whole && (g.Life != c.Report.Life || !c.Live() || s.wholeElsewhere(c, g)):
		case !s.fresh(now, s.bornOf(c, g)) || s.sound.Refuses(s.channel.Names(), c.Source, g):
		case e != nil && (s.isOutOfTurn(now, c, e) || s.events.ledger.IsOverruled(e, !s.leads(c) && s.runs(s.active))):
		default:
			return o
		}
	}
	return offer{}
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

// isOutOfTurn reports whether a standby's event can't be one that the running lead has left out. A cue that is far ahead
// of the lead's times is of another feed. A number that the lead has passed is a late copy's, until the two are seen to agree.
func (s *Splicer) isOutOfTurn(now time.Time, c *candidate, e *event.Event) bool {
	lead := &s.active.Report
	if s.leads(c) || !s.runs(s.active) {
		return false
	}
	if !e.IsCue() {
		return e.Seq <= lead.Head && now.Sub(lead.Born) < media.MaxBudget && !s.events.ledger.Agree(e.Sender, s.active.sender(lead.Life))
	}
	old := s.events.ledger.Last(s.active.sender(lead.Life))
	return old != nil && old.IsCue() && e.Stamp-old.Stamp > e.Born.Sub(old.Born)+media.MaxBudget
}

// nextEvent returns the copy to deliver now, if there is one.
func (s *Splicer) nextEvent(now time.Time, offers []offer) offer {
	var own, other offer
	for _, c := range s.candidates {
		first := &other
		if s.leads(c) {
			first = &own
		}
		o := s.waiting(now, c, offers)
		if g := o.group; g != nil && (first.group == nil || g.Seq < first.group.Seq || g.Seq == first.group.Seq && g.Whole && (!first.group.Whole || c == s.active)) {
			*first = o
		}
	}
	switch {
	case other.group != nil && other.group.Whole && s.leadLacks(now, own, other):
		return other
	case own.group != nil && own.group.Whole && !s.awaitsPartner(now, own):
		return own
	}
	return offer{}
}

// leadLacks reports whether another source's event is to be delivered before own, which is the lead's next if it has one.
func (s *Splicer) leadLacks(now time.Time, own, other offer) bool {
	c, g := other.route, other.group
	if own.group != nil && own.group.Whole {
		return s.events.ledger.Precedes(other.event, own.event)
	}
	from := g.Grew
	if own.group != nil {
		from = latest(from, own.group.Grew)
	}
	return !s.runs(s.active) || s.passed(now, from.Add(trailsBy(s.active, c)))
}

// awaitsPartner reports whether the lead has left out a number, which another source has yet to reach.
// Its own may be just behind too: a link that has been slow sends the newest first. One that is nearly stale can't wait.
func (s *Splicer) awaitsPartner(now time.Time, own offer) bool {
	g := own.group
	if s.holdsCues() || !s.events.byOne || g.Seq+s.events.raised <= s.output.Floor() || !s.fresh(now.Add(unknownSkew), own.event.Born) {
		return false
	}
	return !s.passed(now, g.Grew.Add(firstTransit)) || slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		return !s.leads(c) && s.runs(c) && s.events.ledger.CopyOf(own.event, c.sender(c.Report.Life)) == nil && !s.passed(now, g.Grew.Add(trailsBy(c, own.route)))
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

func (s *Splicer) deliverEvent(now time.Time, next offer) {
	l, o, c, g, e := &s.events.ledger, &s.output, next.route, next.group, next.event
	seq := max(g.Seq, o.Floor())
	if s.leads(c) {
		s.events.raised = seq - g.Seq
	} else if lead := l.Last(s.active.sender(s.active.Report.Life)); lead != nil && s.runs(s.active) && l.CountApart(e, lead) {
		seq = o.Floor() // it fills a gap in the lead's count
	}
	s.events.byOne = o.Started && seq == o.Floor()
	l.Give(e)
	s.deliver(now, c, g, seq)
	s.events.floor = o.Floor()
}

// streamEvent shows the sink the lead's unfinished event.
func (s *Splicer) streamEvent(now time.Time, offers []offer) {
	c := s.active
	if c.Live() {
		s.describe(c)
	}
	if g := s.waiting(now, c, offers).group; g != nil && !g.Whole && !s.holdsCues() && s.condition.now <= contract.CutOff {
		s.output.show(s.sink, c, g, max(g.Seq, s.output.Floor()), s.bornOf(c, g))
	} else {
		s.output.cut(s.sink)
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
	if sink, ok := s.sink.(contract.Rester); ok && s.eventsRest(now) != s.toldOfRest {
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
			c.DoneAt.After(s.output.At.Add(media.DefaultBudget)) && !s.events.ledger.Find(c.sender(c.Report.Life), c.Report.Head).Had()
		// A source with no media of its own can show only that it is connected, so it goes by the channel's.
		beside := c.Live() && c.Report.Beat == wire.Beat{} && (unwatched || lead != nil && lead.flows(now) && lead.output.Count.Source.Name != c.Source.Name)
		return (c.Report.Rests || beside) && s.runs(c) && !missed
	})
}
