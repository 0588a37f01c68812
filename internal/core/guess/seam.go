package guess

import "time"

// A group with one frame fewer than the others may have lost its last, or its
// frames may just not divide the period: 48 kHz AAC goes 94, 94, 94, 93. Only the
// next group's first timestamp tells which, so the group's End waits for that.
const (
	seamSlack = 30 * time.Millisecond // beyond the source's usual gap
	// A source with longer gaps than this sends in batches, and isn't waited for.
	maxSeamWait = 150 * time.Millisecond
)

// End takes the end of a group, and the first frames of the next if it has any. The group is not Ready
// while the next one's first timestamp is awaited.
func (k *Track) End(now time.Time, g, next *Group) {
	if k.endsOpening(g) {
		k.opening.due = k.opening.ends.Add(g.step() + seamSlack)
	}
	if k.Opening(now) || g.frames < 2 || g.frames != k.cadence.frames-1 || !k.cadence.steady || !k.cadence.exact() {
		return
	}
	if next != nil && next.frames > 0 {
		g.seamless = g.runsInto(next)
	} else if wait := max(k.Gap, g.step()) + seamSlack; wait <= maxSeamWait {
		g.heldUntil = now.Add(wait)
	}
}

// FollowedBy takes the group after g once that has a frame, and reports whether g was waiting for it.
func (g *Group) FollowedBy(next *Group) bool {
	if g.heldUntil.IsZero() {
		return false
	}
	if g.usual > 0 {
		g.cut = g.leavesHole(next)
	} else {
		g.seamless = g.runsInto(next)
	}
	return true
}

// Seamless reports whether g has a frame fewer than usual, and yet none is missing before the next group.
func (g *Group) Seamless() bool { return g.seamless }
