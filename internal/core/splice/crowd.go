package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/wire"
)

// Two routes may cross a link that has room for one copy of the track and not for two. Both are then
// late, and each one's lateness would be a reason to fetch the other. A feed's report says
// at which link its frames wait, and for how long, which tells a full link from a slow source.

const (
	// timedFor is how long after trouble the links go on measuring their queues.
	timedFor = 10 * time.Second
	// They begin when frames are this late, so that the cause is known by the time that it is trouble.
	slipsAfter = 100 * time.Millisecond
	// backlogShows is how long after a route is asked to carry its report tells of a full link.
	backlogShows = 600 * time.Millisecond
	// A link with a long backlog is taken for narrow afterwards too. Finding that
	// out again would cost what its sockets hold of the second copy.
	longBacklog, narrowFor = 300 * time.Millisecond, 30 * time.Second
)

// timed reports whether a route's links should measure their queues.
func (s *Splicer) timed(now time.Time, c *candidate) bool {
	f := &s.failover
	return !s.playing() || now.Sub(f.troubleAt) < timedFor || now.Sub(f.slippedAt) < timedFor ||
		now.Before(f.narrow.until) || s.failback.successor != nil || c.Report.Gap > feed.SparseGap
}

// queues reports whether the route's frames are waiting at a link.
func (c *candidate) queues() bool { return c.Report.Backlog.Wait > 0 || c.Report.Backlog.Shed }

// bringsThroughQueue reports whether a fresh group is coming by a route whose reports wait behind its frames, and so say little.
func (s *Splicer) bringsThroughQueue(now time.Time, c *candidate) bool {
	return c.queues() && !c.longSilent(now) && s.offered(now, c, false) != nil
}

// link is two neighbours on a route, the nearer first.
type link [2]string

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

// queuesWith reports whether c's frames are waiting at a link that other crosses too.
func (c *candidate) queuesWith(other *candidate) bool {
	return c.queues() && other.crosses(c.link(c.Report.Backlog.Link))
}

// narrow is the link where the active route last had a long backlog.
type narrow struct {
	link
	until time.Time
}

// noteFlight remembers a link whose backlog is the reason for a change of source.
func (s *Splicer) noteFlight(now time.Time, from, to *candidate) {
	if n := s.failover.narrow; from.Usable() && now.Before(n.until) && from.crosses(n.link) && !to.crosses(n.link) {
		s.failover.fled = narrow{n.link, now.Add(recentChange)}
	}
}

// isNoWider reports whether only a link holds the active route up, and c is behind one that was left for the same reason
// and has shown no room since. Each sheds a group now and then, and viewers would change source for every one.
func (s *Splicer) isNoWider(now time.Time, c *candidate) bool {
	a, fled := s.active, s.failover.fled
	if s.sharesOverfullLink(now, c) {
		return true
	}
	if !now.Before(fled.until) || !c.crosses(fled.link) || c.Source == a.Source || !a.Usable() || !a.queues() || a.queuesWith(c) {
		return false
	}
	return (c.queues() || !c.Want.Carry || now.Sub(c.CouldSend) < answerWithin) && s.sourceDelay(a) < longGrace
}

// sharesOverfullLink reports whether c's source is no further on than the active one, behind a link that has lately shed groups.
// The link would shed its groups too, and viewers would change source for every one.
func (s *Splicer) sharesOverfullLink(now time.Time, c *candidate) bool {
	a, l := s.active, s.failover.overfull
	if !s.output.Started || !now.Before(l.until) || s.calm(now) || c.Source == a.Source || !a.crosses(l.link) || !c.crosses(l.link) || !a.Live() || !a.Aligned() {
		return false
	}
	// The active route's reports wait behind its frames.
	return s.edge.Trails(a.Feed) <= inStep && (a.Report.Backlog.Wait > 0 || s.edge.Span(a.InProgress(), c.InProgress()) <= max(s.edge.Period, inStep))
}

