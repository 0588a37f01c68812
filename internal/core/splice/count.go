package splice

import (
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// A source is misaligned if its numbers are this far from those delivered so
	// far, or, before the first delivery, from the best working source's.
	farFromHistory = 75 * time.Second
	farAtStart     = 5 * time.Minute
	// Fewer groups than this are never far, however long each may be.
	nearGroups = 30
	// outvoteLead is more than skew and rough dates explain.
	outvoteLead = workingSlack + lateAllowance
	// strayLimit bounds the wait for the channel's own count, while only a stray one is known.
	strayLimit = 1500 * time.Millisecond
)

// align forgets old counts, and decides whose numbers count.
func (s *Splicer) align(now time.Time) {
	e := &s.edge
	e.clocks = slices.DeleteFunc(e.clocks, func(k *clock) bool { return s.expired(now, k) || s.reinstate(now, k) })
	e.noteAgreement()
	if s.output.started {
		s.compareCounts(s.output.last, s.output.count, farFromHistory)
		s.outvote(now, s.output.count)
	} else if best := s.firstCount(now); best != nil {
		far := farAtStart
		if slices.ContainsFunc(s.candidates, (*candidate).stray) {
			far = farFromHistory // others have one
		}
		s.compareCounts(best.clock.mark, best.clock, far)
		s.outvote(now, best.clock)
	}
	for _, k := range e.clocks {
		k.wasLate = k.wasLate || k.born.Sub(e.born(k.seq, k.born)) > outvoteLead
	}
}

// outvote marks as misaligned the newcomers that would make a sound source look late. A source is sound if another has
// borne it out, and nothing has ever shown it late. One that has always been alone may have been late from the start.
// A source is also marked if its period is only the pace at which it caught up.
// The mark lasts only while the other supplies, so the newcomer still stands by.
func (s *Splicer) outvote(now time.Time, own *clock) {
	e := &s.edge
	for _, k := range e.clocks {
		k.witnessed = k.witnessed || slices.ContainsFunc(e.clocks, func(other *clock) bool {
			return other.source.name != k.source.name && other.steady && k.steady && k.leads(other).Abs() <= inStep
		})
	}
	supplies := slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.clock == own && c.live() && !c.report.Stray })
	if !supplies || !own.steady || now.Sub(own.progress) > max(own.period, own.own.period)+workingSlack {
		return
	}
	for _, c := range s.candidates {
		k := c.clock
		if k == nil || k.source.name == own.source.name {
			continue
		}
		if k.appeared.Equal(now) && s.output.started && s.active.clock == own && s.active.report.Lag <= inStep {
			k.found, own.found = own, nil
		}
		// Another edge may have seen it late. Its dates stay too early for a while after its period is right.
		k.hurried = (k.quicker(own) && (k.wasLate || c.stray()) || k.hurried && k.leads(own) > outvoteLead) && !k.outruns(own)
		if own.wasLate || k.witnessed || k.leads(own) <= outvoteLead {
			continue
		}
		k.outvoted = k.outvoted || own.witnessed && k.appeared.After(own.appeared) || c.report.Stray
	}
	for _, k := range e.clocks {
		k.misaligned = k.misaligned || k != own && (k.outvoted && !k.witnessed && !own.wasLate || k.hurried)
	}
}

// reinstate gives the live edge back to the source that had it before a newcomer came with a lead, and reports whether it did.
// The newcomer has stopped, and no source ever bore it out. So either its numbers were wrong, or the other is a last
// source that is late for good. That one is served once it has kept pace for countLasts, which it has done already.
func (s *Splicer) reinstate(now time.Time, newcomer *clock) bool {
	own := s.ledBy(newcomer)
	if own == nil || newcomer.witnessed || newcomer.misaligned || !own.steady {
		return false
	}
	stopped := func(k *clock) bool { return now.Sub(k.progress) > own.period+workingSlack }
	if !stopped(newcomer) || stopped(own) || newcomer.leads(own) <= outvoteLead {
		return false
	}
	own.reinstated = now
	return true
}

