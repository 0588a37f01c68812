// Package events makes one track of events, such as captions or cues, out of several sources' feeds. It chooses no route.
//
// Events are small and can't wait for a hedge, so every route carries them. Each route brings its source's in the
// order in which they were sent. The lead's are delivered at once, and another source's once the lead has had time to send them.
//
// Package event says which of them viewers have had. An event keeps its source's number, unless that has been passed.
package events

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/splice/lead"
	"github.com/hitless/hitless/internal/format/event"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// Track is what a Merger asks of the splicer.
type Track interface {
	// Active returns the feed whose source's events go first.
	Active() *dating.Feed
	Pictures(now time.Time) lead.Pictures
	// Born returns the time from which a copy's age counts, and Fresh whether that is within the budget.
	Born(c *dating.Feed, g *feed.Copy) time.Time
	Fresh(now, born time.Time) bool
	// Refuses reports whether a copy is in another language than the track.
	Refuses(c *dating.Feed, g *feed.Copy) bool
	// Passed reports whether a deadline has passed, and asks for another step when it does.
	Passed(now, deadline time.Time) bool
	// Deliver gives viewers a whole copy under a number, and moves the position on.
	Deliver(now time.Time, c *dating.Feed, g *feed.Copy, as media.Seq)
}

// Merger is what a track of events has delivered.
type Merger struct {
	track    Track
	lead     *lead.Follower
	edge     *dating.Edge
	position *dating.Position
	cues     bool

	ledger event.Ledger
	byOne  bool      // the last two had consecutive numbers, so that a gap shows a loss
	floor  media.Seq // above them
	raised media.Seq // by how much the lead's last number was
	// While the track was not taken for one of events, it got as far as a number, by a time. The ledger saw none of that.
	paced   media.Seq
	pacedAt time.Time
}

// New returns the merger of a track that is asked for now.
func New(now time.Time, track Track, follower *lead.Follower, position *dating.Position, cues bool) *Merger {
	return &Merger{track: track, lead: follower, edge: follower.Edge, position: position, cues: cues, ledger: event.Ledger{Begun: now}}
}

// Step delivers the events that are due, and forgets those from before a time.
// It returns the active feed's unfinished event, if that may be shown as it comes.
func (m *Merger) Step(now, forget time.Time) *feed.Copy {
	offers := m.hear(forget)
	for next := m.next(now, offers); next.group != nil; next = m.next(now, offers) {
		m.deliver(now, next)
	}
	if g := m.waiting(now, m.track.Active(), offers).group; g != nil && !g.Whole && !m.cues {
		return g
	}
	return nil
}

// offer is a route's copy of an event. The event is nil until a frame has come.
type offer struct {
	route *dating.Feed
	group *feed.Copy
	event *event.Event
}

// hear enters the routes' copies in the ledger, as soon as their first frames say what they are.
// It returns those that viewers lack.
func (m *Merger) hear(forget time.Time) (offers []offer) {
	l, floor := &m.ledger, m.position.Floor()
	if floor != m.floor {
		m.floor, m.paced, m.pacedAt = floor, floor, m.position.At
	}
	l.Forget(forget)
	for _, c := range m.edge.Feeds {
		for _, g := range c.Hold.Copies() {
			e := l.Find(sender(c, g.Life), g.Seq)
			switch said := g.Whole || len(g.Frames) > 0; {
			case g.Dead || e == nil && !l.Reaches(c.Birth(g)):
				continue
			case e == nil && said:
				e = m.describe(c, g)
				l.Hear(e)
			case said && !e.IsSettled():
				l.Redate(e, m.track.Born(c, g), c.Birth(g))
			}
			if e != nil && !e.Had() && g.Seq < m.paced && e.Made.Before(m.pacedAt.Add(media.MaxSkew)) {
				l.Give(e)
			}
			offers = append(offers, offer{c, g, e})
		}
	}
	return slices.DeleteFunc(offers, func(o offer) bool { return o.event.Had() })
}

func (m *Merger) describe(c *dating.Feed, g *feed.Copy) *event.Event {
	e := &event.Event{Sender: sender(c, g.Life), Joined: c.Created, Source: c.Source.Name, Seq: g.Seq, Born: m.track.Born(c, g), Made: c.Birth(g), Came: g.Grew}
	if len(g.Frames) > 0 {
		stamp, payload, _ := g.Frames[0].Split()
		e.Stamp = media.TimeOf(stamp, max(c.Report.Timescale, 1))
		e.Says(payload, m.cues)
	}
	return e
}

