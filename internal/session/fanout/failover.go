package fanout

import (
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

// ResumePromise is how soon after a fault a viewer is promised a group.
const ResumePromise = 3 * time.Second

// LeftToResume returns how long there is to deliver the open group after a failover. It reports
// false if none is pending, or if no line could be in time.
func (v *View) LeftToResume(now time.Time) (left time.Duration, ok bool) {
	promised := v.FailoverAt.Add(ResumePromise)
	return promised.Sub(now), now.Before(promised) && v.Open.Born.Add(v.Period).Before(promised)
}

// Failover implements contract.Sink.
func (t *Track) Failover() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if v := &t.view; time.Since(v.FailoverAt) > ResumePromise {
		v.FailoverAt = v.Open.grewAt
	}
}

// settleFailover forgets a failover once g, which has just become whole, is the group that resumes playback.
func (v *View) settleFailover(g *media.Group) {
	// The fault may have come a frame after the last that was seen, and g's end is known only roughly.
	const doubt = 100 * time.Millisecond
	if g.Born.Add(g.Lag + v.Period).After(v.FailoverAt.Add(doubt)) {
		v.FailoverAt = time.Time{}
	}
}

// noteFailover records how a fault has changed the timing of g, which has just become whole.
func (v *View) noteFailover(g, previous *media.Group, now time.Time) {
	// A standby seems to end its groups later than it does, by its distance from its ingress.
	const unseenDelay = 40 * time.Millisecond
	const slowBy = 100 * time.Millisecond // is more than frames are late by chance
	earlierFault := v.FailedAt
	v.UsuallyWhole, v.FailedAt = now, time.Time{}
	if previous == nil {
		return
	}
	if g.Seq == previous.Seq+1 && v.Due.Before(now) {
		v.UsuallyWhole = v.Due
	}
	if cut := v.Open.CutAt; !cut.IsZero() {
		if due := v.Due.Add(-v.lacked(previous)); g.Seq == previous.Seq+1 && due.Add(slowBy).Before(cut) {
			cut = due // it was failing while it still sent
		}
		v.FailedAt = cut
		// The source had failed by the time it was cut, and before its next frame was due. Both are later here by its frames' way.
		nextFrame := cut.Add(max(v.Period/time.Duration(max(len(g.Frames), 1)), 2*unseenDelay))
		way := min(max(v.Due.Sub(previous.Born)-previous.Lag-2*v.Period, 0), unseenDelay)
		ended := g.Born.Add(g.Lag + v.Period + way)
		if ended.Sub(v.Open.cutBy) <= unseenDelay && ended.Before(nextFrame) { // the standby may have ended g already
			v.ResumesWith = lite.At(g.Seq + 1)
			if ended = ended.Add(-way); ended.After(cut) { // and then the fault was no earlier than that
				v.FailedAt = ended
			}
		}
	} else if g.Source != previous.Source {
		v.FailedAt = v.WholeAt
	} else if v.ResumesWith == lite.At(g.Seq) {
		v.FailedAt = earlierFault
	}
	v.Open.CutAt, v.Open.cutAfter = time.Time{}, nil
}

// lacked returns how far from its end the attempt that was cut had got, at least: by its frames, and by its timestamps. It is 0 if those don't tell.
func (v *View) lacked(previous *media.Group) time.Duration {
	had, usual := Span(&media.Group{Frames: v.Open.cutAfter}, v.Info), len(previous.Frames)
	if had == 0 || usual == 0 {
		return 0
	}
	return max(v.Period-max(had, v.Period*time.Duration(len(v.Open.cutAfter))/time.Duration(usual)), 0)
}