// sourceDelay returns how late a carrying route's latest frame was before it waited at the link, or 0 if that is unknown.
func (s *Splicer) sourceDelay(c *candidate) time.Duration {
	for _, g := range slices.Backward(c.Hold.Copies()) {
		if g.Grew.Equal(c.heard) && !c.Report.Backlog.Blind {
			// What was in a cache could not be sent before it was asked for.
			due := slices.MaxFunc([]time.Time{s.reachedIn(c, g), c.CouldSend.Add(firstTransit)}, time.Time.Compare)
			return c.heard.Sub(due) - c.Report.Gap - c.Report.Backlog.Wait
		}
	}
	return 0
}

// competes reports whether a copy by c would take room that the active route is using, on a link that can't carry both.
func (s *Splicer) competes(now time.Time, c *candidate) bool {
	a, n := s.active, s.failover.narrow
	switch b := a.Report.Backlog; {
	case !a.Usable():
		return false
	case a.queuesWith(c) && (b.Shed || b.Link > 0):
		return true // silence here says nothing; the report ends by itself if frames stop there
	default:
		return !a.longSilent(now) && (a.queuesWith(c) || now.Before(n.until) && a.crosses(n.link) && c.crosses(n.link) && !s.leavesLinkIdle(now, c))
	}
}

// calm reports whether a group has gone by since the last long backlog.
func (s *Splicer) calm(now time.Time) bool {
	return now.Sub(s.failover.narrow.until.Add(-narrowFor)) > s.edge.Period+workingSlack
}

// leavesLinkIdle reports whether the active source is itself overdue with a group that c's has finished, and nothing has lately waited at a link.
// That a link was narrow is then no reason not to ask. It may have recovered unseen, and if not, c's frames soon queue there.
func (s *Splicer) leavesLinkIdle(now time.Time, c *candidate) bool {
	a := s.active
	return s.output.Started && s.calm(now) && c.Source != a.Source && !a.queues() && !c.queues() && c.Finished(s.output.Next) && !a.Finished(s.output.Next) &&
		s.delay(now, a) > longGrace && s.delay(now, c) < lateAllowance
}

// crowds reports whether c should not be asked, for the sake of a route that carries.
func (s *Splicer) crowds(now time.Time, c *candidate) bool {
	return s.sharesOverfullLink(now, c) || s.competes(now, c) && !s.deservesLink(now, c) || s.crowdsHedge(now, c) || s.mayCrowd(now, c) || s.waitsWith(now, c)
}

// mayCrowd reports whether c shares its first link with a route that has just begun to bring groups from a cache.
// If that link is narrow, the backlog takes a moment to show.
func (s *Splicer) mayCrowd(now time.Time, c *candidate) bool {
	return slices.ContainsFunc(s.candidates, func(other *candidate) bool {
		if other == c || !other.Want.Carry || !other.Live() || !other.answered || now.Sub(other.trying) >= backlogShows || !c.crosses(other.link(0)) {
			return false
		}
		return other == s.active && !s.playing() || !other.queues() && s.catchesUp(now, other)
	})
}

// catchesUp reports whether c is bringing a group, and has more of it to come than a live source would have.
func (s *Splicer) catchesUp(now time.Time, c *candidate) bool {
	g := s.offered(now, c, false)
	return g != nil && !g.Whole && now.Sub(g.Grew) < c.tolerated() && c.heard.Sub(s.reachedIn(c, g)) > slipsAfter
}

