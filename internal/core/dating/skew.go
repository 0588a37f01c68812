package dating

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// InStep is the allowed skew, and what dates can be out by.
	InStep = maxSkew + 2*LagStep
)

// leadUnknown reports whether some source is not showing how early it is. One that has died,
// stalled or been cut off may be the earliest, and ordinary skew doesn't slip the live edge.
// A source that has always been alone is the live edge. Its dates are in doubt only if they are guessed from arrivals.
func (e *Edge) leadUnknown(now time.Time) bool {
	if !e.paired {
		return e.partnerStated() || e.active.Report.Unstamped && e.active.Report.Basis == media.Guessed
	}
	if e.Period > 0 && e.Period < LongGroup {
		return true // such numbers can't be compared closely, and no joiner waits long for the next group
	}
	// A lead can't be carried on from one uneven group to the next, so it is known only while its source runs.
	never := !e.Steady && now.Sub(e.Since) > CountLasts+2*e.LikelyPeriod()
	if e.uneven = (e.uneven || never || !e.Steady && e.sighted) && e.lacksASource(now); e.uneven || never {
		return e.uneven
	}
	for _, k := range e.clocks {
		// A source that was alone may yet turn out to have been late. One that is
		// behind now may have been so ever since its ingress first heard it.
		if k.Steady && !k.misaligned {
			// Only a group that ends on time has a date that is more than an estimate.
			punctual := now.Sub(k.Born) < 2*k.Period+WorkingSlack && k.whole && k.progress.Sub(k.Born) < k.Period+maxSkew
			k.sighted = (k.sighted || punctual) && e.behind(k) <= maxSkew+LagStep && !e.leftBehind(k)
			e.sighted = e.sighted || k.sighted
		} else if k.sighted && e.Steady && !k.misaligned {
			// Its dates have turned rough, but still show a lag of more than skew.
			k.sighted = e.behind(k) <= outvoteLead
		}
	}
	unsighted := func(name string) bool {
		return !slices.ContainsFunc(e.clocks, func(k *Clock) bool {
			return k.sighted && !k.misaligned && (k.Source.Name == name || slices.Contains(k.outlived, name))
		})
	}
	return e.anySource(unsighted)
}

// bequeath leaves the lead of a source that no longer tells the time with those that were seen beside it.
func (e *Edge) bequeath(gone *Clock) {
	measured := func(k *Clock) bool { return k.sighted && k.exact() }
	for _, k := range e.clocks {
		if k.Source.Name != gone.Source.Name && measured(k) && measured(gone) && gone.slip < LagStep {
			if k.trailed = max(k.trailed, e.behind(k)+gone.trailed); !slices.Contains(k.outlived, gone.Source.Name) {
				k.outlived = append(k.outlived, gone.Source.Name)
			}
		}
	}
}

// exact reports whether a lead over k, or k's own, can be carried on. Without a declared period the error grows with each group.
func (k *Clock) exact() bool { return k.Declared && !k.Unstamped && !k.misaligned }

// Measured is what to tell c's ingress, for the sake of edges that never hear its source's partner. See wire.Want.
func (e *Edge) Measured(now time.Time, c *Feed) bool {
	if c.Clock == nil || e.inDoubt {
		return false
	}
	lasts := !slices.ContainsFunc(e.clocks, func(k *Clock) bool { return !k.exact() })
	if e.told {
		return c.Report.Measured && lasts
	}
	slipped := slices.ContainsFunc(e.clocks, func(k *Clock) bool { return k.slip >= LagStep && len(k.outlived) == 0 }) ||
		max(e.position.slip, e.behind(c.Clock)) >= max(c.Report.Lag, c.Report.Slip)+LagStep // by more than its ingress knows of
	// An ingress is told a lag only beside a partner that runs. Without one, the word is kept up but never first given.
	compared := lasts && c.Report.Measured || !e.lacksASource(now)
	return e.paired && e.Steady && c.Clock.sighted && !slipped && e.hasAtMostTwoSources() && compared
}

// toldOfLead reports whether only one source of a pair tells the time here, and other edges have measured how far it trails.
func (e *Edge) toldOfLead() bool {
	return slices.ContainsFunc(e.Feeds, func(c *Feed) bool {
		return c.Report.Measured && len(e.clocks) == 1 && e.clocks[0] == c.Clock && c.Live() && c.Clock.Steady && e.hasAtMostTwoSources()
	})
}

func (e *Edge) hasAtMostTwoSources() bool {
	first := e.active.Source.Name
	second := first
	return !e.anySource(func(name string) bool {
		if second == first {
			second = name
		}
		return name != first && name != second
	})
}

// endedByAll reports whether every source has finished a group, and began it within the allowed skew of born. None can
// then be earlier, though the track may be too young for their leads to be known.
// Where frames are long, a source whose cover is not yet known began sooner than it seems.
func (e *Edge) endedByAll(seq media.Seq, born time.Time) bool {
	long := slices.ContainsFunc(e.clocks, func(k *Clock) bool { return k.givesCover() && k.Shift > 0 })
	return !e.anySource(func(name string) bool {
		return !slices.ContainsFunc(e.clocks, func(k *Clock) bool {
			return k.Source.Name == name && !k.misaligned && !k.opening.unheard && (k.covered || !long) && k.ended.Seq == seq && k.ended.Born.Sub(born).Abs() <= maxSkew+LagStep
		})
	})
}

