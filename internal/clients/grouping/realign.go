package grouping

import (
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// If pictures are lost at a step, nothing shows how many, so the shift is out by up to pauseStep. Where the keyframes keep their
// beat, the next one gives the true shift, which is the partner's. The input waits for that: the group's pictures are lost anyway.

// mostError is how far such a shift can be out.
const mostError = pauseStep + 2*jitter

// realigning reports whether the input must wait. Sound may show a step just before the picture shows its loss.
func (l *timeline) realigning(now time.Time) bool {
	p := &l.steps
	if l.lossyStep != nil && (p.flowing().end > *l.lossyStep+l.group+mostError || l.held.full()) {
		l.lossyStep = nil
	}
	return l.lossyStep != nil || p.lead.video && p.lead.shift != p.after && now.Sub(p.stepped) < maxReorder && !l.held.full()
}

// realign takes a keyframe that is held. If one was due about then, the shift is corrected, by the amount returned.
func (l *timeline) realign(key time.Duration) time.Duration {
	if l.lossyStep == nil {
		return 0
	}
	apart := key - *l.key
	by := (max(apart.Round(l.group), l.group) - apart).Round(time.Microsecond)
	if by.Abs() > mostError {
		return 0
	}
	l.steps.correct(by, l.held.fragments)
	l.lossyStep = nil
	return by
}

// Where the keyframes have moved too, only the partner knows the shift. To wait for its word would cost seconds if it has had the same loss.
// So the source goes on, and has edges prefer its partner for every track. See journal/bugs/loss-at-a-splice-within-a-group-misplaces-a-cue.md.

// distrust takes a loss after which the shift may be out. The source then ranks after a partner that has only had the step.
func (l *timeline) distrust(channel client.Timeline, now time.Time) {
	l.demote(channel, now)
	if l.rank.Since += 2 * media.Together; channel.Live && !l.kin.apart() {
		l.unsure = now
	}
}

// isUnsure reports whether the partner has yet to bear out a shift that may be out, and still may.
func (l *timeline) isUnsure() bool { return time.Since(l.unsure) < l.wordAge() }

// cutSound takes a sample that is leaving, and spoils its group if it is the first sound after such a step. The partner
// has that group, unless the step was a splice. Its next then has the same sound.
func (l *timeline) cutSound(t *stepping, s *fmp4.Sample) {
	if !t.video && t.flushed != t.from && s.Track.Time(s.DTS) >= t.from {
		t.flushed, s.Lost = t.from, l.isUnsure()
	}
}
