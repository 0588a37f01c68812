package guess

import (
	"cmp"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Group is a group that the source has begun, and what its own frames show.
type Group struct {
	seq       media.Seq
	arrived   time.Time // its first frame
	born      time.Time
	counted   bool // its number tells when it was due
	numbered  bool // dated by its number, which said earlier than its timestamp
	opening   bool // it came in a subscription's opening burst
	joined    bool // and went on after that
	backlog   bool // see Track.noteBlindBacklog
	inFlood   bool
	burst     burst
	heldUntil time.Time // see Track.End
	segment   time.Time // when its backlog began, if that is a segment
	liveBy    time.Time // see Track.AwaitLive
	undatable bool
	seamless  bool // it has a frame fewer than usual, but none is missing

	usual time.Duration // the length that it has fallen short of; see Track.AwaitTail
	gap   time.Duration // the usual wait between frames, or more if its own have come bunched
	ended time.Time     // when that was
	cut   bool
	still time.Duration // see Track.noteStill

	rest      time.Duration // the silence before it, while there are neither timestamps nor a pace
	usualRest bool          // the group before followed one as long, so it was no stall

	shift time.Duration // from timestamps as sent to the timeline, on which the rest lie
	stamp time.Duration // the latest frame's timestamp
	first time.Duration // the first frame's
	last  time.Duration // the highest

	restarts  bool // its timestamps start over
	abreast   bool // it came side by side with several others, so its times of arrival give no length
	reordered bool // it has B-frames
	gridded   bool // its timestamps are the media's own, so it really took that long
	captured  bool // the source's timestamps have been seen to be, see capture

	frames         int
	moves          int              // of its frames, those stamped apart from the one before, and so not in its batch
	batch, fullest int              // frames in the latest batch, and in the largest
	leanest        int              // and in the smallest but the first and last, which may be partial
	longest        [3]time.Duration // steps between frames, the longest first
}

// NewGroup returns a group with no frames.
func NewGroup(seq media.Seq) *Group { return &Group{seq: seq} }

// count takes a frame's timestamp.
func (g *Group) count(stamp time.Duration) {
	if g.frames == 0 {
		g.first, g.last = stamp, stamp
	} else if (stamp - g.stamp).Abs() >= minFrameStep/2 {
		if g.moves > 0 {
			g.leanest = min(cmp.Or(g.leanest, g.batch), g.batch)
		}
		g.moves, g.batch = g.moves+1, 0
	}
	g.frames, g.batch, g.stamp = g.frames+1, g.batch+1, stamp
	g.fullest = max(g.fullest, g.batch)
}

// reach takes a timestamp that is higher than all before it.
func (g *Group) reach(stamp time.Duration) {
	step := stamp - g.last
	for i, long := range g.longest {
		g.longest[i], step = max(long, step), min(long, step)
	}
	g.last = stamp
}

// length is how long g lasts by its own frames, or 0 if they don't tell.
func (g *Group) length() time.Duration {
	played := g.last - g.first
	if g.moves == 0 || g.moves == 1 && played > minSilence {
		return 0
	}
	return g.meanStep(played, g.moves) * time.Duration(g.moves+1)
}

// meanStep is the mean of some steps between g's frames, which took so long in all. A few
// far longer than the others are left out: on arrival times, they are stalls.
func (g *Group) meanStep(took time.Duration, steps int) time.Duration {
	n := time.Duration(steps)
	mean := took / n
	for _, step := range g.longest {
		if took, n = took-step, n-1; n > 0 && took > 0 && step > minSilence && step > 4*took/n {
			mean = took / n
		}
	}
	return mean
}

// step is the mean time between the frames of a group that has several.
func (g *Group) step() time.Duration { return (g.last - g.first) / time.Duration(g.frames-1) }

// runsInto reports whether no frame is missing between g and next.
func (g *Group) runsInto(next *Group) bool {
	heldUp := !g.captured && g.longest[0] > 2*g.step() // its last frame may then be stamped where a missing one belongs
	return !heldUp && (next.first-g.last-g.step()).Abs() < g.step()/4
}

// caughtUp reports whether much of g, or what followed a stall, was stamped at once, and not as one of several even batches.
func (g *Group) caughtUp() bool {
	uneven := g.fullest > min(3*g.frames/(g.moves+1), 2*cmp.Or(g.leanest, g.fullest))
	return uneven && (g.fullest > g.frames/4 || g.longest[0] > minSilence)
}

// onGrid reports whether g's timestamps can't be times of sending: they are out of order, or too even.
func (g *Group) onGrid(info media.Info) bool {
	fine := !info.Unstamped && info.Timescale > 1000
	return g.reordered || fine && g.frames > 2 && g.moves == g.frames-1 && g.longest[0]-g.step() < gridSlack
}
