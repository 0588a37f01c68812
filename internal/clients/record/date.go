package record

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// A group's date is its timestamp after an origin. The run has one, the publisher states one, and the recorder measures one.
// Two that agree outvote the third.

const (
	// sameOrigin is over what a pair's sources differ by, and under the step in which a publisher follows a drift.
	sameOrigin = 3 * time.Second
	// A feed in Unix time keeps those dates, as it does on a relay, while it is at most so late, for at most so long.
	// If it catches up, no date then has to go back.
	mostLate, lateFor = 20 * time.Second, 5 * time.Minute
)

var unix = time.Unix(0, 0).UTC()

func within(a, b time.Time, d time.Duration) bool { return a.Sub(b).Abs() <= d }

// born returns when a group began, by the channel's clock.
func (w *writer) born(a *arrival) time.Time { return a.born.Add(-w.clock.ahead()) }

// measure returns the recorder's origin, and reports whether the publisher's agrees.
func (w *writer) measure(a *arrival) (origin time.Time, agreed bool) {
	if origin = a.born.Add(-a.start); !within(origin, a.stated.Origin, maxSlip/2) {
		origin = w.born(a).Add(-a.start)
	}
	return origin, within(origin, a.stated.Origin, maxSlip/2)
}

// dates reports whether a run's origin will do for a group.
func (w *writer) dates(r run, a *arrival) bool {
	stated, isUnix := a.stated.Origin, r.Origin.Equal(unix)
	measured, agreed := w.measure(a)
	late := isUnix && within(stated, unix.Add(mostLate/2), mostLate/2) && (w.punctual.IsZero() || a.came.Sub(w.punctual) < lateFor)
	if agreed {
		return late || within(r.Origin, stated, sameOrigin) || within(r.Origin, measured, sameOrigin) || isUnix && within(unix, measured, maxSlip/2)
	}
	// No origin vouches for timestamps that have outrun the time that has passed.
	last := w.last[a.track]
	leaps := last != nil && last.run.Index == r.Index && a.start-last.start > a.came.Sub(last.came)+2*media.MaxBudget
	return within(r.Origin, measured, maxSlip) || !leaps && (late || within(r.Origin, stated, maxSlip/2) || within(r.stated(), stated, sameOrigin))
}

// date gives a new run its origin: as relays do, unless the publisher's clock is wrong.
func (w *writer) date(r *run, a *arrival) {
	origin, agreed := w.measure(a)
	if byStore := a.born.Add(w.Store.Now().Sub(w.clock.machine()) - a.start); !agreed && within(byStore, a.stated.Origin, maxSlip/2) {
		origin, agreed = byStore, true
	}
	switch {
	case within(origin, unix, maxSlip/2):
		origin = unix
	case agreed:
		origin = a.stated.Origin
	}
	r.Origin, r.Agreed, r.Stated = origin.Truncate(time.Millisecond).UTC(), agreed, new(a.stated.Origin.UnixMilli())
}

// likelier chooses between the publisher's origin and the recorder's own, whose clock no group has checked, after a run whose
// publisher was right. A run begins after the last has ended, and one that is dated too late hides what is saved until then.
func likelier(ended time.Time, a *arrival, own time.Time) time.Time {
	possible := func(origin time.Time) bool { return ended.Sub(origin.Add(a.start)) <= maxSlip }
	if stated := a.stated.Origin; possible(stated) && (stated.Before(own) || !possible(own)) {
		return stated.UTC()
	}
	return own
}

// checkClock takes a group that is in a run.
func (w *writer) checkClock(r run, a *arrival) {
	if w.punctual.IsZero() || within(a.stated.Origin, r.Origin, sameOrigin) || within(w.born(a), r.Origin.Add(a.start), maxSlip/2) {
		w.punctual = a.came
	}
	ahead := a.born.Sub(r.Origin.Add(a.start))
	if within(a.born, a.stated.Origin.Add(a.start), maxSlip) {
		ahead, w.right = 0, correction{a.born.Add(a.age), a.came}
	} else if within(a.born.Add(a.age), w.right.date.Add(a.came.Sub(w.right.at)), maxSlip/2) && !w.right.at.IsZero() {
		ahead = 0 // it has not stepped since, so it is the feed that is early or late
	}
	if w.clock.set(ahead) {
		w.warn("this machine's clock differs from the recording's and the publisher's; using theirs", "ahead", ahead.Round(time.Second))
	}
}
