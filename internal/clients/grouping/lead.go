package grouping

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// The lead track's keyframes set the grid for every rendition, and a multiplexer may send the others before it or after it.

// mostAhead is how long a rendition waits for the lead track. A multiplexer sends no picture over a second early.
const mostAhead = time.Second + maxReorder

// inTurn cuts a sample, and whatever has waited for it.
func (c *Cutter) inTurn(t *track, s fmp4.Sample) error {
	if t.ahead = append(t.ahead, s); len(t.ahead) > 1 || c.awaitsLead(t) {
		t.out.Holding(s)
	}
	err := c.catchUp(t)
	for _, other := range c.tracks {
		if err == nil && t == c.lead {
			err = c.catchUp(other)
		}
	}
	return err
}

func (c *Cutter) catchUp(t *track) (err error) {
	for err == nil && len(t.ahead) > 0 && !c.awaitsLead(t) {
		s := t.ahead[0]
		t.ahead = slices.Delete(t.ahead, 0, 1)
		err = c.sample(t, s)
	}
	return err
}

// awaitsLead reports whether a rendition's next picture goes past a boundary that the lead track has yet to reach, and may move.
func (c *Cutter) awaitsLead(t *track) bool {
	next := t.ahead[0]
	if !t.video || t == c.lead || !c.locked || !t.open && !t.adjacent || c.lead.seq > t.seq || t.dts-next.Track.Time(next.DTS) > mostAhead {
		return false
	}
	if !next.Key {
		next.DTS += int64(next.Duration) // as hold looks ahead
	}
	return c.passes(t, next) && c.lead.dts <= next.PTS()+tolerance(c.lead.gap(c.length), c.length)
}

// gridOf returns the grid for a track's next keyframe. A rendition may have yet to begin a group in which the lead track's have moved.
func (c *Cutter) gridOf(t *track) grid {
	for _, g := range c.former {
		if t != c.lead && t.seq < g.seq-1 && t.dts < g.boundary(g.seq-1)+c.runOn() {
			return g
		}
	}
	return c.grid
}

// due returns when a track's next group should begin.
func (c *Cutter) due(t *track) time.Duration {
	if !t.video {
		return c.soundBoundary(t, t.seq+1)
	}
	return c.gridOf(t).boundary(t.seq + 1)
}

// takeLead gives the lead to a rendition that has a keyframe, if the lead track has missed one and the next is due.
// The renditions of a feed fail one by one, and the others must not wait for the first.
func (c *Cutter) takeLead(t *track, key fmp4.Sample) error {
	pts := key.PTS()
	if t.keyAt = pts; c.lead.keyAt == 0 {
		c.lead.keyAt = pts - c.length*3/4
	}
	if pts-c.lead.keyAt <= c.length*3/2 {
		return nil
	}
	c.log.Info("groups now go by another rendition's keyframes", "track", t.name, "without_keyframes", c.lead.name)
	if c.lead = t; c.locked {
		return nil
	}
	if c.keys = nil; t.open || t.adjacent {
		c.keys = append(c.keys, pts)
		return c.lock(c.grid)
	}
	for _, s := range c.held {
		if s.Key && c.tracks[s.Track.ID] == t {
			c.keys = append(c.keys, s.PTS())
		}
	}
	return nil
}