// ledBy returns the source that had kept pace for countLasts before a newcomer led it, or nil. Its ingress may have watched for longer than this edge.
func (s *Splicer) ledBy(newcomer *clock) *clock {
	if own := newcomer.found; own != nil && newcomer.appeared.Sub(own.onPace.born) >= countLasts {
		return own
	}
	for _, c := range s.candidates {
		if c.live() && c.report.Established && c.clock != nil && c.source.name != newcomer.source.name && !c.clock.witnessed {
			return c.clock
		}
	}
	return nil
}

// leads returns how much sooner than another k begins a group.
func (k *clock) leads(other *clock) time.Duration {
	return other.born.Sub(k.born) + other.stride.Span(other.seq, k.seq, other.period)
}

// quicker reports whether k's period is by times of arrival, and markedly shorter than another's.
func (k *clock) quicker(other *clock) bool {
	return k.unstamped && k.own.steady && !k.own.declared && k.own.period < other.own.period-other.own.period/10
}

// outruns reports whether k's groups really come sooner than another's, by more than skew.
func (k *clock) outruns(other *clock) bool {
	next := func(k *clock) media.Seq {
		if k.whole {
			return other.stride.Next(k.seq)
		}
		return k.seq
	}
	return other.progress.Sub(k.progress)+other.stride.Span(next(other), next(k), other.own.period) > outvoteLead
}

// offset is how far k's numbers are ahead of those that m stands for.
func (e *liveEdge) offset(k *clock, m mark) time.Duration {
	if near := nearGroups * e.stride.Step(); k.seq+near > m.seq && m.seq+near > k.seq {
		return 0
	}
	d := float64(int64(k.seq-m.seq))*float64(e.likelyPeriod())/float64(e.stride.Step()) - float64(k.born.Sub(m.born))
	if away := k.born.Sub(m.born) - unavailableAfter; e.period == 0 && away > 0 && d > 0 {
		d = max(d-float64(away/leastPeriod)*float64(guessedPeriod), 0) // the guess may be far too long
	}
	return time.Duration(max(min(d, float64(forever)), -float64(forever)))
}

// compareCounts marks the counts that are far from a reference, or are known to differ from its own, as misaligned.
func (s *Splicer) compareCounts(reference mark, own *clock, far time.Duration) {
	e := &s.edge
	compare := func(k *clock) {
		offset := e.offset(k, reference)
		k.misaligned = offset > far || offset < -far && k.seq < reference.seq || e.countsApart(k, own) || e.countsApart(own, k)
		if !e.steady && k.life == e.supplier {
			k.misaligned = false // its own groups come as they please
		}
	}
	for _, k := range e.clocks {
		compare(k)
	}
	// A count that no longer tells the time still decides whether its route's groups can be used.
	for _, c := range s.candidates {
		if c.clock != nil && !slices.Contains(e.clocks, c.clock) {
			compare(c.clock)
		}
	}
}

// countsApart reports whether k trails other by more than it can be late. The two counts then
// differ, however alike. Without that proof k is taken to be late: freshness wins.
func (e *liveEdge) countsApart(k, other *clock) bool {
	// By their own periods only. The track's depends on who is misaligned, so the answer would flip with every step.
	at, known := other.born, k.seq <= other.seq
	if other.own.steady {
		at, known = at.Add(e.stride.Span(other.seq, k.seq, other.own.period)), true
	} else if k.own.steady {
		at, known = at.Add(e.stride.Span(other.seq, k.seq, k.own.period)), true
	}
	return known && k.leeway > 0 && e.agreed[k.source] != k.leeway && k.born.Sub(at) > k.leeway+maxSkew+lagStep
}

// noteAgreement finds restarted counts that are in step with another source's. If they
// part later, one of them is late, whether or not its ingress can see that.
func (e *liveEdge) noteAgreement() {
	for _, k := range e.clocks {
		if k.leeway == 0 || !k.dated() || e.agreed[k.source] == k.leeway || !slices.ContainsFunc(e.clocks, func(other *clock) bool {
			return other.source != k.source && other.dated() && e.project(other.mark, k.seq).Sub(k.born).Abs() <= maxSkew+lagStep
		}) {
			continue
		}
		if e.agreed == nil || len(e.agreed) == maxClocks {
			e.agreed = map[sourceID]time.Duration{}
		}
		e.agreed[k.source] = k.leeway
	}
}

// dated reports whether k's births can be compared closely. Its first group's is only an estimate until that is whole.
func (k *clock) dated() bool { return k.steady && (k.whole || k.seq > k.first.seq) }

