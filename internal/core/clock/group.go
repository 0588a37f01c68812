package clock

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Group is a group that its source has begun. Its owner sets the exported fields, through Add for each frame.
type Group struct {
	Seq    media.Seq
	Place  media.Seq // on a count that rises by one, if the source's numbers rise by more
	Stated time.Time // its birth, if the source gave that
	// Shifted says that its source adds another amount to its feed's times than it did. A new connection has then found its own place on the clock.
	Shifted bool

	Begun, Grew, Ended time.Time // Grew is when its latest frame came

	Frames      int
	First       time.Duration // the first frame's timestamp
	Reach, Step time.Duration // how far the highest lies beyond that, and the longest step on the way
	Seamless    bool          // it has a frame fewer than usual, but the next group follows straight on

	kind      Kind
	born      time.Time
	soonest   time.Time     // when it began, going by the frame that came soonest
	line      int           // see Track.line
	at        time.Duration // where it begins on that line,
	shift     time.Duration // and how much of Reach was a break in that
	turn      time.Duration // to the next group's start, once that is known
	slept     time.Duration // this relay's longest pause in that time
	opening   bool          // it began in a subscription's opening burst
	undated   bool          // and its first frames were stamped all at once
	heldUntil time.Time     // it waits until then to see what follows
	tail      bool          // and may lack its end
	gap       time.Duration // the usual wait between frames, or more if its own have come bunched
	unproven  bool          // see Track.doubt
	dropped   bool
}

// Add takes a frame's timestamp.
func (g *Group) Add(now time.Time, stamp time.Duration) {
	if g.Frames, g.Grew = g.Frames+1, now; g.Frames == 1 {
		g.First = stamp
	}
	reach := max(g.Reach, stamp-g.First)
	g.Reach, g.Step = reach, max(g.Step, reach-g.Reach)
	if at := now.Add(-g.played()); g.Frames == 1 || at.Before(g.soonest) {
		g.soonest = at
	}
}

// leastReach is more than a backlog's group takes to be stamped as it comes.
const leastReach = 50 * time.Millisecond

// RunsInto reports whether next begins less than half a group after g's frames end.
func (g *Group) RunsInto(next *Group) bool {
	return g.Reach >= leastReach && next.Frames > 0 && (next.First-g.First-g.Reach-g.Step).Abs() < (g.Reach+g.Step)/2 && (g.Frames == 2 || g.Step <= g.Reach/2)
}

// played is the time from g's first frame to its last.
func (g *Group) played() time.Duration { return max(g.Reach-g.shift, 0) }

// frame is the mean time from one of g's frames to the next, or 0 if it has only one.
func (g *Group) frame() time.Duration { return g.played() / time.Duration(max(g.Frames-1, 1)) }

// length is how long g lasts by its own frames, or 0 if they don't tell.
func (g *Group) length() time.Duration { return g.played() + g.frame() }

// Last says that the source finished its track after g, which may so end anywhere.
func (g *Group) Last() { g.tail = false }
