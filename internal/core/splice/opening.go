package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// A subscription may open with a whole group that its source made long ago, before it stalled. A lone source's ingress
// drops that. In a pair the other source's numbers date it, unless that is silent too.

// opening is what a source's ingress has said of how its subscription began.
type opening struct {
	awaited bool
	unheard bool
	heard   time.Time // when that ended
}

func (o *opening) update(now time.Time, r *wire.Report) {
	if o.awaited = o.awaited || r.Awaited; r.Unheard {
		o.unheard = o.heard.IsZero() // a slower path brings older news
	} else if o.heard.IsZero() && o.unheard {
		o.unheard, o.heard = false, now
	}
}

// running reports whether k's source has been heard to run, and any backlog that it opened with has been reported.
func (s *Splicer) running(now time.Time, k *clock) bool {
	if k.opening.unheard {
		return false
	}
	if now.Sub(k.opening.heard) <= lateAllowance {
		s.lookAgain(now)
		return false
	}
	return true
}

// unproven reports whether g was whole when its source was first heard, and nothing else shows its age.
func (s *Splicer) unproven(now time.Time, c *candidate, g *feed.Copy) bool {
	const fewFrames, briefGroup = 4, 500 * time.Millisecond // as for captions, which are sent and then rest
	r := &c.report
	if !g.Whole || c.clock.opening.awaited || g.Seq > c.clock.first.seq || playTime(c, g) <= briefGroup || len(g.Frames) <= fewFrames && !s.channel.kinds.isVideo(s.track) {
		return false
	}
	if g.Grew.Sub(c.clock.appeared) > lateAllowance && s.running(now, c.clock) {
		return false // it was under way, so its source was running
	}
	if (r.Basis == media.Declared || r.Steady || r.Gap > 0) && s.running(now, c.clock) {
		return false
	}
	for _, k := range s.edge.clocks {
		seen := k.opening.awaited || !k.opening.heard.IsZero()
		if k.source != c.source && (seen || k.steady || !k.whole || k.seq > g.Seq) && s.running(now, k) { // or else it may have stalled too
			if now.Sub(k.appeared) > lateAllowance {
				return false
			}
			s.lookAgain(now) // it may be opening with a backlog, whose end is yet to be reported
		}
	}
	return slices.ContainsFunc(s.candidates, func(other *candidate) bool { return other.source != c.source })
}
