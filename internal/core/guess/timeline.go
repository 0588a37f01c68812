package guess

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// timeline puts the timestamps of one connection on a line that only goes forward. Where they
// tell no time, it goes by arrival: where they start over or jump ahead, and throughout if
// its first frames are no likely time apart, as when a source counts them or has the wrong timescale.
type timeline struct {
	shift  time.Duration // from the source's timestamps to the line
	latest time.Duration // timestamp, as sent
	seq    media.Seq     // of its group
	groups int           // begun
	tells  bool          // they have been seen to tell the time
	blind  bool          // they have been seen not to, so far
	// They are this relay's, and never break. A frame is stamped as it begins to come, so the
	// one that a stall splits is read long after its timestamp, and the next at once.
	arrivals bool
}

const (
	// slowest: timestamps that run this many times slower than real time are not a slow source's.
	slowest = 20
	// trialGroups is how long the steps between groups may show that they tell the time. A backlog would hide how slow they are.
	trialGroups = 4
	// edgeSlack is the most that a live frame comes sooner than all before it.
	edgeSlack = 10 * time.Millisecond
)

// stepTo returns the step to a frame of g from the latest. Groups may overtake each other, and the step to any but the next says nothing.
func (t *timeline) stepTo(sent time.Duration, g *Group) (step time.Duration, ok bool) {
	return sent - t.latest, t.groups > 0 && (g.seq == t.seq || g.frames == 0 && g.seq == t.seq+1)
}

// place returns where a frame of g lies, which was sent with the given timestamp. Any opening backlog is over by settles.
func (t *timeline) place(now time.Time, sent time.Duration, g *Group, c *clock, k *cadence, settles time.Time) time.Duration {
	t.judge(sent, g, now.Sub(c.heardAt))
	opens := g.frames == 0
	if t.latest, t.seq = sent, g.seq; opens {
		t.groups, g.shift = t.groups+1, t.shift
	}
	at, settled := sent+g.shift, now.After(settles)
	restarts := opens && c.wentBack(g, at)
	switch {
	case c.stampAt.IsZero():
		return at
	case opens && !t.blind && c.misplaced(g, at):
		// A step that came between an overtaken group and the highest doesn't apply to it.
		at = c.first - time.Duration(c.seq-g.seq)*k.period
	case !opens && !t.blind && !t.arrivals && g.breaksAt(at, now.Sub(c.heardAt), k):
		if at = g.last; g.frames > 1 {
			at += g.step()
		} else if k.frames <= fewFrames {
			at += min(k.step, now.Sub(c.heardAt))
		}
		if g.seq == c.seq {
			t.shift = at - sent
		}
	case t.blind && settled && g.seq >= c.seq, restarts, c.jumpsTo(now, at, g, k, settles):
		at = c.onTime(now)
		// The group before may be part of a backlog that is still being read, and needs room for the rest.
		if end := c.first + k.period; restarts && !t.blind && k.steady && k.turns.last.seq != c.seq && end-at > lateAt {
			at = end
		}
		t.shift, g.restarts = at-sent, g.restarts || restarts && t.tells
	}
	g.shift = at - sent
	return at
}

// judge takes a frame that came after some wait, until the timestamps have been seen to tell the time.
func (t *timeline) judge(sent time.Duration, g *Group, waited time.Duration) {
	step, ok := t.stepTo(sent, g)
	if !ok || t.tells {
		return
	}
	// One likely step is enough, even after a stall, unless others have come before it.
	credible := !t.blind || (g.frames > 0 || t.groups <= trialGroups) && step >= waited/slowest
	t.tells = credible && step >= minFrameStep && step < maxFrameStep
	t.blind = !t.tells
}

// wentBack reports whether a new group's first timestamp lies before those of the groups it follows.
func (c *clock) wentBack(g *Group, first time.Duration) bool {
	return (c.seqAt.IsZero() || g.seq > c.seq) && (first <= c.first || first < c.highest-maxFrameStep)
}

// misplaced reports whether a group that was overtaken would begin after the one that overtook it.
func (c *clock) misplaced(g *Group, first time.Duration) bool {
	return !c.fresh && g.seq < c.seq && c.seq-g.seq <= maxNumberStep && first >= c.first
}

// jumpsTo reports whether a frame of g has come further before its time than a backlog explains.
func (c *clock) jumpsTo(now time.Time, at time.Duration, g *Group, k *cadence, settles time.Time) bool {
	ahead := at - max(c.highest, c.onTime(now))
	if g.frames == 0 {
		return ahead > maxFrameStep && now.After(settles) && g.seq == c.seq+1
	}
	// Until a frame has come at the live edge, what follows a still picture may well be ahead.
	atEdge := c.heardAt.After(settles) && c.gained < edgeSlack
	// Nor is a step a jump if the last group's few frames were as far apart.
	last := k.turns.last
	usual := last != nil && last.frames <= fewFrames && at-g.last <= last.longest[0]+edgeSlack
	return ahead > maxFrameStep || ahead > minSilence && atEdge && !usual
}

// breaksAt reports whether g's timestamps wrap, or leap past its end in less time than that takes. Lateness hides neither.
func (g *Group) breaksAt(at, waited time.Duration, k *cadence) bool {
	return at < g.last-maxFrameStep || k.steady && at-g.last > max(k.period, minSilence)+waited
}
