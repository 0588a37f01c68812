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

	long, brief windows
	draining    bool // a silence's backlog is coming, which would make a window's steps look short

	usual   time.Duration // the step, while two windows agree
	sure    bool          // they were long ones
	owed    time.Duration
	allowed time.Duration // for drift since nothing was owed, which is no excuse once that is more than jitter
	since   time.Time     // when it became so

	// unpaid is the part of a silence that no backlog has made up yet. It was a rest if groups just go on at their usual pace.
	unpaid time.Duration
	period time.Duration // before that silence, as a backlog teaches its own
}

const (
	longWindow, briefWindow = 3 * time.Second, time.Second
	// A step that brief windows have shown may be short by one part in roughDrift.
	roughDrift = 4
	// slowestSteps: a step this many times the usual is a silence, and may be a rest.
	slowestSteps = 4
)

// begin takes a group, and returns how late it is. period is the track's if that is steady, and not a frame of sound's, which has a debt.
func (s *slowing) begin(now time.Time, seq media.Seq, period time.Duration, mayRest bool) time.Duration {
	if s.at.IsZero() || seq > s.seq+maxNumberStep {
		*s = slowing{seq: seq, at: now, long: windows{opened: now, first: seq}, brief: windows{opened: now, first: seq}}
	}
	if seq <= s.seq {
		return s.owed + s.unpaid
	}
	if s.unpaid == 0 {
		s.period = period
	}
	paused := s.notePause(now.Sub(s.at), time.Duration(seq-s.seq)*s.period, mayRest)
	took, due := now.Sub(s.at), time.Duration(seq-s.seq)*s.usual
	s.seq, s.at = seq, now
	late, silence := s.owed >= lateAt, took > slowestSteps*due && (took > minSilence || s.usual < minSilence/10 && took > lateAt)
	if !late {
		s.since = now
	}
	switch {
	case s.usual == 0:
	case paused || silence:
		if s.long.opened, s.long.first, s.draining = now, seq, true; !mayRest {
			s.owed, s.unpaid = s.owed+max(took-due, s.unpaid), 0
		}
	case now.Sub(s.since) < 2*lateForGood:
		s.owe(took-due, s.drift(due))
	default:
		*s = slowing{}
		return 0
	}
	if s.draining = s.draining && (s.long.first == seq || took < due/2); s.draining {
		s.long.opened, s.long.first = now, seq
	}
	if s.measure(now); s.owed < lateAt {
		return s.unpaid
	}
	return s.owed + s.allowed + s.unpaid
}

// drift returns how much longer than due a step may take.
func (s *slowing) drift(due time.Duration) time.Duration {
	switch {
	case !s.sure:
		return due / roughDrift
	case s.owed < lateAt:
		return due / numberDrift
	}
	return 0
}

func (s *slowing) owe(lost, drift time.Duration) {
	if s.owed, s.allowed = s.owed+lost-drift, s.allowed+drift; s.owed <= 0 {
		s.owed, s.allowed = 0, 0
	}
}

// notePause takes the time since the last group, and what that should have been. One long step is a pause, and two running are a slower pace.
func (s *slowing) notePause(took, due time.Duration, mayRest bool) (paused bool) {
	long := took > due+lateAt
	paused = due > 0 && (took > slowestSteps*due || long && mayRest && s.unpaid == 0 && s.owed < lateAt)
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

// measure closes the windows that are long enough. One that goes at the usual pace shortens the wait of a source that is late.
func (s *slowing) measure(now time.Time) {
	if s.usual == 0 && s.brief.close(now, s.seq, briefWindow) > 0 {
		s.usual = s.brief.agreed()
	}
	switch length := s.long.close(now, s.seq, longWindow); {
	case length == 0:
	case s.owed >= lateAt && alike(s.long.means[0], s.usual):
		s.since, s.sure = s.since.Add(-length), true
	case s.owed < lateAt && s.long.agreed() > 0 && !s.long.quickened(s.usual):
		s.usual, s.sure = s.long.agreed(), true
	}
}

// windows holds the mean steps between groups in the last three windows, and the window that is being measured.
type windows struct {
	means  [3]time.Duration
	opened time.Time
	first  media.Seq
}

// close takes a group, and returns the length of the window if that is enough to end it.
func (w *windows) close(now time.Time, seq media.Seq, least time.Duration) time.Duration {
	length := now.Sub(w.opened)
	if length < least {
		return 0
	}
	*w = windows{[3]time.Duration{length / time.Duration(seq-w.first), w.means[0], w.means[1]}, now, seq}
	return length
}

// agreed returns the step that the last two agree on, or 0.
func (w *windows) agreed() time.Duration {
	if !alike(w.means[0], w.means[1]) {
		return 0
	}
	return (w.means[0] + w.means[1]) / 2
}

// quickened reports whether those two may only have made up for lost time: steps were markedly longer before, or never even. A third settles that.
func (w *windows) quickened(usual time.Duration) bool {
	return !alike(w.means[2], w.means[1]) && (usual == 0 || w.means[2] > w.means[1]+w.means[1]/10)
}

func alike(a, b time.Duration) bool { return (a - b).Abs() <= b/numberDrift }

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
	if born := now.Add(-s.begin(now, g.seq, period, k.mayRest())); born.Before(g.born) {
		g.born = born
	}
	if s.unpaid > before && k.mayRest() { // it waits for the next, but leaves time to deliver it
		k.raise(now, g, maybeRest, min(s.unpaid, own.Sub(g.born)), min(period-period/10, (media.DefaultBudget-media.MaxSkew-period)/2))
	}
}
