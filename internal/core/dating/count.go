package dating

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// FarFromHistory is how far from those delivered so far a source's numbers are misaligned.
	// Before the first delivery, it takes farAtStart from the best working source's.
	FarFromHistory = 75 * time.Second
	farAtStart     = 5 * time.Minute
	// NearGroups is a distance that is never far, however long groups are.
	NearGroups = 30
	// outvoteLead is more than skew and rough dates explain.
	outvoteLead = WorkingSlack + LateAllowance
)

// align forgets old counts, and decides whose numbers count.
func (e *Edge) align(now time.Time) {
	for _, k := range e.clocks {
		if e.expired(now, k) {
			e.bequeath(k)
		}
	}
	e.clocks = slices.DeleteFunc(e.clocks, func(k *Clock) bool { return e.expired(now, k) || e.reinstate(now, k) })
	if e.Events() {
		return // their channel's media decides
	}
	e.noteAgreement()
	if e.position.Started && e.position.Count != nil {
		e.compareCounts(e.position.Last, e.position.Count, FarFromHistory)
		e.outvote(now, e.position.Count)
	} else if best := e.track.FirstCount(now); best != nil {
		far := farAtStart
		if slices.ContainsFunc(e.Feeds, (*Feed).Stray) {
			far = FarFromHistory // others have one
		}
		e.compareCounts(best.Clock.Mark, best.Clock, far)
		e.outvote(now, best.Clock)
	}
	for _, k := range e.clocks {
		k.wasLate = k.wasLate || e.behind(k) > outvoteLead
	}
}

// outvote marks as misaligned the newcomers that would make a sound source look late. A source is sound if another has
// borne it out, and nothing has ever shown it late. One that has always been alone may have been late from the start.
// A source is also marked if its period is only the pace at which it caught up.
// The mark lasts only while the other supplies, so the newcomer still stands by.
func (e *Edge) outvote(now time.Time, own *Clock) {
	for _, k := range e.clocks {
		k.witnessed = k.witnessed || slices.ContainsFunc(e.clocks, func(other *Clock) bool {
			return other.Source.Name != k.Source.Name && other.Steady && k.Steady && k.leads(other).Abs() <= InStep
		})
	}
	supplies := slices.ContainsFunc(e.Feeds, func(c *Feed) bool { return c.Clock == own && c.Live() && !c.Report.Stray })
	if !supplies || !own.Steady || now.Sub(own.progress) > max(own.Period, own.own.Period)+WorkingSlack {
		return
	}
	for _, c := range e.Feeds {
		k := c.Clock
		if k == nil || k.Source.Name == own.Source.Name {
			continue
		}
		if k.Appeared.Equal(now) && e.position.Started && e.active.Clock == own && e.active.Report.Lag <= InStep {
			k.found, own.found = own, nil
		}
		// Another edge may have seen it late. Its dates stay too early for a while after its period is right.
		k.hurried = (k.quicker(own) && (k.wasLate || c.Stray()) || k.hurried && k.leads(own) > outvoteLead) && !k.outruns(own)
		if own.wasLate || k.witnessed || k.leads(own)-own.slip <= outvoteLead {
			continue
		}
		k.outvoted = k.outvoted || own.witnessed && k.Appeared.After(own.Appeared) || c.Report.Stray
	}
	for _, k := range e.clocks {
		// One that has the same pictures under higher numbers, through another shift, is about to give way.
		shifted := k.feed.Shift-own.feed.Shift > outvoteLead && k.numberedAhead(own) > own.Period*5/4
		k.misaligned = k.misaligned || k != own && (k.outvoted && !k.witnessed && !own.wasLate || k.hurried || shifted)
	}
}

// reinstate gives the live edge back to the source that had it before a newcomer came with a lead, and reports whether it did.
// The newcomer has stopped, and no source ever bore it out. So either its numbers were wrong, or the other is a last
// source that is late for good. That one is served once it has kept pace for CountLasts, which it has done already.
func (e *Edge) reinstate(now time.Time, newcomer *Clock) bool {
	own := e.ledBy(newcomer)
	if own == nil || newcomer.witnessed || newcomer.misaligned || !own.Steady {
		return false
	}
	stopped := func(k *Clock) bool { return now.Sub(k.progress) > own.Period+WorkingSlack }
	if !stopped(newcomer) || stopped(own) || newcomer.leads(own) <= outvoteLead {
		return false
	}
	own.reinstated = now
	return true
}

// ledBy returns the source that had kept pace for CountLasts before a newcomer led it, or nil. Its ingress may have watched for longer than this edge.
func (e *Edge) ledBy(newcomer *Clock) *Clock {
	if own := newcomer.found; own != nil && newcomer.Appeared.Sub(own.onPace.Born) >= CountLasts {
		return own
	}
	for _, c := range e.Feeds {
		if c.Live() && c.Report.Established && c.Clock != nil && c.Source.Name != newcomer.Source.Name && !c.Clock.witnessed {
			return c.Clock
		}
	}
	return nil
}

// leads returns how much sooner than another k begins a group.
func (k *Clock) leads(other *Clock) time.Duration {
	return other.Born.Sub(k.Born) + other.Stride.Span(other.Seq, k.Seq, other.Period) - k.numberedAhead(other)
}

