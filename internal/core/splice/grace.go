package splice

import (
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/format/media"
)

// A source that is silent or late loses a group to another when the group is more than a grace past due. The grace
// is short only if the source looks dead: it sends nothing, and no other path has word from it.
//
// False alarms lengthen it, whichever source they were about. No penalty limits those, and sources
// would otherwise take turns at each stall. See journal/one-grace.md.
const (
	shortGrace = 190 * time.Millisecond
	// lossyGrace takes its place on a path that loses packets. One that is lost twice waits 200 ms for TCP's timeout.
	lossyGrace = 270 * time.Millisecond
	longGrace  = overdueAfter
	// playersWait bounds a grace. It runs from the group's end at the earliest source.
	playersWait = 800 * time.Millisecond
	// longestWait is the same, from when a rival had the group. It holds however long the
	// active route has taught us that it needs, and leaves playback within 3 s of the last group.
	longestWait = 900 * time.Millisecond
	// briefStall is the furthest that one which players can wait out puts a source behind.
	briefStall = time.Second
	// False alarms decay as penalties do. One counts for half an hour, and two that were close for about ten minutes.
	oneAlarm, twoAlarms = 0.125, 1.05
)

// alarms follows the source that was last dropped, to learn whether players could have waited for it.
type alarms struct {
	source   dating.SourceID // zero once that is known
	group    media.Seq       // that it lost
	harmless bool            // the long grace would have done
	count    float64         // of the false ones, as it was at
	at       time.Time
}

// raise starts to follow a source that has lost a group to another.
func (k *alarms) raise(source dating.SourceID, group media.Seq, cause string) {
	if k.source, k.group, k.harmless = source, group, false; !transient(cause) {
		k.source = dating.SourceID{}
	}
}

// hear takes the news that c has finished a group, by whichever path is first.
func (k *alarms) hear(now time.Time, c *candidate) {
	if c.Source != k.source || c.Done < k.group {
		return
	}
	late := c.lateBy + c.splicer.edge.Span(k.group, c.Done)
	c.splicer.failback.weigh(c.Source, late)
	if k.source, k.harmless = (dating.SourceID{}), late <= longGrace; late < longestWait {
		k.count, k.at = k.left(now)+1, now
	}
}

func (k *alarms) left(now time.Time) float64 { return k.count * decay(now.Sub(k.at)) }

// grace returns how long past due the active source keeps a group.
func (s *Splicer) grace(now time.Time) time.Duration {
	switch c := s.active; {
	case s.waitsOutStalls(now), c.Kept && s.siblingHears(now, c) && s.budgetsCanWait():
		return playersWait
	case now.Sub(c.heard) < c.leastGrace(), s.wary(now):
		return longGrace
	}
	return s.active.leastGrace()
}

func (c *candidate) leastGrace() time.Duration {
	if c.Report.Lossy {
		return lossyGrace
	}
	return shortGrace
}

// wary reports whether leaving a silent source would likely be a mistake.
func (s *Splicer) wary(now time.Time) bool {
	return s.sourceKeptTime() || s.alarms.harmless && s.alarms.left(now) > oneAlarm
}

// waitsOutStalls reports whether brief stalls recur, and every viewer's budget has room for one more.
func (s *Splicer) waitsOutStalls(now time.Time) bool {
	return s.alarms.left(now) > twoAlarms && s.budgetsCanWait()
}

// budgetsCanWait reports whether a group that takes all the time that players have is still fresh for every viewer.
func (s *Splicer) budgetsCanWait() bool {
	needs := playersWait + lastCall - s.edge.Trails(s.active.Feed)
	return s.timeLeft(s.active) >= needs && (s.tight.budget == 0 || s.tightLeft(s.active) >= needs)
}
