package guess

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// earlyStalls dates groups after a silence that comes before the numbers can tell the time, and that
// timestamps don't show: the source has none, or has reconnected. A group or two give only a guess
// at the period, and the silence may have been made up since. So a group is only as late as both say.
type earlyStalls struct {
	owed   time.Duration // the silences, less what has been made up
	period time.Duration // the longest group, stalls left out
	rest   time.Duration // the latest silence that was taken for part of a turn
	turn   time.Duration // that turn
	seq    media.Seq     // the last group before them,
	born   time.Time     // and when it began

	stalled bool // a group has held one of them
}

// date takes a whole group, and returns its birth. It always counts from before
// the stall, so that a better guess undoes what a poor one made of it.
func (e *earlyStalls) date(now time.Time, g *Group, born time.Time, k *cadence) time.Time {
	switch {
	case k.steady:
		e.period = k.period + min(k.drift(), k.period/numberDrift)
	case g.captured:
		e.period = max(e.period, k.period, k.longest(), g.length(), e.turn)
	case k.turns.rests && len(k.spans) == 2: // the longer may be the stall itself
		e.period = max(e.period, min(k.spans[0], k.spans[1]))
	case k.turns.rests:
		e.period = max(e.period, k.period)
	case !g.caughtUp() || g.burst.undated():
		e.period = max(e.period, g.length()+e.rest, e.turn)
	}
	if e.period < minNumberPeriod || g.seq < e.seq {
		return born
	}
	if g.seq > e.seq && g.seq <= e.seq+maxNumberStep {
		if late := min(e.owed, born.Sub(e.born)-time.Duration(g.seq-e.seq)*e.period); late >= lateAt {
			born = born.Add(-late)
		}
	}
	// A group that is on time ends a period after it began, less its source's rest.
	if e.owed = min(e.owed, now.Sub(born)-max(e.period-e.rest, 0)); e.owed < lateAt {
		e.owed, e.seq, e.born = 0, g.seq, born
	}
	return born
}

// paysOff reports whether g has come faster than the groups before a silence that is still owed, or that a later group has made up.
// It is then part of a backlog, whose pace is the line's. Taken for the period, that would make all live groups look slow.
func (e *earlyStalls) paysOff(g *Group) bool {
	if g.backlog && g.frames > fewFrames {
		return true // even if it ended on time, it began late
	}
	if e.owed == 0 && g.seq >= e.seq || g.frames <= fewFrames || g.moves <= 2 {
		return false
	}
	if g.longest[0] > minSilence && g.longest[0] < g.longest[2]+g.longest[2]/4 {
		return false // its silences are alike, and only lie between batches
	}
	// The group that holds the first silence ends in a backlog too. One that holds a later may be the source's way.
	stalled := !e.stalled && g.longest[0] > max(minSilence, 2*g.longest[1])
	e.stalled = e.stalled || stalled
	return stalled || e.period < minNumberPeriod || g.length() < e.period-e.period/10
}
