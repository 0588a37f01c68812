package fanout

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/footprint"
	"github.com/hitless/hitless/internal/format/media"
)

// catchUp is how long after a track starts its groups may come from a cache, and
// so say nothing about when groups are usually whole.
const catchUp = 300 * time.Millisecond

// rhythm learns how large a track's groups are, and when the next is due.
// An early guess costs a sign of life for each viewer, and a late one delays their
// noticing that the relay has died. So it errs early.
type rhythm struct {
	started       time.Time
	bits, seconds float64         // of the last few groups, fading
	lags          []time.Duration // the ages at which the last few groups were whole

	period time.Duration
	due    time.Time
	rate   float64 // bit/s, smoothed

	earlier, latest float64 // that before the latest group, and the group's own
	sustained       float64
}

// observe takes a whole group, and the period that its ingress gives.
func (r *rhythm) observe(g, previous *media.Group, period time.Duration, info media.Info, now time.Time) {
	// That may be unknown at first, or rest on timestamps that only count frames. A period that is
	// far too short would make the track seem to fill the relay, so births have the last word.
	const shortest = 5 * time.Millisecond
	period = cmp.Or(period, Span(g, info))
	if previous != nil && g.Seq > previous.Seq {
		if apart := g.Born.Sub(previous.Born) / time.Duration(g.Seq-previous.Seq); apart > 4*period {
			period = apart
		}
	}
	if period >= shortest {
		r.period = period
	}

	if now.Sub(r.started) > catchUp {
		r.lags = append(r.lags[max(0, len(r.lags)-3):], now.Sub(g.Born))
	}
	lag := r.period
	if len(r.lags) > 0 {
		lag = slices.Min(r.lags)
	}
	r.due = g.Born.Add(r.period + lag)
	if next := now.Add(r.period); next.Before(r.due) {
		r.due = next
	}

	// A ratio of sums, so that a backlog whose groups seem very short makes no huge rate.
	if r.period > 0 {
		r.bits, r.seconds = 0.75*r.bits+8*float64(g.Size), 0.75*r.seconds+r.period.Seconds()
		// Two large groups in a row are a new bitrate, and a relay that it overfills can't wait for the mean.
		const step = 1.25
		latest := 8 * float64(g.Size) / max(r.period, Span(g, info)).Seconds()
		if r.sustained = min(latest, r.latest); r.sustained > step*r.earlier && r.earlier > 0 {
			r.bits = max(r.bits, r.sustained*r.seconds)
		}
		r.rate, r.earlier, r.latest = r.bits/r.seconds, r.rate, latest
	}
}

// Span is how long a group lasts by its timestamps, or 0 if they do not tell.
func Span(g *media.Group, info media.Info) time.Duration {
	if len(g.Frames) < 2 || info.Timescale == 0 {
		return 0
	}
	for _, f := range g.Frames { // which have left the cache
		if len(f) > 0 {
			footprint.Touch(&f[0])
		}
	}
	var at, last, longest float64
	for _, f := range g.Frames[1:] {
		delta, _, _ := f.Split()
		at += float64(delta)
		last, longest = max(last, at), max(longest, at-last)
	}
	n := float64(len(g.Frames))
	if n > 4 && longest > last/2 { // a stall, in frames that were stamped as they came
		last = (last - longest) * (n - 1) / (n - 2)
	}
	return time.Duration(min(last/float64(info.Timescale)*n/(n-1), time.Hour.Seconds()) * float64(time.Second))
}
