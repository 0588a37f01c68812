package guess

import (
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
)

// A group that its source finishes well short of a count that never varies may have been cut, or be the last before a
// change of scene, a rest or the end. What follows tells which, so its End waits until it would have come with all its frames.

const (
	// alikeGroups in a row show that a count doesn't vary.
	alikeGroups = 3
	// A source's first group is enough if it has manyFrames, as no caption does.
	manyFrames = 10
	// A source that has finished two groups early within habitLasts means to: its picture goes still, or its sound pauses.
	habitLasts = 5 * time.Minute
	// A source with longer gaps than maxTailWait would keep the group waiting for too long.
	maxTailWait = 600 * time.Millisecond
)

// habit holds when the last two short groups were finished, the later first.
type habit [2]time.Time

// note takes a short group, and reports whether such groups are usual.
func (h *habit) note(now time.Time) (usual bool) {
	usual = !h[1].IsZero() && now.Sub(h[1]) < habitLasts
	*h = habit{now, h[0]}
	return usual
}

// AwaitTail takes the end of a group that nothing else vouches for, before the next has a frame.
func (k *Track) AwaitTail(now time.Time, g *Group) {
	n := &k.cadence
	if g.opening || g.frames == 0 || g.frames+1 >= n.frames || k.habit.note(now) {
		return
	}
	shown := n.steady && n.frames > fewFrames && len(n.counts) >= alikeGroups || n.frames >= manyFrames
	fixed := shown && n.alike() == len(n.counts)
	// Brief groups are sound's. After almost any mute, the next begins about where it would have.
	if !fixed || n.period < minNumberPeriod || g.seq != k.clock.seq {
		return
	}
	// One that is finished only when the next is due had a still picture, or dropped frames.
	frame := n.period / time.Duration(n.frames)
	wait, lacks := max(k.Gap, frame)+seamSlack, n.period-frame-(g.last-g.first)
	if wait <= maxTailWait && now.Sub(k.clock.heardAt) < lacks/2 && lacks > frame*3/2 {
		g.heldUntil, g.usual, g.gap, g.ended = now.Add(lacks+wait+lateAt), n.period, max(k.Gap, frame*time.Duration(g.frames)-(g.last-g.first)), now
	}
}

// leavesHole reports whether next begins where it would have if g had all its frames, and g's stop well before that.
func (g *Group) leavesHole(next *Group) bool {
	frame := g.length() / time.Duration(g.frames)
	if g.frames == 2 { // which have no length if they are far apart
		frame = g.step()
	}
	return timetable.LeavesHole(next.first-g.first-g.usual, next.first-g.last, g.usual, frame, g.gap, false)
}

// Cut reports whether what followed g has shown that it lacks its end.
func (g *Group) Cut() bool { return g.cut }
