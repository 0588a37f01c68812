package grouping

import (
	"slices"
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

// mayHaveDrifted reports whether numbers can be so far ahead of their timestamps by some time. Groups are short or long where keyframes move.
func (c *Cutter) mayHaveDrifted(by, at time.Duration) bool {
	return by <= c.length+at && -by <= c.length+at/4
}

// count is how a channel's pictures have been numbered, by their decode times. The zero value says nothing.
type count struct {
	grid
	until time.Duration // the last picture that it numbered, or 0 if it goes on
}

// count returns the Cutter's own, for the sake of the next. It has begun a group.
func (c *Cutter) count() count {
	if c.lead == nil {
		return count{grid: c.grid}
	}
	return count{grid{c.lead.seq, c.lead.startDTS, c.length}, c.lead.dts}
}

// carryOn returns the number of the group that begins a grid which has just been found. That goes by its time, plus
// what the numbers have drifted from their times, and is never one that has been begun. key is one of the grid's keyframes.
func (c *Cutter) carryOn(g grid, key fmp4.Sample) int64 {
	before, reordered := count{grid: c.grid}, time.Duration(0)
	if c.lead.seq < 0 {
		if c.earlier == nil {
			return g.seq
		}
		before, reordered = c.earlier(), key.Track.Time(int64(key.Offset))
	}
	start, lead := g.start-reordered, time.Duration(before.seq)*c.length-before.start-reordered
	if before.length == 0 || !c.mayHaveDrifted(lead, g.start) {
		return g.seq
	}
	if nearest := before.nearest(start); (start - before.boundary(nearest)).Abs() <= jitter {
		if nearest == before.seq && before.until != 0 && c.keys[0]-reordered > before.start+rounding {
			nearest++ // it broke off at its first picture
		}
		return max(nearest, 0)
	}
	if before.until == 0 {
		return max(before.at(start-c.runOn())+1, 0) // as a partner that goes on has it
	}
	drift := grid{length: c.length}.at(lead + c.length - slack)
	if lead > 0 && lead <= 2*jitter {
		drift = 0 // see justEarly
	}
	return max(g.seq+drift, before.at(min(before.until, start-jitter))+1, 0)
}

// asPartnerCuts returns a first grid, or the partner's if that differs and has a keyframe that is held. The keyframes are
// then moving, and to cut from that one makes the same groups of them. key is the latest.
func (c *Cutter) asPartnerCuts(g grid, key fmp4.Sample) grid {
	if c.lead.seq >= 0 || c.earlier == nil {
		return g
	}
	theirs, reordered := c.earlier(), key.Track.Time(int64(key.Offset))
	if theirs.length == 0 || theirs.until != 0 {
		return g
	}
	off := func(at time.Duration) time.Duration {
		return (at - reordered - theirs.boundary(theirs.nearest(at-reordered))).Abs()
	}
	if i := slices.IndexFunc(c.keys, func(at time.Duration) bool { return off(at) <= slack }); i >= 0 && off(g.start) > 2*jitter {
		return grid{grid{length: c.length}.at(c.keys[i] + slack), c.keys[i], c.length}
	}
	return g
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
	begins, n := media.Mark{Seq: media.Seq(next), Timestamp: key.Track.Time(key.DTS)}, int64(0)
	if own, known := c.startNear(c.Partner().Timestamp, begins); known {
		n = c.groupsBehind(int64(own.Seq), own.Timestamp)
	}
	if n = max(n, c.groupsOutrun(t, begins)); n > 0 {
		c.wander.unsure = false
		c.renumber(grid{c.grid.seq + n, c.grid.start, c.length}, n, pts)
	}
}

// groupsOutrun returns by how many numbers a partner with other keyframes has drifted ahead. Edges would take this source for late, unless it
// keeps within a group. One whose own keyframes move is likelier to be on the air, so it is slower to leave out a number.
func (c *Cutter) groupsOutrun(t *track, next media.Mark) int64 {
	theirs, live := c.rival()
	at := theirs.Timestamp
	if live {
		at = max(at, next.Timestamp-wordDelay) // it would have said so by now, if its keyframes had moved before then
	}
	i := slices.IndexFunc(c.starts, func(own media.Mark) bool { return own.Timestamp > at+maxReorder })
	if i < 0 {
		i = len(c.starts)
	}
	if i == 0 || at > next.Timestamp || theirs == (media.Mark{}) {
		return 0
	}
	lead, allowed := theirs.Lead(c.starts[i-1], c.length), c.length*3/5
	if t.beat.moves > 0 {
		allowed = c.length * 3 / 4
	}
	if lead <= allowed || !c.mayHaveDrifted(lead, next.Timestamp) {
		return 0
	}
	return int64(lead.Round(c.length) / c.length)
}

// startNear returns the group of this source's by which to judge the partner's word for some time, given the one that is about to begin.
// Keyframes may move at any time, so that is the same group, or else the first that is known, if the word is older.
func (c *Cutter) startNear(at time.Duration, next media.Mark) (own media.Mark, known bool) {
	for i, own := range append(slices.Clip(c.starts), next) {
		apart := own.Timestamp - at
		if apart.Abs() <= maxReorder || i == 0 && apart > 0 && (apart-apart.Round(c.length)).Abs() <= c.runOn() && len(c.former) == 0 {
			return own, true
		}
	}
	return own, false
}

// renumber turns to a grid whose numbers are n higher, from the keyframe at a time.
// It leaves those out, unless groups hold several keyframes and the open one ends early.
func (c *Cutter) renumber(g grid, n int64, at time.Duration) {
	leftOut := (g.start - c.grid.boundary(g.seq-n)).Abs() <= tolerance(c.lead.frame, c.length)
	next := c.grid.nearest(at) + n
	for i := range c.starts {
		c.starts[i].Seq += media.Seq(n)
	}
	for i := range c.former {
		c.former[i].seq += n
	}
	for _, t := range c.tracks {
		t.sooner.seq += n
	}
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