// anySource asks of each source that the channel has, has had or should have. One that
// finished counts however long ago that was: those that are left may all have trailed it.
func (e *Edge) anySource(is func(name string) bool) bool {
	return slices.ContainsFunc(e.Feeds, func(c *Feed) bool { return is(c.Source.Name) }) ||
		slices.ContainsFunc(e.track.Absent(time.Time{}), is) ||
		slices.ContainsFunc(e.track.Entry().Sources, func(s lineup.Source) bool { return is(s.Name) })
}

// partnerStated reports whether a source that routing has only seen alone has a partner. Where the line-up lists
// the sources, that decides. Otherwise it has one if its cost ranks it behind another, or it remembers one.
func (e *Edge) partnerStated() bool {
	if entry := e.track.Entry(); len(entry.Sources) > 0 {
		return entry.HasPartner()
	}
	return slices.ContainsFunc(e.Feeds, func(c *Feed) bool { return c.Reserve || c.Report.Paired })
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
	return e.anySource(func(name string) bool {
		return !slices.ContainsFunc(e.Feeds, func(c *Feed) bool { return c.Source.Name == name && c.Progressing(now) })
	})
}

// slipAt returns how far the live edge has slipped, given a group's birth. It steps later when the earliest
// source stops telling the time, or is called live again after slowing. As much of that as may be skew is remembered.
func (e *Edge) slipAt(seq media.Seq, born time.Time) time.Duration {
	if !e.position.Started || !e.Steady {
		return 0
	}
	step := born.Sub(e.Project(e.position.Last, seq))
	if i := slices.IndexFunc(e.clocks, func(k *Clock) bool { return k.Seq == seq && !k.misaligned }); i >= 0 {
		step -= e.clocks[i].overran
	}
	return min(timetable.Slip(e.position.slip, step), maxSkew)
}

// slipped returns how much earlier than born a group began, as far as this edge or an ingress has seen dates slip.
// A source that never had a partner is the live edge once it is called live again, so its own slip doesn't count.
func (e *Edge) slipped(seq media.Seq, born time.Time) time.Duration {
	if !e.paired && !e.told {
		return 0
	}
	slip := e.slipAt(seq, born)
	for _, c := range e.Feeds {
		if c.Report.Slip > slip && c.Live() && c.Aligned() {
			slip = max(slip, min(c.Report.Slip-e.Trails(c), maxSkew))
		}
	}
	return slip
}

// Lead returns how much earlier than born a group of c's began at a source that has gone, if an edge saw them both.
// The slip bounds that, since it falls when c's source catches up.
func (e *Edge) Lead(c *Feed, seq media.Seq, born time.Time) time.Duration {
	switch {
	case c.Clock != nil && len(c.Clock.outlived) > 0:
		return min(c.Clock.trailed, e.slipped(seq, born))
	case e.told && c.Report.Measured:
		return c.Report.Slip
	}
	return 0
}

// notePartners finds out whether the track has ever had two sources.
func (e *Edge) notePartners() {
	other := func(name string) bool { return name != e.active.Source.Name }
	e.paired = e.paired || slices.ContainsFunc(e.track.Absent(time.Time{}), other) ||
		slices.ContainsFunc(e.Feeds, func(c *Feed) bool { return other(c.Source.Name) })
}

// Unwitnessed reports whether a newcomer's first group was over before any edge watched its pair. The earlier source may
// have come back a little late since, and then passes for the later one. The next group is never far off when that matters.
func (e *Edge) Unwitnessed(born time.Time) bool {
	return e.paired && !e.position.Started && !e.watched && !e.track.Resumes() && born.Add(e.LikelyPeriod()).Before(e.Since)
}

// doubt returns how much earlier than born a group may have begun, given how much later than that a copy of it did.
func (e *Edge) doubt(seq media.Seq, born time.Time, late time.Duration) time.Duration {
	doubt := e.slipped(seq, born)
	switch {
	case !e.inDoubt && !e.paired && e.active != nil && e.active.Report.Unstamped:
		return LateAllowance // its period gives its dates, but only arrivals say where that begins
	case !e.inDoubt, e.paired && e.endedByAll(seq, born):
		return doubt
	case !e.paired, late > maxSkew+LagStep && !e.track.Playing():
		return maxSkew // the copy's own date bounds nothing
	}
	spread := late
	for i, c := range e.Feeds {
		// No source is more than the allowed skew ahead of one that keeps time.
		if c.Live() && c.Aligned() && c.Clock != nil && c.Clock.sighted && c.Report.Slip < LagStep {
			if !slices.ContainsFunc(e.Feeds[:i], func(o *Feed) bool { return o.Clock == c.Clock && o.Live() && o.Report.Slip < LagStep }) { // paths share a clock
				spread = max(spread, e.Trails(c))
			}
		}
	}
	return max(doubt, maxSkew-spread)
}

// Trails returns how much later than the earliest source c's begins its groups.
func (e *Edge) Trails(c *Feed) time.Duration {
	if k := c.Clock; k != nil && e.Steady && k.Steady {
		return e.behind(k)
	}
	return 0
}

// behind returns how much later than the earliest source k began its latest group. A step asks that many times.
func (e *Edge) behind(k *Clock) time.Duration {
	if k.behindAt != e.changes || e.comparing {
		k.behind, k.behindAt = k.Born.Sub(e.Born(k, k.Seq, k.Born)), e.changes
	}
	return k.behind
}