// deservesLink reports whether c should have a narrow link instead of the active route. Either it has more of
// the next group, or the active source is behind: the further, the less it counts what has come of that one's copy.
func (s *Splicer) deservesLink(now time.Time, c *candidate) bool {
	a := s.active
	behind := s.sourceDelay(a)
	if s.lagsBehind(c) {
		behind += a.Report.Lag - c.Report.Lag
	}
	switch {
	case s.lagsBehind(c) && !s.output.Started || behind > s.usualBudget()-s.edge.Period-lastCall && behind > longGrace:
		return true // the active route's groups would be too late even with the link to themselves
	case !s.output.Started || s.switchFrom != nil || !c.healthy() || a.Report.Backlog.Shed:
		return false
	}
	switch ours, theirs := s.lacks(a), s.lacks(c); {
	case !a.queues() && s.trouble(now, a) == causeIncomplete:
		return true // only c can supply the group, and the link may have recovered
	case behind > hopelessAfter:
		return theirs < max(ours*5/2, ours+maxSkew) // it may be running at half speed, and the other comes faster than that
	case behind > longGrace:
		return theirs < ours+maxSkew
	default:
		return theirs+slowAllowance < ours && a.queues()
	}
}

// rescues reports whether c is slow to bring a group that the active source has given up, over a link that
// they share. It will take over with that group, and the active route's later ones would only hold it up.
func (s *Splicer) rescues(now time.Time, c *candidate) bool {
	a, next := s.active, s.output.Next
	lost, g := a.Hold.Copy(next), s.offered(now, c, false)
	if !s.output.Started || s.switchFrom != nil || lost == nil || !lost.Dead || a.Report.Backlog.Shed || c.Source == a.Source || !c.healthy() || g == nil || g.Seq != next {
		return false
	}
	return s.edge.Trails(c.Feed) <= unknownSkew && s.catchesUp(now, c) && (c.queuesWith(a) || c.crosses(a.link(0)) && c.answered && now.Sub(c.answeredAt) > slipsAfter)
}

// lacks returns how much of the next group has yet to come by c.
func (s *Splicer) lacks(c *candidate) time.Duration {
	if g := c.Hold.Copy(s.output.Next); g != nil && !g.Dead {
		return s.edge.Period - c.PlayTime(g)
	}
	return s.edge.Period
}

// crowdsHedge reports whether c would take room from a hedge that is further on, and that only a link holds up.
func (s *Splicer) crowdsHedge(now time.Time, c *candidate) bool {
	return slices.ContainsFunc(s.candidates, func(other *candidate) bool {
		return other != c && other != s.active && other.hedged() && other.Usable() && other.queuesWith(c) && !other.longSilent(now) &&
			s.sourceDelay(other) < longGrace && s.lacks(other) <= s.lacks(c)
	})
}

// crossesAnyway reports whether another edge is fetching c over the link where the active route's frames wait, and this edge
// should change to it. A joiner does so at once, since it has nothing to lose and the other has viewers who play. But another
// path of the same source may only be showing the backlog of the active one. Any other change comes when the link sheds groups,
// and every edge goes by the same order.
func (s *Splicer) crossesAnyway(now time.Time, c *candidate) bool {
	a := s.active
	switch {
	case c.Want.Carry || !c.Live() || !c.Aligned() || s.edge.Trails(c.Feed) > unknownSkew || !a.queuesWith(c) || !c.queuesWith(a):
		return false
	case !s.output.Started && c.Source != a.Source && c.healthy() && s.edge.Trails(c.Feed) <= inStep && slices.Index(s.candidates, c) > slices.Index(s.candidates, a):
		return !slices.ContainsFunc(s.candidates, func(own *candidate) bool { // or else the backlog may be that of its own hedge
			return own.Source == c.Source && (own.Want.Carry || now.Sub(own.heard) <= answerWithin)
		})
	default:
		return a.Report.Backlog.Shed && c.key() < a.key()
	}
}

// bringsOld reports whether c's backlog has much left of a group that has been settled without it.
func (s *Splicer) bringsOld(now time.Time, c *candidate) bool {
	if !s.output.Started || !c.Want.Carry || !c.queues() || c.Want.From >= s.output.Floor() || now.Sub(c.CouldSend) < answerWithin {
		return false
	}
	g := c.Hold.Copy(s.output.Last.Seq)
	return g != nil && !g.Whole && !g.Dead && c.PlayTime(g) < s.edge.Period-slowAllowance
}

