package send

import (
	"slices"

	"github.com/hitless/hitless/internal/format/media"
)

// Frames of a few hundred bytes cost more to gather than to seal. So a group of those is gathered once, for all the track's viewers.
const smallFrame, mostJoined, leastSharers = 512, 64 << 10, 3

// joinedGroup is a group's frames as one.
type joinedGroup struct {
	of    *media.Group
	bytes [1]media.Frame
}

// join returns the same bytes as frames, which are a viewer's part of g, if that is whole, in the viewer's encoding.
func (a *audience) join(g *media.Group, frames []media.Frame) []media.Frame {
	if g == nil || len(frames) < 2 || len(frames) != len(g.Frames) || &frames[0] != &g.Frames[0] {
		return frames
	}
	j := a.joined.Load()
	switch {
	case j != nil && j.of == g:
	case g.Size > min(smallFrame*len(frames), mostJoined), a.size.Load() < leastSharers, j != nil && j.of.Born.After(g.Born):
		return frames
	default:
		j = &joinedGroup{g, [1]media.Frame{slices.Concat(frames...)}}
		a.joined.Store(j)
	}
	return j.bytes[:]
}
