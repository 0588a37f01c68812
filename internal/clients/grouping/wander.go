package grouping

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// Where frames don't divide a group, keyframes that are forced on the clock wander over nearly a frame. If that range holds the
// time at which the numbers change, a receiver's numbers must not depend on where in it the receiver starts. So all
// take the numbers of the latest keyframes. One that has seen none of those has them from its partner, or starts with the lower and
// raises them later, or waits if it may have a partner out of reach. See journal/bugs/receivers-of-a-29.97-feed-number-it-differently.md.

const (
	// ticks is what two timestamps at 90 kHz can be off by.
	ticks = 25 * time.Microsecond
	// wanderFrames is how long the wander takes at most, at 23.976, 29.97 and 59.94 frames a second.
	wanderFrames = 1001
	// sceneCutFrames is how far from a forced keyframe one may be that could be taken for it.
	sceneCutFrames = 4
	// muxStart is when ffmpeg's MPEG-TS has its first picture decoded.
	muxStart = 1400 * time.Millisecond

	wanderAdvice = "give both sources the keyframes' exact interval as --group if they come every so many frames, or else give ffmpeg -output_ts_offset 0.1 on both"
)

type wander struct {
	seen bool          // the group that showed the grid was a part of a frame longer or shorter than its length
	rise time.Duration // by how much each keyframe is later than the one before, but for one in each turn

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
	old := c.grid.nearest(g.start)
	unmoved := t.seq >= 0 && (g.start-c.grid.boundary(old)).Abs() <= tolerance(t.frame, c.length)
	c.wander = wander{seen: t.even() && t.predicts && excess.Abs() > ticks && excess.Abs() < t.frame-ticks, rise: excess}
	if excess < 0 {
		c.wander.rise += t.frame
	}
	if unmoved && before.seen { // losses make a feed look uneven for a while
		c.wander.seen, c.wander.rise = true, before.rise
	}
	switch {
	case !c.wander.seen || !slices.ContainsFunc(keys, func(key time.Duration) bool { return c.justEarly(key, t.frame) }):
	case unmoved:
		g.seq, c.wander.unsure = old, before.unsure
	case before.rising && excess < 0, before.waited > wanderFrames*t.frame:
		c.wander.unsure = before.rising && excess < 0
		return c.raiseHeld(t, g), true
	default:
		c.wander.unsure = true
		if g = c.raiseHeld(t, g); !c.wander.unsure || c.Partner().Current && last-c.keys[len(c.keys)-2] > sceneCutFrames*t.frame {
			c.awaitWord(startWord)
			return g, true
		}
		if before.waited == 0 {
			c.log.Info("the keyframes come just before a group boundary, and no relay can say how a partner numbers them; waiting until they show it",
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

// renumber turns to a raised grid. That leaves a number out, unless groups hold several keyframes and the open one ends early.
func (c *Cutter) renumber(g grid) {
	leftOut := (g.start - c.grid.boundary(g.seq-1)).Abs() <= tolerance(c.lead.frame, c.length)
	if c.grid = g; !leftOut {
		return
	}
	c.log.Info("leaving out a group number, to count as a partner would; no picture is lost", "group", g.seq-1)
	for _, t := range c.tracks {
		t.out.seq, t.out.wait = uint64(g.seq), min(leapWait, c.length/4)
		if t.seq == g.seq-2 { // its open group runs up to the new boundary
			t.seq++
		}
	}
}

// partnerHas reports whether another source of the same feed numbers its groups as own does.
func (c *Cutter) partnerHas(own media.Mark) bool {
	partner := c.Partner()
	theirs := media.Mark{Seq: media.Seq(partner.Seq), Timestamp: partner.Timestamp}
	age := own.Timestamp - theirs.Timestamp
	return theirs != media.Mark{} && age > -sameFeed && age < health.Renewal+sameFeed && own.Lead(theirs, c.length).Abs() < min(maxReorder, c.length/2)
}
