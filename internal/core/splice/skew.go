package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// joinTime covers the groups that a relay finds already whole when it begins to watch.
	joinTime = 2 * time.Second
	// inStep is the allowed skew, and what dates can be out by.
	inStep = maxSkew + 2*lagStep
)

// leadUnknown reports whether some source is not showing how early it is. One that has died,
// stalled or been cut off may be the earliest, and ordinary skew doesn't slip the live edge.
func (s *Splicer) leadUnknown(now time.Time) bool {
	e := &s.edge
	if e.period > 0 && e.period < longGroup {
		return true // such numbers can't be compared closely, and no joiner waits long for the next group
	}
	// A lead can't be carried on from one uneven group to the next, so it is known only while its source runs.
	never := !e.steady && now.Sub(e.since) > countLasts+2*e.likelyPeriod()
	if e.uneven = (e.uneven || never || !e.steady && e.sighted) && e.paired && s.lacksASource(now); e.uneven || never {
		return e.uneven
	}
	for _, k := range e.clocks {
		// A source that was alone may yet turn out to have been late. One that is
		// behind now may have been so ever since its ingress first heard it.
		if k.steady && !k.misaligned {
			// Only a group that ends on time has a date that is more than an estimate.
			punctual := now.Sub(k.born) < 2*k.period+workingSlack && k.whole && k.progress.Sub(k.born) < k.period+maxSkew
			k.sighted = (k.sighted || punctual) && k.born.Sub(e.born(k.seq, k.born)) <= maxSkew+lagStep && !e.leftBehind(k)
			e.sighted = e.sighted || k.sighted
		} else if k.sighted && e.steady && !k.misaligned {
			// Its dates have turned rough, but still show a lag of more than skew.
			k.sighted = k.born.Sub(e.born(k.seq, k.born)) <= outvoteLead
		}
	}
	unsighted := func(name string) bool {
		if e.sighted && !e.paired {
			return false // no later life of a lone source has a lead to show
		}
		return !slices.ContainsFunc(e.clocks, func(k *clock) bool { return k.sighted && !k.misaligned && k.source.name == name })
	}
	alone := true
	for _, c := range s.candidates {
		if unsighted(c.source.name) {
			return true
		}
		alone = alone && c.source == s.active.source
	}
	// Routing knows of no source that left before the relays started, so one that is alone may always have had a partner.
	young := now.Sub(s.host.Started) < countLasts && now.Sub(e.since) < joinTime
	// One that finished counts however long ago that was: those that are left may all have trailed it.
	return alone && (!e.paired && !s.output.started || now.Sub(s.host.Started) < countLasts) || young || slices.ContainsFunc(s.channel.Absent(time.Time{}), unsighted)
}

// leftBehind reports whether groups have been shorter since k's last, and no heir can be trusted to say by how much. Its dates then show no lead.
func (e *liveEdge) leftBehind(k *clock) bool {
	return slices.ContainsFunc(e.clocks, func(other *clock) bool {
		if other.seq <= k.seq || other.misaligned {
			return false
		}
		at, known := e.bornBy(k, other.seq)
		later := at.Sub(other.born)
		return known && (later > inStep || other == k.heir.of && later+k.heir.lead > 2*lagStep)
	})
}

// lacksASource reports whether a source that the channel has had is gone, or is not getting on by any route.
func (s *Splicer) lacksASource(now time.Time) bool {
	lacking := func(name string) bool {
		return !slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.source.name == name && s.progressing(now, c) })
	}
	return slices.ContainsFunc(s.channel.Absent(time.Time{}), lacking) ||
		slices.ContainsFunc(s.candidates, func(c *candidate) bool { return lacking(c.source.name) })
}

// slipAt returns how far the live edge has slipped, given a group's birth. It steps later when the earliest
// source stops telling the time, or is called live again after slowing. As much of that as may be skew is remembered.
func (s *Splicer) slipAt(seq media.Seq, born time.Time) time.Duration {
	if !s.output.started || !s.edge.steady {
		return 0
	}
	return min(timetable.Slip(s.output.slip, born.Sub(s.edge.project(s.output.last, seq))), maxSkew)
}