// quicker reports whether k's period is by times of arrival, and markedly shorter than another's.
func (k *Clock) quicker(other *Clock) bool {
	return k.Unstamped && k.own.Steady && !k.own.Declared && k.own.Period < other.own.Period-other.own.Period/10
}

// outruns reports whether k's groups really come sooner than another's, by more than skew.
func (k *Clock) outruns(other *Clock) bool {
	next := func(k *Clock) media.Seq {
		if k.whole {
			return other.Stride.Next(k.Seq)
		}
		return k.Seq
	}
	return other.progress.Sub(k.progress)+other.Stride.Span(next(other), next(k), other.own.Period) > outvoteLead
}

// offset is how far k's numbers are ahead of those that m stands for.
func (e *Edge) offset(k *Clock, m Mark) time.Duration {
	if near := NearGroups * e.Stride.Step(); k.Seq+near > m.Seq && m.Seq+near > k.Seq {
		return 0
	}
	d := float64(int64(k.Seq-m.Seq))*float64(e.LikelyPeriod())/float64(e.Stride.Step()) - float64(k.Born.Sub(m.Born))
	if away := k.Born.Sub(m.Born) - OutageAfter; e.Period == 0 && away > 0 && d > 0 {
		d = max(d-float64(away/leastPeriod)*float64(GuessedPeriod), 0) // the guess may be far too long
	}
	return time.Duration(max(min(d, float64(Forever)), -float64(Forever)))
}

// compareCounts marks the counts that are far from a reference, or are known to differ from its own, as misaligned.
func (e *Edge) compareCounts(reference Mark, own *Clock, far time.Duration) {
	compare := func(k *Clock) {
		offset := e.offset(k, reference)
		k.misaligned = offset > far || offset < -far && k.Seq < reference.Seq || e.countsApart(k, own) || e.countsApart(own, k)
		if !e.Steady && k.Life == e.supplier {
			k.misaligned = false // its own groups come as they please
		}
	}
	for _, k := range e.clocks {
		compare(k)
	}
	// A count that no longer tells the time still decides whether its route's groups can be used.
	for _, c := range e.Feeds {
		if c.Clock != nil && !slices.Contains(e.clocks, c.Clock) {
			compare(c.Clock)
		}
	}
}

// countsApart reports whether k trails other by more than it can be late. The two counts then
// differ, however alike. Without that proof k is taken to be late: freshness wins.
func (e *Edge) countsApart(k, other *Clock) bool {
	// By their own periods only. The track's depends on who is misaligned, so the answer would flip with every step.
	at, known := other.Born, k.Seq <= other.Seq
	if other.own.Steady {
		at, known = at.Add(e.Stride.Span(other.Seq, k.Seq, other.own.Period)), true
	} else if k.own.Steady {
		at, known = at.Add(e.Stride.Span(other.Seq, k.Seq, k.own.Period)), true
	}
	if k.OwnClock(other) {
		at = at.Add(k.mostApart(other)) // their boundaries differ, however punctual each is
	}
	return known && k.leeway > 0 && e.agreed[k.Source] != k.leeway && k.Born.Sub(at) > k.leeway+maxSkew+LagStep
}

// noteAgreement finds restarted counts that are in step with another source's. If they
// part later, one of them is late, whether or not its ingress can see that.
func (e *Edge) noteAgreement() {
	for _, k := range e.clocks {
		if k.leeway == 0 || !k.dated() || e.agreed[k.Source] == k.leeway || !slices.ContainsFunc(e.clocks, func(other *Clock) bool {
			return other.Source != k.Source && other.dated() && e.Project(other.Mark, k.Seq).Sub(k.Born).Abs() <= maxSkew+LagStep
		}) {
			continue
		}
		if e.agreed == nil || len(e.agreed) == maxClocks {
			e.agreed = map[SourceID]time.Duration{}
		}
		e.agreed[k.Source] = k.leeway
	}
}

// dated reports whether k's births can be compared closely. Its first group's is only an estimate until that is whole.
func (k *Clock) dated() bool { return k.Steady && (k.whole || k.Seq > k.First.Seq) }

// Recount has the track go by c's numbers from now on.
func (e *Edge) Recount(now time.Time, c *Feed) {
	e.clocks = slices.DeleteFunc(e.clocks, func(k *Clock) bool {
		// The count that is left behind may have stopped only a moment ago.
		return now.Sub(k.progress) > e.Period+WorkingSlack || k.Source.Name == c.Source.Name && k != c.Clock
	})
	for _, k := range e.clocks {
		k.misaligned = false
	}
	e.Since, e.changes = now, e.changes+1
}

// Restarted reports whether c's source has started its count afresh since the last group was delivered.
func (e *Edge) Restarted(c *Feed) bool {
	k := c.Clock
	return (k.recounted || timetable.Young(k.First.Seq, e.LikelyPeriod())) && k.Appeared.After(e.position.At.Add(-e.Period))
}

// Reinstated reports whether k has lately been given back the live edge.
func (k *Clock) Reinstated(now time.Time) bool { return now.Sub(k.reinstated) < CountLasts }
