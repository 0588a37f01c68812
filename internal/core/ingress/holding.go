package ingress

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// heldStep spaces the reports of frames that are held back. It is under any frame of video.
const heldStep = 8 * time.Millisecond

// Holding is contract.Waiter's. The word stands in for a frame's arrival, here and at the edges.
// It counts only within the time that a group can take, so it excuses no stall.
func (s *Source) Holding(now time.Time, track string, seq media.Seq, reach time.Duration) {
	k, g := s.group(track, seq)
	if g == nil || !g.announced || seq != k.report.Head || reach < k.report.Held+heldStep || reach > 2*k.clock.Period() {
		return
	}
	k.report.Held, k.made = reach.Truncate(time.Millisecond), g.born.Add(reach)
	s.hear(now, k)
	k.noteDelay(now, g)
	k.gaps.frame(now, k.dated.Settles)
	k.send(now)
}
