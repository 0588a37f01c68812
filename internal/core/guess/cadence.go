package guess

import (
	"cmp"
	"slices"
	"time"
)

// cadence learns how long a track's groups usually are, by their timestamps.
type cadence struct {
	period time.Duration
	spread time.Duration // how far the groups near period are from it
	noise  time.Duration // how far period and dates may be out, if they go by uneven arrivals
	frames int           // in a usual group
	step   time.Duration // what a frame usually lasts
	steady bool          // most recent groups were within a tenth of period

	spans  []time.Duration
	counts []int
	steps  []time.Duration // each span over the frames that it held

	turns turns

	slowSince time.Time // the first of the latest run of stretched groups
}

const cadenceGroups = 7

// finish takes a whole group, and reports whether it fell short of the others.
func (c *cadence) finish(g *Group, unstamped bool, early *earlyStalls) (short bool) {
	rested := c.turns.rests
	s := c.turns.measure(g, c.period, c.steady)
	if c.turns.rests && !rested && !c.steady {
		c.spans, c.counts, c.steps = nil, nil, nil // they were only the time that the frames took
	}
	hurried := g.abreast || c.squeezed(g, s) || !g.usualRest && (g.caughtUp() || !c.steady && early.paysOff(g))
	c.discountCut(g, unstamped)
	c.turns.last, c.turns.startKnown = g, !hurried && (!g.opening || g.frames < 2)
	short = c.short(g)
	// By arrival times, a group's own length is too rough to improve on a known period.
	rough := g.burst.undated() || unstamped && c.steady && !s.fromStarts
	if rough || hurried || c.stretched(g, s) || c.stampedAtOnce(g, s) {
		return short
	}
	c.learn(g, s, unstamped)
	return short || c.short(g) // it may be this group that has shown the track to be steady
}

func (c *cadence) learn(g *Group, s span, unstamped bool) {
	c.spans, c.counts = remember(c.spans, s.length), remember(c.counts, g.frames)
	c.steps = remember(c.steps, s.length/time.Duration(max(s.frames, 1)))
	c.period, c.frames, c.step = median(c.spans), median(c.counts), median(c.steps)
	near, evenFrames := 0, unstamped && c.frames > 1 && c.exact() // then only arrivals make groups differ
	c.spread, c.noise = 0, 0
	for _, length := range c.spans {
		off := (length - c.period).Abs()
		if evenFrames {
			c.noise += 2 * min(off, lateAt) / time.Duration(len(c.spans))
		}
		if c.isNear(length) {
			near, c.spread = near+1, max(c.spread, off)
		}
	}
	regular := c.enough(near) || evenFrames && c.steady && c.makesUpForDelays()
	// s may be the group before, which may have been counted already. This one must agree.
	c.steady = regular && (c.steady || near > 2 || c.isNear(cmp.Or(c.turns.ownLength(g), s.length)))
}

func (c *cadence) isNear(length time.Duration) bool { return (length - c.period).Abs() <= c.period/10 }

// enough reports whether so many recent groups near the period show the track to be regular. Two will do,
// unless both may have been cut short, as another had far more frames, or they are single frames, which may be events.
func (c *cadence) enough(near int) bool {
	needed := 4
	if c.frames > 1 && slices.Max(c.counts) <= c.frames*3/2 {
		needed = 2
	}
	return near >= needed && near*2 > len(c.spans)
}

// stampedAtOnce reports whether s is no length at all, or that of a backlog which is stamped as it is sent.
func (c *cadence) stampedAtOnce(g *Group, s span) bool {
	tooShort := g.frames > 1 && s.length < time.Duration(g.frames)*minFrameStep
	shortAndLate := s.length < c.period/2 && g.arrived.Sub(g.born) > c.period+lateAt
	return s.length <= 0 || tooShort || shortAndLate
}

// ended takes a clean end, which may have cut the last group anywhere. A young track's cadence rests on too few to outvote it.
func (c *cadence) ended() (forgot bool) {
	if forgot = len(c.spans) < cadenceGroups/2+1; forgot {
		*c = cadence{}
	}
	return forgot
}

// discountCut takes the group that comes after the last. Unless its timestamps run straight
// on, the last may have been cut a little short, and is no sign that the source's groups vary.
func (c *cadence) discountCut(next *Group, unstamped bool) {
	i, usual := len(c.counts)-1, max(c.frames, next.frames)
	if i < 0 || c.counts[i] >= usual || c.counts[i] < usual*9/10 {
		return
	}
	frame := c.period / time.Duration(usual)
	slack := frame / 2
	if unstamped { // arrivals show a missing frame only if they are more even than that
		slack = max(slack, next.longest[0]-frame/2)
	}
	if (next.first - c.turns.last.first - c.turns.last.length()).Abs() > slack {
		c.counts[i] = usual
	}
}

