package grouping

import "time"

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
