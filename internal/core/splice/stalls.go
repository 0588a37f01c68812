package splice

import (
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// stallsWithin is how close two brief stalls must be for more to be expected.
	stallsWithin = 5 * time.Minute
	// briefStall is the furthest that one puts a source behind.
	briefStall = time.Second
)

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
	return k.last.Sub(k.before) < stallsWithin && now.Sub(k.last) < halfLife
}

// waitsOutStalls reports whether brief stalls recur, and every viewer's budget has room for one more.
func (s *Splicer) waitsOutStalls(now time.Time) bool {
	return s.verdict.stalls.recur(now) && s.budgetsCanWait()
}

// budgetsCanWait reports whether a group that takes all the time that players have is still fresh for every viewer.
func (s *Splicer) budgetsCanWait() bool {
	needs := playersWait + lastCall - s.edge.Trails(s.active.Feed)
	return s.timeLeft(s.active) >= needs && (s.tight.budget == 0 || s.tightLeft(s.active) >= needs)
}
