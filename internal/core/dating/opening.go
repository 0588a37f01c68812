package dating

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
func (e *Edge) running(now time.Time, k *Clock) bool {
	if k.opening.unheard {
		return false
	}
	if now.Sub(k.opening.heard) <= LateAllowance {
		e.track.LookAgain(now)
		return false
	}
	return true
}

// Unproven reports whether g was whole when its source was first heard, and nothing else shows its age.
func (e *Edge) Unproven(now time.Time, c *Feed, g *feed.Copy) bool {
	const fewFrames, briefGroup = 4, 500 * time.Millisecond // as for captions, which are sent and then rest
	r := &c.Report
	if !g.Whole || c.Clock.opening.awaited || g.Seq > c.Clock.First.Seq || c.PlayTime(g) <= briefGroup || len(g.Frames) <= fewFrames && e.Kind() != Video {
		return false
	}
	if g.Grew.Sub(c.Clock.Appeared) > LateAllowance && e.running(now, c.Clock) {
		return false // it was under way, so its source was running
	}
	if (r.Basis == media.Declared || r.Steady || r.Gap > 0) && e.running(now, c.Clock) {
		return false
	}
	for _, k := range e.clocks {
		seen := k.opening.awaited || !k.opening.heard.IsZero()
		if k.Source != c.Source && (seen || k.Steady || !k.whole || k.Seq > g.Seq) && e.running(now, k) { // or else it may have stalled too
			if now.Sub(k.Appeared) > LateAllowance {
				return false
			}
			e.track.LookAgain(now) // it may be opening with a backlog, whose end is yet to be reported
		}
	}
	return slices.ContainsFunc(e.Feeds, func(other *Feed) bool { return other.Source != c.Source })
}
