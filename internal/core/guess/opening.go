package guess

import "time"

// A subscription's opening burst is dated by its newest frame, which a source that has stalled made long ago.
// So the groups that it holds whole wait for one more frame. If that doesn't come when it is due, they can't be dated.

// opening follows the burst with which a subscription began.
type opening struct {
	ends   time.Time // zero before the first data
	silent bool      // nothing has followed it, so whatever does is an opening burst too
}

// AwaitLive takes the end of a group that no other source can date. Captions, and sound or pictures of a few frames, are sent when they are made and then rest.
func (k *Track) AwaitLive(g *Group) {
	if g.arrived.Before(k.opening.ends) && !g.counted && k.clock.heardAt.Before(k.opening.ends) && g.frames > fewFrames && g.last-g.first > minSilence {
		g.liveBy = k.opening.ends.Add(g.step() + seamSlack)
	}
}

// Ready reports whether a group that has ended can be judged.
func (k *Track) Ready(now time.Time, g *Group) bool {
	if k.Opening(now) || now.Before(g.heldUntil) || k.flood.holds(now, g) {
		return false
	}
	if g.liveBy.IsZero() || !k.clock.heardAt.Before(k.opening.ends) {
		return true
	}
	g.undatable = !now.Before(g.liveBy)
	k.opening.silent = g.undatable
	return g.undatable
}