// firstCount returns the route whose numbers a track goes by until it has delivered a group.
func (s *Splicer) firstCount(now time.Time) *candidate {
	trusted := s.leastAstray(now)
	best := s.bestProgressing(now, trusted)
	if best != nil && best.stray() && !s.passed(now, s.created.Add(strayLimit)) {
		// The channel's own count may only be stuck behind a link, and there is time to look for another path.
		for _, c := range s.candidates {
			if c.live() && !c.stray() && c.clock != nil {
				return c
			}
		}
	}
	if best == nil || best.report.Whole && (s.fresh(now, best.report.Born) || s.nextIsNear(now, best)) {
		return best
	}
	// It has no group to give. Another source's is taken if it is here, or if this one has already left one unfinished.
	for _, c := range trusted {
		if c != best && c.report.Whole && s.progressing(now, c) && (best.report.Whole || best.report.Head > best.clock.first.seq || s.offered(now, c, true) != nil) {
			return c
		}
	}
	return best
}

// nextIsNear reports whether c is about to finish the group after its latest, in time for a joiner. Another count's would take as long to fetch.
func (s *Splicer) nextIsNear(now time.Time, c *candidate) bool {
	due := c.report.Born.Add(2 * c.report.Period)
	return c.want.Carry && c.report.Steady && !s.failsJoiner(now, c) && now.After(due.Add(-unknownSkew)) && now.Before(due.Add(answerWithin)) &&
		due.Sub(c.trying) < guessedPeriod+lateAllowance
}

// leastAstray returns the routes that a track with no history may take its count from. It passes
// over a source that an edge has seen to leave the channel's count, and then one that has only
// just started again from nothing, as long as some other keeps up. Then it passes over those that don't.
func (s *Splicer) leastAstray(now time.Time) []*candidate {
	restarted := func(c *candidate) bool {
		return c.report.Leeway > 0 && s.edge.stride.Span(0, c.report.Head, c.report.Period) < countLasts
	}
	keepsUp := func(c *candidate) bool {
		inTime := c.report.Whole || c.clock != nil && c.report.Head > c.clock.first.seq || c.report.Born.Sub(s.condition.since) < unknownSkew // its next group will be
		return inTime && s.progressing(now, c) && c.ownDelay(now)+c.report.Lag < workingSlack && !s.failsJoiner(now, c)
	}
	trusted := s.candidates
	for _, astray := range []func(*candidate) bool{(*candidate).stray, restarted, func(c *candidate) bool { return !keepsUp(c) }} {
		if rest := slices.DeleteFunc(slices.Clone(trusted), astray); slices.ContainsFunc(rest, keepsUp) {
			trusted = rest
		}
	}
	return trusted
}

// noteTooOld finds the routes whose latest group was too old for a joiner's budget as soon as it was finished.
// Only the chosen count's groups can be dated, so the answer is kept for after that has changed.
func (s *Splicer) noteTooOld(now time.Time) {
	if s.output.started {
		return
	}
	for _, c := range s.candidates {
		// A first report doesn't say when its group was finished.
		seen := c.live() && c.clock != nil && c.doneAt.After(c.clock.appeared)
		if r := &c.report; seen && c.aligned() && r.Whole && c.tooOldAt.Before(c.doneAt) && !s.fresh(c.doneAt, s.bornOf(c, &feed.Copy{Seq: r.Head, Born: r.Born.Add(c.shift)})) {
			c.tooOldAt = c.doneAt
			s.lookAgain(now) // another count may have a group that is still fresh
		}
		if c.live() && c.want.Carry && c.answered && c.paced() && s.passed(s.readUntil(now, c), c.heard.Add(c.report.Gap+hopelessAfter)) {
			c.tooOldAt = now // it has stalled for so long that its group will be
		}
		if c.live() && c.want.Carry && !c.answered && c.report.Steady && s.passed(s.readUntil(now, c), c.trying.Add(max(c.report.Period, guessedPeriod)+lateAllowance)) {
			c.tooOldAt = now // not one frame has come in a group's time
		}
	}
}

