package grouping

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// Where frames don't divide a group, keyframes that are forced on the clock wander over nearly a frame. If that range holds the
// time at which the numbers change, a keyframe's time leaves two numberings open, and the higher wins. A receiver starts at once
// with the lower, and raises them when a keyframe or its partner shows the higher. See journal/numbering.md.

const (
	// ticks is what two timestamps at 90 kHz can be off by.
	ticks = 25 * time.Microsecond
	// sceneCutFrames is how far from a forced keyframe one may be that could be taken for it.
	sceneCutFrames = 4
	// muxStart is when ffmpeg's MPEG-TS has its first picture decoded.
	muxStart = 1400 * time.Millisecond
)

type wander struct {
	seen   bool // the group that showed the grid was a part of a frame longer or shorter than its length
	unsure bool // the lower numbers were taken, though a later keyframe may yet show the higher
}

// justEarly reports whether a keyframe has the lower of two numbers, by less than it may wander.
func (c *Cutter) justEarly(key, frame time.Duration) bool {
	clock := grid{length: c.length}
	return clock.at(key+slack) < clock.at(key+slack+frame)
}

// settle returns g, which fits c.keys, or the grid with the higher numbers if those are known to apply.
func (c *Cutter) settle(t *track, g grid) grid {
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
	old := c.grid.nearest(g.start)
	unmoved := t.seq >= 0 && (g.start-c.grid.boundary(old)).Abs() <= tolerance(t.frame, c.length)
	wanders := t.even() && t.predicts && excess.Abs() > ticks && excess.Abs() < t.frame-ticks
	c.wander = wander{seen: wanders || unmoved && before.seen} // losses make a feed look uneven for a while
	switch {
	case !c.wander.seen || !slices.ContainsFunc(keys, func(key time.Duration) bool { return c.justEarly(key, t.frame) }):
	case unmoved:
		g.seq, c.wander.unsure = old, before.unsure
	default:
		c.wander.unsure = true
		return c.raiseHeld(t, g)
	}
	return g
}

// mayHaveWandered reports whether a keyframe that looks like a scene cut may be that of the next boundary.
func (c *Cutter) mayHaveWandered(t *track, pts time.Duration) bool {
	off, excess := pts-c.grid.boundary(t.seq+1), pts-t.start-c.length
	return c.looksLikeSceneCut(t, off) && t.even() && off >= -slack-t.frame-rounding &&
		(excess.Abs() <= rounding || c.wander.seen && excess > -t.frame-rounding)
}

// raiseHeld returns g, or the grid with the higher numbers if a keyframe that is being held shows them.
func (c *Cutter) raiseHeld(t *track, g grid) grid {
	before := -c.length
	for i, s := range c.held {
		if s.Key && c.tracks[s.Track.ID] == t {
			if higher, ok := c.raise(g, t, s, before); ok {
				if before >= 0 {
					c.held = c.held[i:] // a partner may have given what came before the lower numbers
				}
				return higher
			}
			before = s.PTS()
		}
	}
	return g
}

// raise returns the grid with the higher numbers, if g has the lower and a keyframe shows that those are wrong. The one before it was at before.
func (c *Cutter) raise(g grid, t *track, key fmp4.Sample, before time.Duration) (grid, bool) {
	clock, pts := grid{length: c.length}, key.PTS()
	seq := clock.at(pts + slack + t.frame)
	late := pts + slack - clock.boundary(seq)
	if !c.wander.unsure || late >= t.frame || pts-before <= sceneCutFrames*t.frame || g.at(pts+tolerance(t.frame, c.length)) != seq-1 {
		return g, false
	}
	own := media.Mark{Seq: media.Seq(seq), Timestamp: key.Track.Time(key.DTS)}
	opens := (own.Timestamp - muxStart).Abs() <= ticks // no forced keyframe is earlier on the clock than a feed's first
	if late < 0 && !opens && !c.partnerHas(own) {
		return g, false
	}
	c.wander.unsure = false
	return grid{seq, pts, c.length}, true
}
