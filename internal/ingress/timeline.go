package ingress

import (
	"time"

	"github.com/hitless/hitless/internal/media"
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
}

const (
	// slowest: timestamps that run this many times slower than real time are not a slow source's.
	slowest = 20
	// trialGroups is how long the steps between groups may show that they tell the time. A backlog would hide how slow they are.
	trialGroups = 4
)

// place returns where a frame of g lies, which was sent with the given timestamp.
// settled says that any opening backlog is over, so that no frame can come much before its time.
func (t *timeline) place(now time.Time, sent time.Duration, g *group, c *clock, k *cadence, settled bool) time.Duration {
	opens := g.frames == 0
	// Groups may overtake each other, and the step to any but the next says nothing.
	if t.groups > 0 && !t.tells && (g.seq == t.seq || opens && g.seq == t.seq+1) {
		step := sent - t.latest
		// One likely step is enough, even after a stall, unless others have come before it.
		credible := !t.blind || (!opens || t.groups <= trialGroups) && step >= now.Sub(c.heardAt)/slowest
		t.tells = credible && step >= minFrameStep && step < maxFrameStep
		t.blind = !t.tells
	}
	if t.latest, t.seq = sent, g.seq; opens {
		t.groups, g.shift = t.groups+1, t.shift
	}
	at := sent + g.shift
	if c.stampAt.IsZero() {
		return at
	}
	// A step that came between an overtaken group and the highest doesn't apply to it.
	if behind := c.seq - g.seq; opens && !t.blind && !c.fresh && g.seq < c.seq && behind <= maxNumberStep && at >= c.first {
		at = c.first - time.Duration(behind)*k.period
		g.shift = at - sent
		return at
	}
	// Within a group they may wrap, or leap past its end in less time than that takes. Lateness must hide neither.
	leaps := k.steady && at-g.last > max(k.period, minSilence)+now.Sub(c.heardAt)
	if !opens && !t.blind && (at < g.last-maxFrameStep || leaps) {
		at = g.last + (g.last-g.first)/time.Duration(max(g.frames-1, 1))
		if g.shift = at - sent; g.seq == c.seq {
			t.shift = g.shift
		}
		return at
	}
	restarts := opens && c.wentBack(g, at)
	ahead := at - max(c.highest, c.onTime(now))
	jumps := ahead > maxFrameStep && (!opens || settled && g.seq == c.seq+1) || ahead > minSilence && !opens && settled
	if t.blind && settled && g.seq >= c.seq || restarts || jumps {
		at = c.onTime(now)
		t.shift, g.shift = at-sent, at-sent
		g.restarts = g.restarts || restarts && t.tells
	}
	return at
}
