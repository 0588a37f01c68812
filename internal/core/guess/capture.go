package guess

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// capture finds out whether a source's timestamps say when its frames were captured. Those may be believed
// where times of sending may not: a long step is then a still picture or a silence, and never a stall.
// What it finds outlasts a reconnect, until frames are seen to be stamped at once.
type capture struct {
	step time.Duration // between frames, lately
	even int           // how many steps running have been just that long
}

const (
	// evenSteps in a row that are alike to a tick are more than any times of sending show.
	evenSteps = 16
	gridSlack = 25 * time.Microsecond // a tick at 44.1 kHz
)

func (c *capture) proven() bool { return c.even >= evenSteps }

// frame takes the step to a frame of g from the one before, which may be the last of the group before.
func (c *capture) frame(step time.Duration, g *Group, info media.Info) {
	tick := time.Second/time.Duration(min(info.Timescale, 1e6)) + 1
	switch {
	case info.Unstamped, step > 0 && step < minFrameStep, step == 0 && g.frames == 0: // layers of one picture share a timestamp
		c.even = 0
	case g.frames > 1 && step <= -minFrameStep && g.stamp+step > g.first:
		g.reordered, c.even = true, evenSteps
	case c.proven():
	case tick < gridSlack && step >= minFrameStep && (step-c.step).Abs() <= tick:
		c.even++
	default:
		c.step, c.even = step, 0
	}
}