func sender(c *dating.Feed, life wire.Life) event.Sender {
	return event.Sender{Relay: c.Source.Ingress, Serial: uint64(life)}
}

// leads reports whether c comes from the source whose events go first.
func (m *Merger) leads(c *dating.Feed) bool { return c.Source.Name == m.track.Active().Source.Name }

// waiting returns c's first event that viewers may yet be given, whole or not. Its group is nil if there is none.
func (m *Merger) waiting(now time.Time, c *dating.Feed, offers []offer) offer {
	if !c.Aligned() || m.cues && m.hasOtherFeed(now, c) {
		return offer{}
	}
	for _, o := range offers {
		switch g, e := o.group, o.event; {
		case o.route != c || e != nil && !m.ledger.IsNew(e):
		case !g.Whole && (g.Life != c.Report.Life || !c.Live() || m.wholeElsewhere(c, g)):
		case !m.track.Fresh(now, m.track.Born(c, g)) || m.track.Refuses(c, g):
		case e != nil && (m.isOutOfTurn(now, c, e) || m.ledger.IsOverruled(e, !m.leads(c) && m.lead.Runs(m.track.Active()))):
		default:
			return o
		}
	}
	return offer{}
}

// wholeElsewhere reports whether another path has brought all of a copy that c has begun.
func (m *Merger) wholeElsewhere(c *dating.Feed, g *feed.Copy) bool {
	return slices.ContainsFunc(m.edge.Feeds, func(other *dating.Feed) bool {
		its := other.Hold.Copy(g.Seq)
		return other.Source == c.Source && its != nil && its.Whole && its.Life == g.Life
	})
}

// hasOtherFeed reports whether c's source has another feed than the picture that plays. Its cues are then for another programme.
func (m *Merger) hasOtherFeed(now time.Time, c *dating.Feed) bool {
	p := m.track.Pictures(now)
	if p.Active == nil {
		own, leads := c.Report.Beat, m.track.Active().Report.Beat
		return !m.leads(c) && own.Stated && leads.Stated && (own.Shift-leads.Shift).Abs() > dating.LagStep
	}
	return !m.leads(c) && slices.ContainsFunc(p.Feeds, func(own *dating.Feed) bool {
		return own.Source == c.Source && own.Clock.OtherShift(p.Active.Clock)
	})
}

// isOutOfTurn reports whether a standby's event can't be one that the running lead has left out. A cue that is far ahead
// of the lead's times is of another feed. A number that the lead has passed is a late copy's, until the two are seen to agree.
func (m *Merger) isOutOfTurn(now time.Time, c *dating.Feed, e *event.Event) bool {
	lead := &m.track.Active().Report
	if m.leads(c) || !m.lead.Runs(m.track.Active()) {
		return false
	}
	if !e.IsCue() {
		return e.Seq <= lead.Head && now.Sub(lead.Born) < media.MaxBudget && !m.ledger.Agree(e.Sender, sender(m.track.Active(), lead.Life))
	}
	old := m.ledger.Last(sender(m.track.Active(), lead.Life))
	return old != nil && old.IsCue() && e.Stamp-old.Stamp > e.Born.Sub(old.Born)+media.MaxBudget
}

// next returns the copy to deliver now, if there is one.
func (m *Merger) next(now time.Time, offers []offer) offer {
	var own, other offer
	for _, c := range m.edge.Feeds {
		first := &other
		if m.leads(c) {
			first = &own
		}
		o := m.waiting(now, c, offers)
		if g := o.group; g != nil && (first.group == nil || g.Seq < first.group.Seq || g.Seq == first.group.Seq && g.Whole && (!first.group.Whole || c == m.track.Active())) {
			*first = o
		}
	}
	switch {
	case other.group != nil && other.group.Whole && m.leadLacks(now, own, other):
		return other
	case own.group != nil && own.group.Whole && !m.awaitsPartner(now, own):
		return own
	}
	return offer{}
}