// short reports whether g was finished early. The more alike the others are, the less it need lack.
func (c *cadence) short(g *Group) bool {
	if !c.steady || c.frames < 2 || g.frames >= c.frames {
		return false
	}
	frame := c.period / time.Duration(c.frames)
	lacks := c.period - cmp.Or(g.length(), frame*time.Duration(g.frames))
	// Even timestamps that fill the period show a lower frame rate.
	lacksAFrame := c.exact() && !g.seamless && (!g.gridded || lacks > frame/2)
	lacksSeveral := 2*c.alike() >= len(c.counts) && g.frames+1 < c.frames && lacks > frame/2
	return lacksAFrame || lacksSeveral || lacks > c.period/10
}

// makesUpForDelays reports whether what one group is late by, the next make up.
func (c *cadence) makesUpForDelays() bool {
	var excess time.Duration
	for _, length := range c.spans {
		excess += length - c.period
	}
	return excess.Abs() < c.period
}

// excess is how much longer than usual g really was: it has the frames for that, or timestamps that can't be a delay's.
func (c *cadence) excess(g *Group) (d time.Duration) {
	if g.frames > c.frames || !c.exact() {
		d = max(c.step*time.Duration(g.frames)-c.period, 0)
	}
	if g.gridded {
		d = max(d, g.length()-c.period)
	}
	return d
}

// longest is how long a group may really be: one was lately, and one had the frames for it.
func (c *cadence) longest() time.Duration {
	if len(c.spans) == 0 {
		return 0
	}
	return min(slices.Max(c.spans), c.step*time.Duration(slices.Max(c.counts)))
}

// drift is how much longer than period groups may be on average.
func (c *cadence) drift() time.Duration { return max(min(c.spread, c.period/numberDrift), c.noise) }

// exact reports whether the recent groups all had the same number of frames, but for any cut well short.
func (c *cadence) exact() bool {
	return c.alike() > max(len(c.counts)/2, 1) && !slices.ContainsFunc(c.counts, func(n int) bool { return n != c.frames && n >= c.frames*9/10 })
}

// alike counts the recent groups that had the usual number of frames.
func (c *cadence) alike() (same int) {
	for _, n := range c.counts {
		if n == c.frames {
			same++
		}
	}
	return same
}

// mayBeEven reports whether the track's groups are alike, or too few to tell.
func (c *cadence) mayBeEven() bool { return len(c.spans) < cadenceGroups || c.frames > 1 && c.exact() }

// frameSized reports whether the track has a group for each frame, as sound often does.
func (c *cadence) frameSized() bool { return c.frames < 2 && c.period < minNumberPeriod }

// squeezed reports whether g has all its frames in less than the usual time, and began late enough
// by its number to explain that. Its timestamps then show a source catching up, not a shorter group.
func (c *cadence) squeezed(g *Group, s span) bool {
	lost := c.period - cmp.Or(c.turns.ownLength(g), s.length, c.period)
	return g.numbered && g.frames >= c.frames && lost > c.period/numberDrift && g.arrived.Sub(g.born) > lost/2
}

// stretched reports whether g has its usual frames in more than the usual time. By times of arrival or
// of sending, that is a source falling behind or one that has lowered its frame rate. Freshness wins: it is
// taken to be falling behind until it has gone on for as long as any late source must.
func (c *cadence) stretched(g *Group, s span) bool {
	usualFrames := c.frames > 1 && max(g.frames-c.frames, c.frames-g.frames) <= c.frames/10
	// A subscription starts up to a group behind, so n groups may have come in the time of n-1.
	n, usual := float64(len(c.spans)), max(c.period, c.step*time.Duration(s.frames))+c.noise
	if longer := s.length.Seconds()*(n-1) > usual.Seconds()*n; !c.steady || g.gridded && !g.restarts || !usualFrames || !longer {
		c.slowSince = time.Time{}
		return false
	}
	c.slowSince = cmp.Or(c.slowSince, g.arrived)
	return g.arrived.Sub(c.slowSince) < lateForGood
}

// remember appends a value to those of the recent groups.
func remember[T any](recent []T, value T) []T {
	if len(recent) == cadenceGroups {
		recent = slices.Delete(recent, 0, 1)
	}
	return append(recent, value)
}

func median[T int | time.Duration](values []T) T {
	var buf [cadenceGroups]T
	sorted := append(buf[:0], values...)
	slices.Sort(sorted)
	return sorted[len(sorted)/2]
}
