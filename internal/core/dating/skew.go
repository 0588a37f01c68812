package dating

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// joinTime covers the groups that a relay finds already whole when it begins to watch.
	joinTime = 2 * time.Second
	// InStep is the allowed skew, and what dates can be out by.
	InStep = maxSkew + 2*LagStep
)

// leadUnknown reports whether some source is not showing how early it is. One that has died,
// stalled or been cut off may be the earliest, and ordinary skew doesn't slip the live edge.
func (e *Edge) leadUnknown(now time.Time) bool {
	if e.Period > 0 && e.Period < LongGroup {
		return true // such numbers can't be compared closely, and no joiner waits long for the next group
	}
	// A lead can't be carried on from one uneven group to the next, so it is known only while its source runs.
	never := !e.Steady && now.Sub(e.Since) > CountLasts+2*e.LikelyPeriod()
	if e.uneven = (e.uneven || never || !e.Steady && e.sighted) && e.paired && e.lacksASource(now); e.uneven || never {
		return e.uneven
	}
	for _, k := range e.clocks {
		// A source that was alone may yet turn out to have been late. One that is
		// behind now may have been so ever since its ingress first heard it.
		if k.Steady && !k.misaligned {
			// Only a group that ends on time has a date that is more than an estimate.
			punctual := now.Sub(k.Born) < 2*k.Period+WorkingSlack && k.whole && k.progress.Sub(k.Born) < k.Period+maxSkew
			k.sighted = (k.sighted || punctual) && k.Born.Sub(e.Born(k.Seq, k.Born)) <= maxSkew+LagStep && !e.leftBehind(k)
			e.sighted = e.sighted || k.sighted
		} else if k.sighted && e.Steady && !k.misaligned {
			// Its dates have turned rough, but still show a lag of more than skew.
			k.sighted = k.Born.Sub(e.Born(k.Seq, k.Born)) <= outvoteLead
		}
	}
	unsighted := func(name string) bool {
		if e.sighted && !e.paired {
			return false // no later life of a lone source has a lead to show
		}
		return !slices.ContainsFunc(e.clocks, func(k *Clock) bool { return k.sighted && !k.misaligned && k.Source.Name == name })
	}
	alone := true
	for _, c := range e.Feeds {
		if unsighted(c.Source.Name) {
			return true
		}
		alone = alone && c.Source == e.active.Source
	}
	// Routing knows of no source that left before the relays started, so one that is alone may always have had a partner.
	young := now.Sub(e.track.RelayStarted()) < CountLasts && now.Sub(e.Since) < joinTime
	// One that finished counts however long ago that was: those that are left may all have trailed it.
	return alone && (!e.paired && !e.position.Started || now.Sub(e.track.RelayStarted()) < CountLasts) || young || slices.ContainsFunc(e.track.Absent(time.Time{}), unsighted)
}

// leftBehind reports whether groups have been shorter since k's last, and no heir can be trusted to say by how much. Its dates then show no lead.
func (e *Edge) leftBehind(k *Clock) bool {
	return slices.ContainsFunc(e.clocks, func(other *Clock) bool {
		if other.Seq <= k.Seq || other.misaligned {
			return false
		}
		at, known := e.bornBy(k, other.Seq)
		later := at.Sub(other.Born)
		return known && (later > InStep || other == k.heir.of && later+k.heir.lead > 2*LagStep)
	})
}

// lacksASource reports whether a source that the channel has had is gone, or is not getting on by any route.
func (e *Edge) lacksASource(now time.Time) bool {
	lacking := func(name string) bool {
		return !slices.ContainsFunc(e.Feeds, func(c *Feed) bool { return c.Source.Name == name && c.Progressing(now) })
	}
	return slices.ContainsFunc(e.track.Absent(time.Time{}), lacking) ||
		slices.ContainsFunc(e.Feeds, func(c *Feed) bool { return lacking(c.Source.Name) })
}

// slipAt returns how far the live edge has slipped, given a group's birth. It steps later when the earliest
// source stops telling the time, or is called live again after slowing. As much of that as may be skew is remembered.
func (e *Edge) slipAt(seq media.Seq, born time.Time) time.Duration {
	if !e.position.Started || !e.Steady {
		return 0
	}
	return min(timetable.Slip(e.position.slip, born.Sub(e.Project(e.position.Last, seq))), maxSkew)
}

// slipped returns how much earlier than born a group began, as far as this edge or an ingress has seen dates slip.
// A source that never had a partner is the live edge once it is called live again, so its own slip doesn't count.
func (e *Edge) slipped(seq media.Seq, born time.Time) time.Duration {
	if !e.paired {
		return 0
	}
	slip := e.slipAt(seq, born)
	for _, c := range e.Feeds {
		if c.Live() && c.Aligned() {
			slip = max(slip, min(c.Report.Slip-e.Trails(c), maxSkew))
		}
	}
	return slip
}

// notePartners finds out whether the track has ever had two sources.
func (e *Edge) notePartners() {
	other := func(name string) bool { return name != e.active.Source.Name }
	e.paired = e.paired || slices.ContainsFunc(e.track.Absent(time.Time{}), other) ||
		slices.ContainsFunc(e.Feeds, func(c *Feed) bool { return other(c.Source.Name) })
}

// loneDoubt is the doubt about a source that has had no partner here, and may have had one before the relays started.
// One that has come back late is spared it until it is on time or the live edge, so that a restart or a move loses no group
// for it. A reserve is not, since it was set up to have a partner, and nor is one that remembers a partner.
func (e *Edge) loneDoubt(now time.Time, c *Feed, born time.Time) time.Duration {
	cameBackLate := e.sighted && c.Clock != nil && !c.Clock.sighted && now.Sub(born) > e.LikelyPeriod()+maxSkew
	if e.paired || cameBackLate && !c.Reserve && !c.Report.Paired {
		return 0
	}
	return maxSkew
}

// doubt returns how much earlier than born a group may have begun, given how much later than that a copy of it did.
func (e *Edge) doubt(seq media.Seq, born time.Time, late time.Duration) time.Duration {
	doubt, spread := e.slipped(seq, born), late
	for _, c := range e.Feeds {
		// No source is more than the allowed skew ahead of one that keeps time.
		if c.Live() && c.Aligned() && c.Clock != nil && c.Clock.sighted && c.Report.Slip < LagStep {
			spread = max(spread, e.Trails(c))
		}
	}
	switch {
	case !e.inDoubt:
		return doubt
	case late > maxSkew+LagStep && !e.track.Playing():
		return maxSkew // more than skew, so its own date bounds nothing
	default:
		return max(doubt, maxSkew-spread)
	}
}

// Trails returns how much later than the earliest source c's begins its groups.
func (e *Edge) Trails(c *Feed) time.Duration {
	if k := c.Clock; k != nil && e.Steady && k.Steady {
		return k.Born.Sub(e.Born(k.Seq, k.Born))
	}
	return 0
}