// leadLacks reports whether another source's event is to be delivered before own, which is the lead's next if it has one.
func (m *Merger) leadLacks(now time.Time, own, other offer) bool {
	c, g := other.route, other.group
	if own.group != nil && own.group.Whole {
		return m.ledger.Precedes(other.event, own.event)
	}
	from := g.Grew
	if own.group != nil && own.group.Grew.After(from) {
		from = own.group.Grew
	}
	return !m.lead.Runs(m.track.Active()) || m.track.Passed(now, from.Add(trailsBy(m.track.Active(), c)))
}

// awaitsPartner reports whether the lead has left out a number, which another source has yet to reach.
// Its own may be just behind too: a link that has been slow sends the newest first. One that is nearly stale can't wait.
func (m *Merger) awaitsPartner(now time.Time, own offer) bool {
	g := own.group
	if m.cues || !m.byOne || g.Seq+m.raised <= m.position.Floor() || !m.track.Fresh(now.Add(dating.UnknownSkew), own.event.Born) {
		return false
	}
	return !m.track.Passed(now, g.Grew.Add(dating.FirstTransit)) || slices.ContainsFunc(m.edge.Feeds, func(c *dating.Feed) bool {
		return !m.leads(c) && m.lead.Runs(c) && m.ledger.CopyOf(own.event, sender(c, c.Report.Life)) == nil && !m.track.Passed(now, g.Grew.Add(trailsBy(c, own.route)))
	})
}

// trailsBy returns how long after another's c's copy of an event may come.
func trailsBy(c, other *dating.Feed) time.Duration {
	lead, known := other.Report.Beat.Leads(c.Report.Beat)
	if !known {
		return dating.UnknownSkew
	}
	return min(max(lead, 0), media.MaxSkew) + dating.FirstTransit
}

func (m *Merger) deliver(now time.Time, next offer) {
	l, o, c, g, e := &m.ledger, m.position, next.route, next.group, next.event
	seq := max(g.Seq, o.Floor())
	if m.leads(c) {
		m.raised = seq - g.Seq
	} else if lead := l.Last(sender(m.track.Active(), m.track.Active().Report.Life)); lead != nil && m.lead.Runs(m.track.Active()) && l.CountApart(e, lead) {
		seq = o.Floor() // it fills a gap in the lead's count
	}
	m.byOne = o.Started && seq == o.Floor()
	l.Give(e)
	m.track.Deliver(now, c, g, seq)
	m.floor = o.Floor()
}

// LacksPath reports whether no route runs, though some source may.
func (m *Merger) LacksPath(now time.Time) bool {
	return !slices.ContainsFunc(m.edge.Feeds, func(c *dating.Feed) bool { return m.lead.Runs(c) && !m.withholds(now, c) }) && m.track.Passed(now, m.ledger.Begun.Add(dating.AnswerWithin))
}

// withholds reports whether a fresh event that c has reported is overdue.
func (m *Merger) withholds(now time.Time, c *dating.Feed) bool {
	r := &c.Report
	return c.Live() && c.Hold.Copy(r.Head) == nil && m.track.Fresh(now, r.Born) && m.track.Passed(now, slices.MaxFunc([]time.Time{r.Born, c.CouldSend}, time.Time.Compare).Add(dating.AnswerWithin))
}

// Rest reports whether a source would bring an event in time. One whose events keep coming too late, or not at all, would not.
func (m *Merger) Rest(now time.Time) bool {
	if !m.edge.Events() {
		return false
	}
	p := m.track.Pictures(now)
	unwatched := !p.Watched && slices.ContainsFunc(m.edge.Feeds, func(c *dating.Feed) bool { return c.Report.Beat != wire.Beat{} && c.Usable() })
	return slices.ContainsFunc(m.edge.Feeds, func(c *dating.Feed) bool {
		missed := c.Live() && c.Clock != nil && now.Sub(c.DoneAt) < dating.OutageAfter-dating.WorkingSlack && c.Report.Born.After(m.ledger.Begun) &&
			c.DoneAt.After(m.position.At.Add(media.DefaultBudget)) && !m.ledger.Find(sender(c, c.Report.Life), c.Report.Head).Had()
		// A source with no media of its own can show only that it is connected, so it goes by the channel's.
		beside := c.Live() && c.Report.Beat == wire.Beat{} && (unwatched || p.Flows && p.Source != c.Source.Name)
		return (c.Report.Rests || beside) && m.lead.Runs(c) && !missed
	})
}
