package guess

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// slowing dates a track without timestamps that has a group for each frame, once its groups come further apart
// than they long did. Its source is falling behind, or has lowered its frame rate. Freshness wins: it is taken to
// be falling behind until it has gone on for as long as any late source must, and then to be late for good.
type slowing struct {
	seq media.Seq
	at  time.Time // when that came

	// The mean steps between groups in the last two windows, and the window that is being measured.
	means  [2]time.Duration
	opened time.Time
	first  media.Seq

	usual time.Duration // the step, while the means agree
	owed  time.Duration
	since time.Time // when owed became more than jitter

	// unpaid is the part of a silence that no backlog has made up yet. It was a rest if groups just go on at their usual pace.
	unpaid time.Duration
	period time.Duration // before that silence, as a backlog teaches its own
}

const (
	slowingWindow = 3 * time.Second
	// slowestSteps: a step this many times the usual is a silence, and may be a rest.
	slowestSteps = 4
)

// begin takes a group, and returns how late it is. period is the track's if that is steady, and not a frame of sound's, which has a debt.
func (s *slowing) begin(now time.Time, seq media.Seq, period time.Duration) time.Duration {
	if s.at.IsZero() || seq > s.seq+maxNumberStep {
		*s = slowing{seq: seq, at: now, opened: now, first: seq}
	}
	if seq <= s.seq {
		return s.owed + s.unpaid
	}
	if s.unpaid == 0 {
		s.period = period
	}
	paused := s.notePause(now.Sub(s.at), time.Duration(seq-s.seq)*s.period)
	took, due := now.Sub(s.at), time.Duration(seq-s.seq)*s.usual
	s.seq, s.at = seq, now
	switch {
	case s.usual == 0:
	case paused, took > slowestSteps*due && (took > minSilence || s.usual < minSilence/10 && took > lateAt):
		if s.opened, s.first = now, seq; s.owed < lateAt {
			s.since = now
		}
	case s.owed < lateAt:
		s.owed, s.since = max(s.owed+took-due-due/numberDrift, 0), now
	case now.Sub(s.since) < 2*lateForGood:
		s.owed = max(s.owed+took-due, 0)
	default:
		*s = slowing{}
		return 0
	}
	if s.measure(now); s.owed < lateAt {
		return s.unpaid
	}
	return s.owed + s.unpaid
}

// notePause takes the time since the last group, and what that should have been. One long step is a pause, and two running are a slower pace.
func (s *slowing) notePause(took, due time.Duration) (paused bool) {
	long := took > due+lateAt
	paused = due > 0 && (took > slowestSteps*due || long && s.unpaid == 0 && s.owed < lateAt)
	switch {
	case paused, took < due-due/10 && s.unpaid > 0:
		s.unpaid = max(s.unpaid+took-due, 0)
	case long && s.unpaid < slowestSteps*due && s.usual > 0:
		s.owed, s.unpaid = s.owed+s.unpaid, 0
	default:
		s.unpaid = 0
	}
	return paused
}

// measure closes a window that is long enough. One that goes at the usual pace shortens the wait of a source that is late.
func (s *slowing) measure(now time.Time) {
	length := now.Sub(s.opened)
	if length < slowingWindow {
		return
	}
	s.means = [2]time.Duration{length / time.Duration(s.seq-s.first), s.means[0]}
	s.opened, s.first = now, s.seq
	alike := func(a, b time.Duration) bool { return (a - b).Abs() <= b/numberDrift }
	switch {
	case s.owed >= lateAt && alike(s.means[0], s.usual):
		s.since = s.since.Add(-length)
	case s.owed < lateAt && alike(s.means[0], s.means[1]):
		s.usual = (s.means[0] + s.means[1]) / 2
	}
}

// chargeSlowing makes g as old as slowing says, unless the source's video tells more.
func (k *Track) chargeSlowing(now time.Time, g *Group) {
	if !k.unstamped() || k.cadence.frames != 1 || k.events() || k.video(now, g).seen {
		k.slowing = slowing{}
		return
	}
	var period time.Duration
	if k.cadence.steady && !k.cadence.frameSized() {
		period = k.cadence.period
	}
	s, before, own := &k.slowing, k.slowing.unpaid, g.born
	if born := now.Add(-s.begin(now, g.seq, period)); born.Before(g.born) {
		g.born = born
	}
	if s.unpaid > before { // it waits for the next, but leaves time to deliver it
		k.raise(now, g, maybeRest, min(s.unpaid, own.Sub(g.born)), min(period-period/10, (media.DefaultBudget-media.MaxSkew-period)/2))
	}
}
