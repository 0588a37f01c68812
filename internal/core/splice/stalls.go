package splice

import (
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/format/media"
)

// stallsWithin is how close two brief stalls must be for more to be expected.
const stallsWithin = 5 * time.Minute

// stalls follows the failovers that players could have waited out, from whichever source. No hold on failback limits those.
type stalls struct {
	source       dating.SourceID // that was last left, until it has finished the group that it lost
	group        media.Seq
	last, before time.Time
}

// hear takes the news that c has finished a group.
func (k *stalls) hear(now time.Time, c *candidate) {
	if c.Source != k.source || c.Done < k.group {
		return
	}
	if k.source = (dating.SourceID{}); c.lateBy+c.splicer.edge.Span(k.group, c.Done) < longestWait {
		k.last, k.before = now, k.last
	}
}

// recur reports whether the next silence is likely to be as brief.
func (k *stalls) recur(now time.Time) bool {
	return k.last.Sub(k.before) < stallsWithin && now.Sub(k.last) < forgiveAfter
}
