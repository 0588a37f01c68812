package grouping

import (
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// Timestamps alone don't fix a feed's numbers if its keyframes wander, or if its groups last 2.002 s and are said to last 2 s.
// So a receiver starts with its partner's numbers, and of two that are on the air with different ones, the lower takes the higher.

// partnerLead returns how far the partner's numbers are ahead of own's, and false if it has no group of the same feed.
func (c *Cutter) partnerLead(own media.Mark) (time.Duration, bool) {
	partner := c.Partner()
	theirs := media.Mark{Seq: media.Seq(partner.Seq), Timestamp: partner.Timestamp}
	age := own.Timestamp - theirs.Timestamp
	return theirs.Lead(own, c.length), theirs != media.Mark{} && age > -sameFeed && age < health.Renewal+sameFeed
}

// partnerHas reports whether the partner numbers its groups as own does.
func (c *Cutter) partnerHas(own media.Mark) bool {
	lead, ok := c.partnerLead(own)
	return ok && lead.Abs() < min(maxReorder, c.length/2)
}

// groupsBehind returns how much higher the partner numbers the group that begins at a time, or 0 if none of its groups does.
func (c *Cutter) groupsBehind(seq int64, start time.Duration) int64 {
	lead, ok := c.partnerLead(media.Mark{Seq: media.Seq(seq), Timestamp: start})
	whole := lead.Round(c.length)
	switch {
	case !ok, (lead - whole).Abs() > c.length/4:
	case whole.Abs() <= maxReorder: // B-frames move decode times that far
	case !c.mayHaveDrifted(whole, start): // so its numbers count something else
	default:
		return int64(whole / c.length)
	}
	return 0
}

// mayHaveDrifted reports whether numbers can be so far from their timestamps by some time. Groups may outlast their stated length by a frame.
func (c *Cutter) mayHaveDrifted(by, at time.Duration) bool { return by.Abs() <= c.length+at/50 }

// carryOn returns the number of a first grid's group: by its time, unless the channel's numbers have drifted from their times.
func (c *Cutter) carryOn(g grid) int64 {
	if c.earlier == nil {
		return g.seq
	}
	if before := c.earlier(); before.length > 0 {
		n := before.nearest(g.start) - g.seq
		unmoved := (g.start - before.boundary(g.seq+n)).Abs() <= jitter
		if (max(n, -n) > 1 || n > 0 && unmoved) && c.mayHaveDrifted(time.Duration(n)*c.length, g.start) {
			return max(g.seq+n, 0)
		}
	}
	return g.seq
}

// joining returns what to add to the numbers of a first grid, to make them the partner's. key begins one of its groups.
func (c *Cutter) joining(t *track, g grid, key fmp4.Sample) int64 {
	n := max(c.groupsBehind(g.nearest(key.PTS()), key.Track.Time(key.DTS)), -g.seq)
	if n == -1 && c.justEarly(g.start-t.frame, 2*t.frame) {
		return 0 // the partner has just raised its numbers, or will, and word of that is on its way
	}
	c.wander.unsure = c.wander.unsure && n == 0
	return n
}

// followPartner takes up the partner's numbers, if they are higher, at a keyframe that begins a group.
func (c *Cutter) followPartner(t *track, key fmp4.Sample) {
	next, pts := t.seq+1, key.PTS()
	if t.seq < 0 || (pts-c.grid.boundary(next)).Abs() > tolerance(t.frame, c.length) || pts-t.lastKey <= sceneCutFrames*t.frame {
		return
	}
	if c.movedAt-c.Partner().Timestamp > rounding && pts-c.movedAt < wordDelay+2*c.length {
		return // its word is of the boundaries before
	}
	if n := c.groupsBehind(next, key.Track.Time(key.DTS)); n > 0 {
		c.wander.unsure = false
		c.renumber(grid{c.grid.seq + n, c.grid.start, c.length}, n, pts)
	}
}

// renumber turns to a grid whose numbers are n higher, from the keyframe at a time.
// It leaves those out, unless groups hold several keyframes and the open one ends early.
func (c *Cutter) renumber(g grid, n int64, at time.Duration) {
	leftOut := (g.start - c.grid.boundary(g.seq-n)).Abs() <= tolerance(c.lead.frame, c.length)
	next := c.grid.nearest(at) + n
	if c.grid = g; !leftOut {
		return
	}
	c.log.Info("leaving out group numbers, to count as a partner would; no picture is lost", "from", next-n, "to", next-1)
	for _, t := range c.tracks {
		t.out.seq, t.out.wait = uint64(next), min(leapWait, c.length/4)
		if t.seq == next-n-1 { // its open group runs up to the new boundary
			t.seq += n
		}
	}
}
