package grouping

import "github.com/hitless/hitless/internal/format/fmp4"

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
