package dating

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// Mark ties a group number to a time.
type Mark struct {
	Seq  media.Seq
	Born time.Time
}

// Clock is where one life of a source has got to.
type Clock struct {
	Mark
	cadence
	own        cadence      // as its ingress reports it
	Stride     media.Stride // the track's
	Source     SourceID
	Life       wire.Life
	First      Mark
	onPace     Mark // since which it has neither gained nor lost time
	past       []Mark
	ended      Mark          // its latest whole group
	lengths    []wire.Length // of its latest groups
	feed       wire.FeedTime // of its mark
	overran    time.Duration // by the group before that; see wire.Report.Overran
	heir       heir
	fellBehind time.Time // when its own dates last showed it late
	Appeared   time.Time
	opening    opening
	found      *Clock // the live edge when it appeared; see Edge.reinstate
	reinstated time.Time
	behind     time.Duration // see Edge.behind
	behindAt   uint64
	leeway     time.Duration // see wire.Report
	slip       time.Duration // likewise
	Shift      time.Duration // see longFrame
	covered    bool          // its ingress has given its cover
	progress   time.Time     // when seq last rose, or was finished
	whole      bool
	vouched    bool // its dates go by timestamps that are known to be the media's
	withdrawn  bool // its ingress gave a period, and has found that its groups are events
	Unstamped  bool
	recounted  bool // its ingress knows that it does not go on from the source's last life
	misaligned bool
	witnessed  bool // it has been in step with another source
	outvoted   bool // see Edge.outvote
	hurried    bool // its ingress has taken a backlog's pace for its period
	wasLate    bool // it has been known to trail the live edge by more than skew
	sighted    bool // it has been seen to keep time, within the allowed skew of the live edge

	outlived []string      // the sources that have left it their lead,
	trailed  time.Duration // and the greatest of those
}

// Hear sets c's clock by its Report.
func (e *Edge) Hear(now time.Time, c *Feed) {
	e.changes++
	source, r, shift := c.Source, &c.Report, c.Shift
	i := slices.IndexFunc(e.clocks, func(k *Clock) bool { return k.Source == source && k.Life == r.Life })
	if i < 0 {
		recounted := e.recounts(source, r)
		e.clocks = slices.DeleteFunc(e.clocks, func(k *Clock) bool {
			// A count that had barely begun is abandoned, and one that starts afresh is not late by the last.
			afresh := recounted || timetable.Young(r.Head, k.Period) && r.Head <= max(k.Seq, 1)
			return k.Source.Name == source.Name && (k.Seq <= 1 || afresh && e.offset(k, Mark{r.Head, r.Born}) <= farAtStart)
		})
		for _, k := range e.clocks { // a new life may have another lead
			k.outlived = slices.DeleteFunc(k.outlived, func(name string) bool { return name == source.Name })
		}
		if len(e.clocks) == maxClocks {
			e.clocks = slices.Delete(e.clocks, 0, 1)
		}
		k := &Clock{Mark: Mark{r.Head, r.Born}, Source: source, Life: r.Life, First: Mark{r.Head, r.Born}, whole: r.Whole, Unstamped: r.Unstamped, recounted: recounted, Appeared: now, progress: now}
		if r.Period > 0 && r.Born.Add(r.Period).Before(now) {
			k.progress = r.Born.Add(r.Period)
		}
		i, e.clocks = len(e.clocks), append(e.clocks, k)
	}
	k := e.clocks[i]
	if r.Head > k.Seq && r.Born.Before(k.progress.Add(-WorkingSlack)) {
		k.fellBehind = now // this group was due long before the last was finished
	}
	k.opening.update(now, r)
	k.noteLength(r.Ended)
	if r.Head > k.Seq || r.Head == k.Seq && r.Whole && !k.whole {
		k.progress = now
	}
	if now.Sub(e.Latest) > 2*e.LikelyPeriod()+WorkingSlack {
		e.Since = now
	}
	if k.progress.After(e.Latest) {
		e.Latest = k.progress
	}
	if r.Head > k.Seq {
		e.inherit(k)
		k.heir, k.overran = heir{}, r.Overran(k.Seq, k.feed)
	}
	if r.Head >= k.Seq { // a slower path to the same source brings older news
		k.Mark, k.whole, k.leeway, k.slip, k.feed = Mark{r.Head, r.Born}, r.Whole, r.Leeway, r.Slip, r.Feed
		if r.Whole {
			k.ended = k.Mark
		}
		k.Shift, k.covered, k.vouched = shift, r.Cover > 0, r.Basis == media.Stamped
		k.withdrawn = r.Period == 0 && (k.withdrawn || k.own.Period > 0)
		k.own = cadence{r.Period, r.Steady, r.Basis == media.Declared}
		k.cadence, k.wasLate = k.own, k.wasLate || max(r.Lag, r.Slip) > outvoteLead
		if !r.Steady || k.Born.Sub(k.onPace.Born.Add(e.Stride.Span(k.onPace.Seq, k.Seq, r.Period))).Abs() > InStep {
			k.onPace = k.Mark
		}
	}
	c.Clock = k
}

// recounts reports whether the first report of a life is of a restart that its ingress knows of. Each has its own leeway.
// That ingress doesn't know if the source has been at another since it left.
func (e *Edge) recounts(source SourceID, r *wire.Report) bool {
	var left time.Time
	for _, k := range e.clocks {
		if k.Source != source {
			continue
		}
		if k.leeway == r.Leeway || k.Born.After(r.Born) {
			return false
		}
		if k.progress.After(left) {
			left = k.progress
		}
	}
	return r.Leeway > 0 && !left.IsZero() &&
		!slices.ContainsFunc(e.clocks, func(k *Clock) bool { return k.Source.Name == source.Name && k.Appeared.After(left) })
}
