package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
)

// A subscription may open with a whole group that its source made long ago, before it stalled. A lone source's ingress
// drops that. In a pair the other source's numbers date it, unless that is silent too.

// unproven reports whether g was whole when its source was first heard, and nothing else shows its age.
func (s *Splicer) unproven(now time.Time, c *candidate, g *feed.Copy) bool {
	const fewFrames, briefGroup = 4, 500 * time.Millisecond // as for captions, which are sent and then rest
	r := &c.report
	if !g.Whole || r.Basis == media.Declared || r.Steady || r.Gap > 0 || g.Seq > c.clock.first.seq || len(g.Frames) <= fewFrames || playTime(c, g) <= briefGroup {
		return false
	}
	if g.Grew.Sub(c.clock.appeared) > lateAllowance {
		return false // it was under way, so its source was running
	}
	for _, k := range s.edge.clocks {
		if k.source != c.source && (k.steady || !k.whole || k.seq > g.Seq) { // or else it may have stalled too
			if now.Sub(k.appeared) > lateAllowance {
				return false
			}
			s.lookAgain(now) // it may be opening with a backlog, whose end is yet to be reported
		}
	}
	return slices.ContainsFunc(s.candidates, func(other *candidate) bool { return other.source != c.source })
}
