package clock

import (
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
)

// A group that its source finishes early may have been cut, or be the last before a change of scene, a rest or
// the end. What follows tells which, so its End waits. One with a frame fewer than the others may have lost its
// last, or its frames may not divide the period: 48 kHz AAC goes 94, 94, 94, 93.

const (
	seamSlack = 30 * time.Millisecond // beyond the source's usual gap between frames
	// A group that lacks one frame, or several, doesn't wait for a source with longer gaps than these.
	maxSeamWait, maxTailWait = 150 * time.Millisecond, 600 * time.Millisecond
	// alikeGroups in a row show that a count doesn't vary. One is enough if it has manyFrames, as no caption does.
	alikeGroups, manyFrames = 3, 10
	// Groups under leastTail are sound's. After almost any mute, the next begins about where it would have.
	leastTail = 250 * time.Millisecond
	// A source that has finished two groups early within habitLasts means to, unless it declares that it never rests.
	habitLasts = 5 * time.Minute
)

// habit holds when the last two short groups were finished, the later first.
type habit [2]time.Time

// note takes a short group, and reports whether such groups are usual.
func (h *habit) note(now time.Time) (usual bool) {
	usual = !h[1].IsZero() && now.Sub(h[1]) < habitLasts
	*h = habit{now, h[0]}
	return usual
}

// End takes the end of a group, and the next if that has begun. gap is the longest wait between frames that is
// usual, and alone says that the channel has no other source. The group is judged once it is Ready.
func (t *Track) End(now time.Time, g, next *Group, gap time.Duration, alone bool) {
	if t.filled = g.Frames; g.kind == Births {
		if t.endsEarly(g) && next != nil && next.Frames > 0 {
			g.Seamless = g.meets(next)
		} else if t.endsEarly(g) && !alone {
			g.heldUntil = now.Add(seamSlack)
		}
		return
	}
	if g.kind == Numbers && g.opening && !t.opening.counted && now.Sub(t.opening.settles) < t.claims.Period*3/4 {
		t.opening.await(now) // only now is it known how long a frame is, and so whether the next come too fast
	}
	t.doubt(g, alone)
	r, wait := &t.rhythm, max(gap, g.frame())+seamSlack
	switch {
	case g.Frames == r.frames-1 && g.Frames > 1 && r.mostlyAlike():
		if next != nil && next.Frames > 0 {
			g.Seamless = g.meets(next)
		} else if wait <= maxSeamWait {
			g.heldUntil = now.Add(wait)
		}
	case t.mayBeCut(now, g):
		period := t.period()
		frame := period / time.Duration(max(r.frames, 1))
		if len(r.recent) == 0 {
			frame = g.frame()
		}
		// One that is finished only when the next is due had a still picture, or dropped frames.
		wait, lacks := max(gap, frame)+seamSlack, period-frame-g.played()
		if wait <= maxTailWait && now.Sub(g.Grew) < lacks/2 && lacks > frame*3/2 {
			g.heldUntil, g.tail, g.gap = now.Add(lacks+wait+lateAt), true, max(gap, frame*time.Duration(g.Frames)-g.played())
		}
	}
}

// endsEarly reports whether a group of even pictures, which its publisher calls whole, ends before its period does.
// Its encoder has dropped the last of them, unless the next group follows straight on, at a keyframe that has moved.
func (t *Track) endsEarly(g *Group) bool {
	return t.word.Video && !t.word.Slate && g.Step < g.frame()*3/2 && t.period()-g.length() > g.frame()*3/2
}

// mayBeCut reports whether g has fewer frames than its track's groups are known to have, and nothing stated explains that.
func (t *Track) mayBeCut(now time.Time, g *Group) bool {
	r, stated := &t.rhythm, t.claims.believed()
	counted := t.claims.Frames > 0 && (t.claims.frames > 0 || !t.claims.stampsAgree) // so Lacks will tell
	if t.word.Rests || t.claims.Whole || counted || g.Frames == 0 || g != t.last || t.period() < leastTail {
		return false
	}
	if stated && g.kind == Stamps && g.Frames > fewFrames && g.Step < g.frame()*3/2 {
		return true // its own even frames show how many the period holds
	}
	if g.opening || g.Frames+1 >= r.frames || !stated && t.habit.note(now) {
		return false
	}
	if stated && len(r.recent) >= alikeGroups && r.frames > fewFrames && r.fill(t.claims.Period) {
		return true // however many frames they had
	}
	return r.fixed() && (len(r.recent) >= alikeGroups && r.frames > fewFrames && (r.steady || stated) || r.frames >= manyFrames)
}

// FollowedBy takes the group after g once that has a frame, and reports whether g was waiting for it.
func (t *Track) FollowedBy(g, next *Group) bool {
	if g.heldUntil.IsZero() {
		return false
	}
	if g.heldUntil = (time.Time{}); g.tail {
		period, turn := t.period(), next.First-g.First
		g.dropped = timetable.LeavesHole(turn-period, turn-g.Reach, period, g.frame(), g.gap, g.kind == Stamps)
	} else {
		g.Seamless = g.meets(next)
	}
	g.tail = false
	return true
}

// meets reports whether no frame is missing between g and next.
func (g *Group) meets(next *Group) bool {
	heldUp := g.kind != Stamps && g.Step > 2*g.frame() // its last frame may then be stamped where a missing one belongs
	return !heldUp && (next.First-g.First-g.Reach-g.frame()).Abs() < g.frame()/4
}

// short reports whether a partner's copy of g is worth waiting for. Nothing is dropped for it.
func (t *Track) short(g *Group) bool {
	c, r, period := &t.claims, &t.rhythm, t.period()
	switch {
	case c.believed() && c.count() > 0:
		return g.Frames < c.Frames && !c.seamless(g)
	case g.Seamless:
		return false
	case c.believed() && c.Whole:
		return t.endsEarly(g)
	case !r.steady:
		return c.believed() && g.Step > 0 && g.Reach+g.Step < period-period/10
	case r.frames < 2 || g.Frames >= r.frames:
		return false
	}
	frame := period / time.Duration(r.frames)
	lacks := period - max(g.length(), frame)
	return lacks > period/10 || r.mostlyAlike() && (lacks > frame/2 || g.kind != Stamps)
}
