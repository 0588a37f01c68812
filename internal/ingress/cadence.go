package ingress

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/media"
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

	last           *group        // the latest to finish
	lastStartKnown bool          // its first frame was not stamped long after it was made
	lastRest       time.Duration // the turn that it took, if the source rested before it
	rests          bool          // the source's frames don't last until the next group

	slowSince time.Time // the first of the latest run of stretched groups
}

const cadenceGroups = 7

// finish takes a whole group, and reports whether it fell short of the others.
func (c *cadence) finish(g *group, unstamped bool) (short bool) {
	span, fromStarts := c.span(g)
	held := g.frames
	if fromStarts {
		held = max(c.last.frames, 1)
	}
	hurried := g.caughtUp() || c.squeezed(g, span)
	c.discountCut(g, unstamped)
	c.last, c.lastStartKnown = g, !hurried && (!g.opening || g.frames < 2)
	short = c.short(g)
	// By arrival times, a group's own length is too rough to improve on a known period.
	if g.burst.undated() || hurried || unstamped && c.steady && !fromStarts || c.stretched(g, span, held) {
		return short
	}
	// A backlog that is stamped as it is sent says nothing about the length of groups.
	if span <= 0 || g.frames > 1 && span < time.Duration(g.frames)*minFrameStep || span < c.period/2 && g.arrived.Sub(g.born) > c.period+lateAt {
		return short
	}
	if len(c.spans) == cadenceGroups {
		c.spans, c.counts, c.steps = slices.Delete(c.spans, 0, 1), slices.Delete(c.counts, 0, 1), slices.Delete(c.steps, 0, 1)
	}
	c.spans, c.counts = append(c.spans, span), append(c.counts, g.frames)
	c.steps = append(c.steps, span/time.Duration(max(held, 1)))
	c.period, c.frames, c.step = median(c.spans), median(c.counts), median(c.steps)
	near, evenFrames := 0, unstamped && c.frames > 1 && c.exact() // then only arrivals make groups differ
	c.spread, c.noise = 0, 0
	for _, s := range c.spans {
		if evenFrames {
			c.noise += 2 * min((s-c.period).Abs(), lateAt) / time.Duration(len(c.spans))
		}
		if (s - c.period).Abs() <= c.period/10 {
			near++
			c.spread = max(c.spread, (s - c.period).Abs())
		}
	}
	// One group may have been cut short, or several if another had far more frames, and groups of one frame may be events,
	// which are regular only by chance.
	regular := near*2 > len(c.spans) && (c.frames > 1 && near >= 2 && slices.Max(c.counts) <= c.frames*3/2 || near >= 4)
	regular = regular || unstamped && c.steady && c.onlyArrivesUnevenly()
	// span was the group before, which may have been counted already. This one must agree.
	c.steady = regular && (c.steady || near > 2 || (cmp.Or(c.ownSpan(g), span)-c.period).Abs() <= c.period/10)
	return short || c.short(g) // it may be this group that has shown the track to be steady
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
func (c *cadence) discountCut(next *group, unstamped bool) {
	i, usual := len(c.counts)-1, max(c.frames, next.frames)
	if i < 0 || c.counts[i] >= usual || c.counts[i] < usual*9/10 {
		return
	}
	frame := c.period / time.Duration(usual)
	slack := frame / 2
	if unstamped { // arrivals show a missing frame only if they are more even than that
		slack = max(slack, next.longest[0]-frame/2)
	}
	if (next.first - c.last.first - c.last.length()).Abs() > slack {
		c.counts[i] = usual
	}
}

// short reports whether g was finished early. The more alike the others are, the less it need lack.
func (c *cadence) short(g *group) bool {
	if !c.steady || c.frames < 2 || g.frames >= c.frames {
		return false
	}
	frame := c.period / time.Duration(c.frames)
	lacks := c.period - cmp.Or(g.length(), frame*time.Duration(g.frames))
	return c.exact() && !g.seamless && (!g.gridded || lacks > frame/2) || 2*c.alike() >= len(c.counts) && g.frames+1 < c.frames && lacks > frame/2 || lacks > c.period/10
}

// onlyArrivesUnevenly reports whether the groups are alike, and what one is late by the next make up.
func (c *cadence) onlyArrivesUnevenly() bool {
	var excess time.Duration
	for _, span := range c.spans {
		excess += span - c.period
	}
	return c.frames > 1 && c.exact() && excess.Abs() < c.period
}

// excess is how much longer than usual g really was: it has more frames, or timestamps that can't be a delay's.
func (c *cadence) excess(g *group) (d time.Duration) {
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

// span measures the length of a group, or returns 0. From one start to the next is best,
// as the errors of frames that were stamped on arrival then don't add up.
func (c *cadence) span(g *group) (span time.Duration, fromStarts bool) {
	last := c.last
	if last == nil || g.seq != last.seq+1 || g.frames == 0 {
		c.lastRest = 0
		if last != nil && g.seq != last.seq && !c.steady && (g.first-last.first)/time.Duration(int64(g.seq-last.seq)) > g.length()*3/2 {
			return 0, false // groups that overtake each other show no turns, but do show that there may be rests
		}
		return c.ownSpan(g), false
	}
	turn := g.first - last.first
	if !c.lastStartKnown {
		turn = g.last - last.last
	}
	// No frames may come for a part of each turn. Once, that may be a stall; twice running, it is the source's way.
	rested := g.moves > 0 && g.first-last.last-g.longest[len(g.longest)-1] > max(turn/10, seamSlack)
	usual := max(last.length(), g.length())
	if c.steady {
		usual = max(usual, c.period)
	}
	if rested && (turn-c.lastRest).Abs() <= turn/4 {
		if !c.rests && !c.steady {
			c.spans, c.counts, c.steps = nil, nil, nil // they were only the time that the frames took
		}
		c.rests, usual = true, turn
	}
	if c.lastRest = 0; rested {
		c.lastRest = turn
	}
	switch {
	case g.restarts && !c.lastStartKnown:
		return 0, false
	case turn > 0 && (c.lastStartKnown || rested) && (g.moves == 0 || g.captured || turn <= usual*3/2): // more was a stall
		return turn, c.lastStartKnown
	case rested && !c.steady:
		return 0, false
	default:
		return c.ownSpan(g), false
	}
}

// ownSpan is the length of a group whose frames last until the next.
func (c *cadence) ownSpan(g *group) time.Duration {
	if c.rests {
		return 0
	}
	return g.length()
}

// caughtUp reports whether much of g, or what followed a stall, was stamped at once, and not as one of several even batches.
func (g *group) caughtUp() bool {
	uneven := g.fullest > min(3*g.frames/(g.moves+1), 2*cmp.Or(g.leanest, g.fullest))
	return uneven && (g.fullest > g.frames/4 || g.longest[0] > minSilence)
}

// squeezed reports whether g has all its frames in less than the usual time, and began late enough
// by its number to explain that. Its timestamps then show a source catching up, not a shorter group.
func (c *cadence) squeezed(g *group, span time.Duration) bool {
	lost := c.period - cmp.Or(c.ownSpan(g), span, c.period)
	return g.numbered && g.frames >= c.frames && lost > c.period/numberDrift && g.arrived.Sub(g.born) > lost/2
}

// stretched reports whether g has its usual frames in more than the usual time. By times of arrival or
// of sending, that is a source falling behind or one that has lowered its frame rate. Freshness wins: it is
// taken to be falling behind until it has gone on for as long as any late source must.
func (c *cadence) stretched(g *group, span time.Duration, held int) bool {
	// A subscription starts up to a group behind, so n groups may have come in the time of n-1.
	n := float64(len(c.spans))
	if !c.steady || g.gridded || c.frames < 2 || max(g.frames-c.frames, c.frames-g.frames) > c.frames/10 || span.Seconds()*(n-1) <= (max(c.period, c.step*time.Duration(held))+c.noise).Seconds()*n {
		c.slowSince = time.Time{}
		return false
	}
	c.slowSince = cmp.Or(c.slowSince, g.arrived)
	return g.arrived.Sub(c.slowSince) < LateForGood
}

// length is how long g lasts by its own frames, or 0 if they don't tell.
func (g *group) length() time.Duration {
	played := g.last - g.first
	if g.moves == 0 || g.moves == 1 && played > minSilence {
		return 0
	}
	return g.meanStep(played, g.moves) * time.Duration(g.moves+1)
}

// meanStep is the mean of some steps between g's frames, which took so long in all. A few
// far longer than the others are left out: on arrival times, they are stalls.
func (g *group) meanStep(took time.Duration, steps int) time.Duration {
	n := time.Duration(steps)
	mean := took / n
	for _, step := range g.longest {
		if took, n = took-step, n-1; n > 0 && took > 0 && step > minSilence && step > 4*took/n {
			mean = took / n
		}
	}
	return mean
}

// onGrid reports whether g's timestamps are more even than any times of sending would be.
func (g *group) onGrid(info media.Info) bool {
	return g.reordered || !info.Unstamped && info.Timescale > 1000 && g.frames > 2 && g.moves == g.frames-1 && g.longest[0]-g.step() < gridSlack
}

func (g *group) noteStep(step time.Duration) {
	for i, long := range g.longest {
		g.longest[i], step = max(long, step), min(long, step)
	}
}

// nextBatch takes a frame that was stamped apart from the one before.
func (g *group) nextBatch() {
	if g.moves > 0 {
		g.leanest = min(cmp.Or(g.leanest, g.batch), g.batch)
	}
	g.moves, g.batch = g.moves+1, 0
}

func median[T int | time.Duration](values []T) T {
	var buf [cadenceGroups]T
	sorted := append(buf[:0], values...)
	slices.Sort(sorted)
	return sorted[len(sorted)/2]
}
