package ingress

import "time"

// burst dates a group that was under way when the subscription began, if its
// timestamps only say when frames were sent. Its first frames then all came at
// once, and seem to have taken no time.
type burst struct {
	frames int           // that came at once
	span   time.Duration // of their timestamps
}

// minFrameStep is less than any real frame lasts.
const minFrameStep = 2 * time.Millisecond

// undated reports whether the group's start can only be estimated.
func (b *burst) undated() bool { return b.frames > 1 }

func (b *burst) frame(g *group, opening bool) {
	if opening && g.last-g.first <= time.Duration(b.frames)*minFrameStep+backlogWindow/4 {
		b.frames, b.span = b.frames+1, g.last-g.first
	}
}

// date gives the first frames as long each as the rest took. It reports false
// if too few are left to tell, and nothing else has dated the group.
func (b *burst) date(g *group) bool {
	rest := g.frames - b.frames
	if b.frames < 3 || g.born.Before(g.arrived.Add(-backlogWindow)) {
		return true
	}
	if rest < 3 {
		return false
	}
	missing := (g.last - g.first - b.span - g.longest) / time.Duration(rest-1) * time.Duration(b.frames-1)
	g.first, g.born = g.first-missing, g.born.Add(-missing)
	return true
}