// slipped returns how much earlier than born a group began, as far as this edge or an ingress has seen dates slip.
// A source that never had a partner is the live edge once it is called live again, so its own slip doesn't count.
func (s *Splicer) slipped(seq media.Seq, born time.Time) time.Duration {
	if !s.edge.paired {
		return 0
	}
	slip := s.slipAt(seq, born)
	for _, c := range s.candidates {
		if c.live() && c.aligned() {
			slip = max(slip, min(c.report.Slip-s.trails(c), maxSkew))
		}
	}
	return slip
}

// notePartners finds out whether the track has ever had two sources.
func (s *Splicer) notePartners() {
	other := func(name string) bool { return name != s.active.source.name }
	s.edge.paired = s.edge.paired || slices.ContainsFunc(s.channel.Absent(time.Time{}), other) ||
		slices.ContainsFunc(s.candidates, func(c *candidate) bool { return other(c.source.name) })
}

// loneDoubt is the doubt about a source that has had no partner here, and may have had one before the relays started.
// One that has come back late is spared it until it is on time or the live edge, so that a restart or a move loses no group
// for it. A reserve is not, since it was set up to have a partner, and nor is one that remembers a partner.
func (s *Splicer) loneDoubt(now time.Time, c *candidate, born time.Time) time.Duration {
	cameBackLate := s.edge.sighted && c.clock != nil && !c.clock.sighted && now.Sub(born) > s.edge.likelyPeriod()+maxSkew
	if s.edge.paired || cameBackLate && !c.route.Reserve && !c.report.Paired {
		return 0
	}
	return maxSkew
}

// doubt returns how much earlier than born a group may have begun, given how much later than that a copy of it did.
func (s *Splicer) doubt(seq media.Seq, born time.Time, late time.Duration) time.Duration {
	doubt, spread := s.slipped(seq, born), late
	for _, c := range s.candidates {
		// No source is more than the allowed skew ahead of one that keeps time.
		if c.live() && c.aligned() && c.clock != nil && c.clock.sighted && c.report.Slip < lagStep {
			spread = max(spread, s.trails(c))
		}
	}
	switch {
	case !s.edge.inDoubt:
		return doubt
	case late > maxSkew+lagStep && !s.playing():
		return maxSkew // more than skew, so its own date bounds nothing
	default:
		return max(doubt, maxSkew-spread)
	}
}

// trails returns how much later than the earliest source c's begins its groups.
func (s *Splicer) trails(c *candidate) time.Duration {
	if k := c.clock; k != nil && s.edge.steady && k.steady {
		return k.born.Sub(s.edge.born(k.seq, k.born))
	}
	return 0
}

// startInStep has a track that has yet to deliver start on the best route whose source is within the allowed skew.
func (s *Splicer) startInStep() {
	if s.output.started || s.trails(s.active) <= inStep {
		return
	}
	for _, c := range s.candidates {
		if c.healthy() && c.report.Steady && s.trails(c) <= inStep {
			s.active = c
			return
		}
	}
}

// startInTime has a track that has yet to deliver leave a source whose groups are too old as soon as they are whole, for one that is ahead of it.
// Its lateness may have been there since its first report, and then passes for the path's usual delay.
func (s *Splicer) startInTime(now time.Time) {
	a := s.active
	if s.output.started || !a.live() || now.Sub(a.tooOldAt) >= a.report.Period+workingSlack {
		return
	}
	for _, c := range s.candidates {
		if c.healthy() && c.aligned() && !s.failsJoiner(now, c) && c.report.Head > s.edge.stride.Next(a.report.Head) {
			s.active = c
			return
		}
	}
}

// startOnBetter has a track that is waiting for its first group move to a better route that has turned up meanwhile, if that
// is as far on. Encoders that start together connect in any order, and the viewer would be moved a few groups later.
func (s *Splicer) startOnBetter(now time.Time) {
	a := s.active
	if s.output.started || !a.live() || s.offered(now, a, true) != nil {
		return
	}
	for _, c := range s.candidates[:slices.Index(s.candidates, a)] {
		untried := c.trying.IsZero() && c.created.After(a.created)
		if untried && c.healthy() && c.inProgress() == a.inProgress() && c.report.Born.Sub(a.report.Born).Abs() < lateAllowance {
			s.active = c
			return
		}
	}
}
