package splice

import (
	"slices"
	"time"
)

// A route's report says at which link its primary frames wait, and whether that link sheds groups. That tells a full link from a slow source.

const (
	// timedFor is how long after trouble the links go on measuring their queues. That can double their messages, and one that proves narrow goes on by itself.
	timedFor = 2500 * time.Millisecond
	// overfullFor is how long a link that has lost ground and shed a group is expected to shed more.
	overfullFor = 10 * time.Second
	// They begin when frames are this late, so that the cause is known by the time that it is trouble.
	slipsAfter = 100 * time.Millisecond
	// A link with a backlog of longBacklog is remembered for narrowFor.
	longBacklog, narrowFor = 300 * time.Millisecond, 30 * time.Second
)

// link is two neighbours on a route, the nearer first.
type link [2]string

// bottleneck is the link of the active route where frames last waited long.
type bottleneck struct {
	link
	queuedAt, shedAt time.Time
}

// link returns one of a route's links, counted from this relay, or the zero value.
func (c *candidate) link(i int) link {
	if hops := c.route.Hops; i+1 < len(hops) {
		return link{hops[i], hops[i+1]}
	}
	return link{}
}

func (c *candidate) crosses(l link) bool {
	i := slices.Index(c.route.Hops, l[0])
	return i >= 0 && c.link(i) == l
}

// queues reports whether the route's frames are waiting at a link.
func (c *candidate) queues() bool { return c.Report.Backlog.Wait > 0 || c.Report.Backlog.Shed }

// queuesWith reports whether c's frames are waiting at a link that other crosses too.
func (c *candidate) queuesWith(other *candidate) bool {
	return c.queues() && other.crosses(c.link(c.Report.Backlog.Link))
}

// outdates reports whether c has later word that other's backlog is over. Routes that are the same from a link on share one feed over it.
func (c *candidate) outdates(other *candidate) bool {
	own, rest := c.route.Hops, other.route.Hops[min(other.Report.Backlog.Link, len(other.route.Hops)):]
	return c.Source == other.Source && !c.queues() && c.Report.Life == other.Report.Life && c.Report.Head > other.Report.Head &&
		slices.Equal(own[max(len(own)-len(rest), 0):], rest)
}

// noteBacklogs takes what the routes' frames and reports show of the links.
func (s *Splicer) noteBacklogs(now time.Time) {
	a, f := s.active, &s.failover
	if a.paced() && a.answered && a.heard.Sub(s.reached(a)) > a.Report.Gap+slipsAfter {
		f.slippedAt = now
	}
	for _, c := range s.candidates {
		b := c.Report.Backlog
		if b.Wait <= longBacklog && (!b.Shed || b.Wait == 0) || !c.Want.Carry || !c.queuesWith(a) {
			continue
		}
		if l := c.link(b.Link); l != f.bottleneck.link {
			f.bottleneck = bottleneck{link: l}
		}
		if f.bottleneck.queuedAt = now; b.Shed && s.playing() && s.slowLink(now, a) != "" { // a link that has room sheds an old backlog too
			f.bottleneck.shedAt = now
		}
	}
}

// bringsThroughQueue reports whether a fresh group is coming by a route whose reports wait behind its frames, and so say little.
func (s *Splicer) bringsThroughQueue(now time.Time, c *candidate) bool {
	return c.queues() && !c.longSilent(now) && (s.offered(now, c, false) != nil || c.Report.Backlog.Shed) // a link sheds only for a group that fits
}

// getsNoRoom reports whether c crosses a link that another route is filling. It would bring nothing or hold that one up, and
// its reports would wait too. Nor is a group that a link has left out fetched over it again.
func (s *Splicer) getsNoRoom(now time.Time, c *candidate) bool {
	fills := func(other *candidate) bool {
		flows := now.Sub(other.heard) <= min(other.tolerated(), swapTakes)
		return other != c && other.Want.Carry && other.queuesWith(c) && !c.outdates(other) && other.Usable() &&
			(flows || other.Report.Backlog.Shed && other.Source == c.Source)
	}
	return c != s.contest.primary && (slices.ContainsFunc(s.candidates, fills) || s.sharesOverfullLink(now, c))
}

// joinsLateQueue reports whether c crosses a link at which the frames of a late hedge are waiting. It will be late too.
func (s *Splicer) joinsLateQueue(now time.Time, c *candidate) bool {
	return slices.ContainsFunc(s.candidates, func(other *candidate) bool {
		return other != c && other.hedged() && other.queuesWith(c) && s.late(now, other)
	})
}

// isNoWider reports whether the active route is still getting on, and c's link would do no better: it is the same link, or c was left for a
// backlog and has shown no room since. That link sheds a group now and then, and viewers would change source for every one.
func (s *Splicer) isNoWider(now time.Time, c *candidate) bool {
	a := s.active
	if s.sharesOverfullLink(now, c) {
		return true
	}
	if c.Source == a.Source || !a.Usable() || a.queuesWith(c) || len(s.failback.penalties) == 0 {
		return false
	}
	if past := s.penalty(c); past.queued != c.key() || a.queues() && now.Sub(past.at) >= recentChange {
		return false
	}
	if !a.queues() {
		// A source that trails, but brings every group in time, is left only after a trial. A link that has been idle wins one group anyway.
		return s.edge.Trails(a.Feed) > inStep && s.delay(now, a) < lateAllowance && !s.silent(now, a) && s.arrival(now, a, floorSpeed).seq == s.output.Next
	}
	keepsUp := c.Want.Carry && now.Sub(c.CouldSend) >= answerWithin && !c.queues()
	return !keepsUp && s.edge.Trails(a.Feed) <= inStep
}

// sharesOverfullLink reports whether c's source is no further on than the active one, behind a link that has lately shed groups.
// The link would shed its groups too, and viewers would change source for every one.
func (s *Splicer) sharesOverfullLink(now time.Time, c *candidate) bool {
	a, b := s.active, &s.failover.bottleneck
	if !s.output.Started || now.Sub(b.shedAt) >= overfullFor || now.Sub(b.queuedAt) > s.edge.Period+workingSlack {
		return false
	}
	// How far the two have reported shows nothing: the active route's reports wait behind its frames, and those behind other tracks'.
	return c.Source != a.Source && a.crosses(b.link) && c.crosses(b.link) && a.Live() && a.Aligned() && s.edge.Trails(a.Feed) <= inStep
}

// crossesAnyway reports whether another edge is fetching c over the link where the active route's frames wait, and this edge
// should change to it. A joiner does so at once, since it has nothing to lose and the other has viewers who play. But another
// path of the same source may only be showing the backlog of the active one. Any other change comes when the link sheds groups,
// and every edge goes by the same order.
func (s *Splicer) crossesAnyway(now time.Time, c *candidate) bool {
	a := s.active
	switch {
	case c == a || c.Want.Carry || !c.Live() || !c.Aligned() || !a.queuesWith(c) || !c.queuesWith(a) || s.edge.Trails(c.Feed) > unknownSkew:
		return false
	case !s.output.Started && c.Source != a.Source && c.healthy() && s.edge.Trails(c.Feed) <= inStep && slices.Index(s.candidates, c) > slices.Index(s.candidates, a):
		return !slices.ContainsFunc(s.candidates, func(own *candidate) bool { // or else the backlog may be that of its own hedge
			return own.Source == c.Source && (own.Want.Carry || now.Sub(own.heard) <= answerWithin)
		})
	default:
		return a.Report.Backlog.Shed && c.key() < a.key()
	}
}
