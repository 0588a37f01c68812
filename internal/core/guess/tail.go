package guess

import "time"

// A group that its source finishes well short of a count that never varies may have been cut, or be the last before a
// change of scene, a rest or the end. What follows tells which, so its End waits until it would have come with all its frames.

// alikeGroups in a row show that a count doesn't vary.
const alikeGroups = 3

// AwaitTail takes the end of a group that nothing else vouches for, before the next has a frame.
func (k *Track) AwaitTail(now time.Time, g *Group) {
	n := &k.cadence
	fixed := n.steady && n.frames > fewFrames && len(n.counts) >= alikeGroups && n.alike() == len(n.counts)
	if !fixed || g.opening || g.frames == 0 || g.frames+1 >= n.frames || g.seq != k.clock.seq {
		return
	}
	// One that is finished only when the next is due had a still picture, or dropped frames. Batches would wait too long.
	frame := n.period / time.Duration(n.frames)
	wait, lacks := max(k.Gap, frame)+seamSlack, n.period-frame-(g.last-g.first)
	if wait <= maxSeamWait && now.Sub(k.clock.heardAt) < min(wait, lacks/2) && lacks > frame*3/2 {
		g.heldUntil, g.usual, g.ended = now.Add(lacks+wait+lateAt), n.period, now
	}
}

// leavesHole reports whether next begins where it would have if g had all its frames, and g's stop well before that.
func (g *Group) leavesHole(next *Group) bool {
	slack := g.usual / 20
	return g.usual > 0 && (next.first-g.first-g.usual).Abs() <= slack && next.first-g.last > g.length()/time.Duration(g.frames)+slack
}

// SourceLost says that the source has gone without finishing its track.
func (g *Group) SourceLost() { g.cut = g.usual > 0 }

// Cut reports whether what followed g has shown that it lacks its end.
func (g *Group) Cut() bool { return g.cut }
