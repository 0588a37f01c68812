package guess

import "time"

const (
	// longestFrame is more than any frame of picture or sound lasts.
	longestFrame = 3 * time.Second
	// fewFrames is the most in a caption or an event.
	fewFrames = 4
)

// events reports whether groups come when there is something to say, so that the time between them is no length of theirs.
func (k *Track) events() bool {
	return k.cadence.frames == 1 && k.cadence.period > longestFrame || k.sparse && k.cadence.mayBeEvents()
}

// mayRest reports whether a track that pauses, and goes on at its usual pace, is believed to be live.
// Without timestamps a source that has fallen behind looks just the same, and for video freshness wins.
func (k *Track) mayRest() bool { return !k.Video || !k.unstamped() }

// mayBeEvents reports whether groups have few frames, and are not those of sound that keeps time.
func (c *cadence) mayBeEvents() bool {
	return c.frames > 0 && c.frames <= fewFrames && (!c.frameSized() || !c.steady)
}

// noteRest takes a frame. A track of few frames whose numbers go on after a pause, through which its
// source kept sending another track, has rested. Its numbers then tell no time.
func (k *Track) noteRest(now time.Time, g *Group, alone bool) {
	c, n := &k.clock, &k.cadence
	if g.frames > 0 || !n.mayBeEvents() {
		return
	}
	paused := now.Sub(c.heardAt) > longestFrame || n.steady && now.Sub(c.reached) > n.period+lateAt
	if paused && alone && !c.fresh && g.seq == c.seq+1 && k.siblingFlowed(now, c.heardAt) {
		k.sparse = true
	}
	if k.sparse {
		c.seqAt, c.early = time.Time{}, earlyStalls{}
	}
}

// siblingFlowed reports whether a track of many frames has come without a break since a time.
func (k *Track) siblingFlowed(now, since time.Time) bool {
	for other := range k.Siblings {
		frameSized := other.Frames < 2 && other.Period < minNumberPeriod
		if (other.Frames > fewFrames || frameSized) && !other.Resumed.After(since) && now.Sub(other.Heard) < minSilence {
			return true
		}
	}
	return false
}
