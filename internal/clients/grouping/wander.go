package grouping

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// Where frames don't divide a group, keyframes that are forced on the clock wander over nearly a frame. If that range holds the
// time at which the numbers change, a receiver's numbers must not depend on where in it the receiver starts. So all
// take the numbers of the latest keyframes. See journal/bugs/receivers-of-a-29.97-feed-number-it-differently.md.

const (
	// ticks is what two timestamps at 90 kHz can be off by.
	ticks = 25 * time.Microsecond
	// wanderFrames is how long the wander takes at most, at 23.976, 29.97 and 59.94 frames a second.
	wanderFrames = 1001

	wanderAdvice = "give both sources the keyframes' exact interval as --group if they come every so many frames, or else give ffmpeg -output_ts_offset 0.1 on both"
)

type wander struct {
	seen bool // the group that showed the grid was a part of a frame longer or shorter than its length

	waited time.Duration // for keyframes that show their numbers
	rising bool          // the latest came later than the one before
	unsure bool          // the lower numbers were taken, though a later keyframe may yet show the higher
}

// justEarly reports whether a keyframe has the lower of two numbers, by less than it may wander.
func (c *Cutter) justEarly(key, frame time.Duration) bool {
	clock := grid{length: c.length}
	return clock.at(key+slack) < clock.at(key+slack+frame)
}

// settle returns the grid that any receiver would find, in place of one that fits c.keys, or false if it must wait for more.
func (c *Cutter) settle(t *track, g grid) (grid, bool) {
	last := c.keys[len(c.keys)-1]
	excess := c.length
	for _, key := range c.keys {
		if e := last - key - c.length; e.Abs() < excess.Abs() {
			excess = e
		}
	}
	keys := c.keys[:len(c.keys)-1]
	if len(keys) > 1 { // which of several begins a group depends on the one before them too
		keys = append([]time.Duration{2*keys[0] - keys[1]}, keys...)
	}
	before := c.wander
	c.wander = wander{seen: t.even() && t.predicts && excess.Abs() > ticks && excess.Abs() < t.frame-ticks}
	old := c.grid.nearest(g.start)
	switch {
	case !c.wander.seen || !slices.ContainsFunc(keys, func(key time.Duration) bool { return c.justEarly(key, t.frame) }):
	case t.seq >= 0 && (g.start-c.grid.boundary(old)).Abs() <= tolerance(t.frame, c.length):
		g.seq, c.wander.unsure = old, before.unsure // the keyframes have not moved
	case before.rising && excess < 0, before.waited > wanderFrames*t.frame:
		c.wander.unsure = before.rising && excess < 0
	default:
		if before.waited == 0 {
			c.log.Info("the keyframes come just before a group boundary; waiting until they show which numbers a partner would have",
				"about_at_most", (wanderFrames * t.frame).Round(time.Second), "advice", wanderAdvice)
		}
		c.wander.waited, c.wander.rising = before.waited+c.length, excess > 0
		return g, false
	}
	return g, true
}

// probeAgain begins the search for the grid anew, at a keyframe of the lead track.
func (c *Cutter) probeAgain(key fmp4.Sample) {
	c.held, c.heldSize, c.keys = []fmp4.Sample{key}, 0, []time.Duration{key.PTS()}
	for _, t := range c.tracks {
		if c.holds(t) {
			t.idle = 0
		}
	}
}

// mayHaveWandered reports whether a keyframe that looks like a scene cut may be that of the next boundary.
func (c *Cutter) mayHaveWandered(t *track, pts time.Duration) bool {
	off, excess := pts-c.grid.boundary(t.seq+1), pts-t.start-c.length
	return c.looksLikeSceneCut(t, off) && t.even() && off >= -slack-t.frame-rounding &&
		(excess.Abs() <= rounding || c.wander.seen && excess > -t.frame-rounding)
}

// raise returns 1 for the keyframe which shows that the lower numbers were the wrong ones.
func (c *Cutter) raise(seq int64, pts time.Duration) int64 {
	if !c.wander.unsure || (grid{length: c.length}).at(pts+slack) <= seq {
		return 0
	}
	c.wander.unsure = false
	return 1
}
