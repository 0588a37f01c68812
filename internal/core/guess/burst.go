package guess

import "time"

// burst dates a group that was under way when the subscription began, or when a stall
// ended, if its timestamps only say when frames were sent. Its first frames then all
// came at once, and seem to have taken no time.
type burst struct {
	frames int           // that came at once
	live   time.Duration // the timestamp of the next
}

// minFrameStep is less than any real frame lasts.
const minFrameStep = 2 * time.Millisecond

// undated reports whether the group's start can only be estimated.
func (b *burst) undated() bool { return b.frames > 1 }

// LastUndated reports whether the latest group to finish began before it was asked for, and has too few frames to show how long before.
// Timestamps show that only if it went on afterwards.
func (k *Track) LastUndated() bool {
	g := k.cadence.turns.last
	return g != nil && (k.Info.Unstamped || !g.joined) && g.opening && !g.counted && g.frames > 1 && g.frames <= fewFrames
}

func (b *burst) frame(g *Group, opening bool) {
	switch {
	case g.frames > b.frames+1:
	case opening && g.last-g.first <= time.Duration(b.frames)*minFrameStep+backlogWindow/4:
		b.frames, g.moves = b.frames+1, 0
	case b.frames > 0:
		b.live, g.moves = g.last, 1
	}
}

// date gives the first frames as long each as the rest took. It reports false
// if too few are left to tell, and nothing else has dated the group.
func (b *burst) date(g *Group) bool {
	if !b.undated() || g.born.Before(g.arrived.Add(-backlogWindow)) {
		return true
	}
	if g.moves < 3 {
		return b.frames < 3
	}
	batchTime := g.meanStep(g.last-b.live, g.moves-1)
	missing := max(batchTime*time.Duration(g.moves*b.frames)/time.Duration(g.frames-b.frames)-(b.live-g.first), 0)
	g.first, g.born = g.first-missing, g.born.Add(-missing)
	return true
}