// wouldBringOld reports whether c's path is broken, and would be sent groups that are settled when it heals.
func (s *Splicer) wouldBringOld(c *candidate) bool {
	return c.Report.State == wire.Broken && c.Want.Carry && c.Want.From < s.output.Floor()
}

// waitsWith reports whether c can bring nothing until the active route can too, when the copies would only hold each other up.
// Either their source is away, or they share a link that has gone quiet, or that sparse frames of the active route keep busy.
func (s *Splicer) waitsWith(now time.Time, c *candidate) bool {
	a := s.active
	if !a.Usable() {
		return c.Source == a.Source && c.Report.State == wire.Away && a.Report.State == wire.Away && !c.leftWhole(s.output.Next)
	}
	quiet := func(c *candidate) bool {
		return c.Report.Doubt || a.heard.Before(c.heardAgain) && now.Sub(c.heardAgain) < answerWithin
	}
	return c.crosses(a.link(0)) && (quiet(a) && quiet(c) || !c.hedged() && a.Hold.OnItsWay(now))
}

// thinOut leaves one copy on a link where two are holding each other up. It reports whether that has changed the active route.
func (s *Splicer) thinOut(now time.Time, cause string) bool {
	a := s.active
	if a.paced() && a.answered && a.heard.Sub(s.reached(a)) > a.Report.Gap+slipsAfter {
		s.failover.slippedAt = now
	}
	for _, c := range s.candidates {
		// Word of a backlog can last until the next group is whole, though the link has shown room since.
		current := now.Sub(c.Hold.Surged()) > s.edge.Period+workingSlack
		if b := c.Report.Backlog; (b.Wait > longBacklog || b.Shed && b.Wait > 0) && current && c.Want.Carry && c.queuesWith(a) {
			s.failover.narrow = narrow{c.link(b.Link), now.Add(narrowFor)}
			if b.Shed {
				s.failover.overfull = narrow{c.link(b.Link), now.Add(timedFor)}
			}
		}
		if fled := &s.failover.fled; c.queues() && c.link(c.Report.Backlog.Link) == fled.link && now.Before(fled.until) {
			fled.until = now.Add(recentChange)
		}
	}
	if now.Sub(a.Hold.Surged()) < longBacklog && a.crosses(s.failover.narrow.link) {
		s.failover.narrow, s.failover.overfull = narrow{}, narrow{} // it only dipped
	}
	for _, c := range s.candidates {
		switch {
		case c == s.failback.successor && a.queuesWith(c):
			if s.failback.successor = nil; !s.replacesPath(c) {
				s.failback.blame(now, c)
			}
		case s.replacesPath(c) && c.healthy() && !a.queues() && s.competes(now, c):
			// The link has no room for a trial. It holds nothing now that would be sent again, and c goes on from the next frame.
			s.promote(now, c, causeReroute)
			s.host.Wake(s)
			return true
		case c != a && s.switchFrom == nil && s.crossesAnyway(now, c):
			s.promote(now, c, causeLate)
			s.host.Wake(s)
			return true
		case c == a || !c.hedged():
		case cause == causeIncomplete && s.rescues(now, c):
			s.promote(now, c, cause)
			s.host.Wake(s)
			return true
		case c.Report.State == wire.Broken, s.sharesOverfullLink(now, c), s.waitsWith(now, c), s.competes(now, c) && !s.deservesLink(now, c), s.crowdsHedge(now, c):
			c.askedAt = time.Time{}
		case !s.competes(now, c) && (!c.queuesWith(a) || a.longSilent(now)):
		case transient(cause) && s.deservesLink(now, c) && c.healthy() && s.edge.Trails(c.Feed) <= unknownSkew && s.switchFrom == nil:
			s.promote(now, c, cause)
			a.askedAt = time.Time{}
			s.host.Wake(s)
			return true
		}
	}
	return false
}
