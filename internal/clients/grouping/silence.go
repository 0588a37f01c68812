package grouping

import (
	"slices"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// leastLoss is the least time that a sender's timestamps are found to have lost over a restart. Less fits in a viewer's budget.
const leastLoss = 750 * time.Millisecond

// standbyLag is the part of a viewer's budget that is kept for a pair's skew and the way through the mesh.
const standbyLag = 750 * time.Millisecond

// silence follows the input's return after it has brought nothing at all, as when a sender restarts on the same port.
type silence struct {
	heard  time.Time // the latest fragment
	ended  time.Time // the last silence,
	steady bool      // and whether that broke a steady flow

	// While the return has yet to be judged.
	open     bool
	began    time.Time
	left     time.Duration // the time that the input had reached then
	samples  int           // of the lead track, since
	skipped  bool          // they began with a hole,
	keyed    bool          // and with a keyframe,
	cadenced bool          // which was due then anyway
}

// before takes the time that the input had reached before a fragment came.
// An encoder whose pictures are few holds them back for uneven times, so only the end of a steady flow counts.
func (s *silence) before(reached time.Duration, now time.Time) {
	if now.Sub(s.heard) > leastLoss {
		steady := s.heard.Sub(s.ended) > leastLoss
		*s = silence{steady: steady, open: steady, began: s.heard, left: reached, ended: now}
	}
}

// after takes what that fragment showed. The first picture may be the last from before the silence, which waited for the next.
// A step among what has waited may have come with a pause, which its arrival no longer shows. That is judged as a restart is.
func (s *silence) after(found findings, now time.Time) {
	if found.stepped && !found.paused && s.steady && now.Sub(s.ended) < calmTime {
		s.open, s.skipped, s.keyed, s.cadenced = true, true, true, false
	}
	s.skipped = s.skipped || found.hole && s.samples < 2
	if found.key && s.samples < 2 && !s.keyed {
		s.keyed, s.cadenced = true, !found.offBeat
	}
	s.samples += found.samples
}

// resume puts the input back on the clock if its times skipped in a silence, but by less than that lasted. Input that
// goes on where it stopped is left as it is, and is late. It reports false if the input must wait a little longer.
func (l *timeline) resume(channel client.Timeline, now time.Time) bool {
	s := &l.silence
	lost, back := now.Sub(s.began)-(l.steps.reached()-s.left), now.Sub(s.ended)
	switch {
	case !s.open, lost <= leastLoss, l.held.full(), !s.skipped && (s.samples >= 2 || back >= calmTime):
	case back < calmTime, l.held.catchingUp(now):
		return false
	case !s.keyed && lost < sameFeed, s.cadenced && lost < media.DefaultBudget:
		// A sender that restarts begins with a keyframe of its own, so a line was held up. A partner's may
		// not have been, so the times stay as they are, and edges find which of the two is late.
		l.delay = lost
	default:
		l.log.Warn("the input's times have lost time in a silence, as when its sender restarts", "lost", lost.Round(time.Millisecond))
		lost = lost.Round(pauseStep)
		l.base, l.madeUp, l.cut = l.base+lost, l.madeUp+lost, true
		l.steps.left, l.steps.stepped, l.returning = s.left, now, returning{on: true}
		l.demote(channel, now)
	}
	outage := s.open && s.skipped && s.ended.Sub(s.began) > l.group*3/2
	if l.cut = l.cut || outage; outage && lost <= leastLoss && !l.returning.on {
		l.returning = returning{on: true, exact: true, left: s.left}
	}
	s.open = s.open && !s.skipped && s.samples < 2 && back < calmTime
	return true
}

// rebound follows the input just after a step that came with a pause.
type rebound struct {
	since time.Time
	gains
}

// rebounding reports whether the input must wait to show that the pause was its sender's. If a backlog follows, it was only
// held up, and as much of the pause is taken out again. It would otherwise be ahead of the clock for good.
func (l *timeline) rebounding(now time.Time) bool {
	r, p := l.rebound, &l.steps
	if r.since.IsZero() {
		return false
	}
	// One that is slow to catch up is not awaited once its groups would be in time anyway.
	gains := now.Before(r.until)
	inTime := gains && r.gained.Sub(r.since) > leastGain && p.paused-r.total < media.DefaultBudget-l.group-standbyLag
	if (now.Sub(r.since) < 2*leastGain || gains) && !inTime && !l.held.full() {
		return true
	}
	if l.rebound = (rebound{}); r.total < pauseStep && !inTime {
		return false
	}
	by := r.total.Round(pauseStep)
	if inTime || p.paused-r.total < leastLoss {
		by, l.returning = p.paused, returning{} // its shift is then that of a partner which was not held up
		l.cut = l.cut && (l.spliced || slices.ContainsFunc(slices.Concat(l.held.fragments...), func(s fmp4.Sample) bool { return s.Lost }))
	}
	p.correct(-by, l.held.fragments)
	for i, key := range l.keys {
		if key >= p.left-rounding {
			l.keys[i], l.key = key-by, new(key-by)
		}
	}
	return false
}