// failsJoiner reports whether c has shown that viewers would wait too long for a first group, however punctual its reports are.
// Either its latest group was too old for their budget as soon as it was whole, or they have waited for a group behind a full link.
func (s *Splicer) failsJoiner(now time.Time, c *candidate) bool {
	if now.Sub(c.tooOldAt) < c.report.Period+workingSlack {
		return true
	}
	n := s.failover.narrow
	return now.Before(n.until) && c.crosses(n.link) && s.passed(now, s.condition.since.Add(max(c.report.Period, guessedPeriod)+lateAllowance))
}

// ownDelay is Splicer.delay by the source's own period. The track's depends on the count that is chosen, so that choice can't go by it.
func (c *candidate) ownDelay(now time.Time) time.Duration {
	r := &c.report
	if !r.Steady {
		return 0
	}
	return max(c.lateBy, now.Sub(r.Born.Add(r.Stride.Span(r.Head, c.inProgress(), r.Period)+r.Period+c.transit)))
}

func (c *candidate) stray() bool { return c.live() && c.report.Stray }

// awaitsCount reports whether every source that has answered is known to be astray. A relay
// that has just started may not have the route to another yet.
func (s *Splicer) awaitsCount(now time.Time) bool {
	astray := false
	for _, c := range s.candidates {
		if c.live() && !c.report.Stray {
			return false
		}
		astray = astray || c.live()
	}
	return astray && now.Sub(s.created) < strayLimit
}

// countIsGone reports whether no source is left that could go on with the numbers delivered:
// none is lost or has just left, and each has been seen to take up others. Nothing is then gained by waiting.
func (s *Splicer) countIsGone(now time.Time) bool {
	return !slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		return (c.role != detour || c.live()) && (c.aligned() || !s.progressing(now, c) || !s.passed(now, c.clock.appeared.Add(endedAfter)))
	}) && len(s.channel.Absent(now.Add(-unavailableAfter))) == 0
}

// countsAfresh reports whether the only sources that work have numbers that can
// never follow those delivered.
func (s *Splicer) countsAfresh(now time.Time) bool {
	o, found := &s.output, false
	for _, c := range s.candidates {
		if !o.started || !s.progressing(now, c) {
			continue
		}
		// A source that trails another is late, not renumbered, unless it has only
		// just started afresh.
		k := c.clock
		restarted := (k.recounted || timetable.Young(k.first.seq, s.edge.likelyPeriod())) && k.appeared.After(o.at.Add(-s.edge.period))
		// A first report looks punctual even if a backlog is about to follow it.
		onTime := s.passed(now, k.appeared.Add(lateAllowance)) && s.edge.age(now, k.seq, k.born.Add(-c.report.Lag)) < 2*s.edge.period+workingSlack
		// A late source that has left viewers unavailable is as good as stalled, unless they would only start on it again.
		useless := s.condition.now == port.Unavailable && !c.healthy() && c != s.bestProgressing(now, s.candidates)
		// A path that has been cut still gives its last report, which is of a group from before the latest.
		if k.misaligned || k.seq < o.last.seq && k.born.After(o.last.born) && (restarted || onTime) {
			found = found || !s.awaitsRival(now, c)
		} else if !useless {
			return false
		}
	}
	return found
}

// awaitsRival reports whether c's count has only just been heard of, and another source has yet to answer.
func (s *Splicer) awaitsRival(now time.Time, c *candidate) bool {
	return slices.ContainsFunc(s.candidates, func(other *candidate) bool { return other.source != c.source && other.pending() }) &&
		!s.passed(now, c.clock.appeared.Add(endedAfter))
}

// renumber starts the track again with a new count.
func (s *Splicer) renumber(now time.Time) {
	c := s.bestProgressing(now, s.candidates)
	s.setCondition(now, port.Renumbered, fmt.Sprintf("group numbers went from %d to %d", s.output.last.seq, c.clock.seq))
	s.output = output{info: s.output.info}
	s.edge.clocks = slices.DeleteFunc(s.edge.clocks, func(k *clock) bool {
		// The count that is left behind may have stopped only a moment ago.
		return now.Sub(k.progress) > s.edge.period+workingSlack || k.source.name == c.source.name && k != c.clock
	})
	for _, k := range s.edge.clocks {
		k.misaligned = false
	}
	s.active, s.switchFrom, s.condition.since, s.channel.renumbers, s.edge.since = c, nil, now, now, now
	s.setCondition(now, port.Flowing, "")
	s.host.Wake(s)
}
