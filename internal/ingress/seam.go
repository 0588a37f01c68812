package ingress

import "time"

// A group with one frame fewer than the others may have lost its last, or its
// frames may just not divide the period: 48 kHz AAC goes 94, 94, 94, 93. Only the
// next group's first timestamp tells which, so the group's End waits for that.
const (
	seamSlack = 30 * time.Millisecond // beyond the source's usual gap
	// A source with longer gaps than this sends in batches, and isn't waited for.
	maxSeamWait = 150 * time.Millisecond
)

// awaitSeam decides how long a group that has just ended must wait.
func (k *track) awaitSeam(now time.Time, g *group) {
	if g.frames < 2 || g.frames != k.cadence.frames-1 || !k.cadence.steady || !k.cadence.exact() {
		return
	}
	if next := k.find(g.seq + 1); next != nil && next.frames > 0 {
		g.seamless = g.runsInto(next)
	} else if wait := max(k.report.Gap, g.step()) + seamSlack; wait <= maxSeamWait {
		g.heldUntil = now.Add(wait)
	}
}

// closeSeam ends the wait of the group before next, whose first frame has come.
func (k *track) closeSeam(now time.Time, next *group) {
	if g := k.find(next.seq - 1); g != nil && !g.heldUntil.IsZero() {
		g.seamless = g.runsInto(next)
		k.finish(now, g)
	}
}
