package grouping

import (
	"fmt"
	"time"

	"github.com/hitless/hitless/internal/fmp4"
)

const (
	// When its input's times go back, ffmpeg doesn't: it dates each sample one tick after the last
	// until the input has caught up. No real sample is as short as leastStep. A second or two
	// of them is more than a glitch, and starting anew is then quicker than waiting.
	leastStep = time.Millisecond
	maxFrozen = 50
	// maxIdleGroups is how many groups' worth of a track may come without one being finished.
	// It allows for the search for the grid, and for the group on each side of that.
	maxIdleGroups = probeGroups + 3

	restartAdvice = "run the pipeline under a supervisor that starts it again"
)

// checkProgress refuses input that keeps coming and makes no groups. A source that stayed
// connected then would never be started again.
func (c *Cutter) checkProgress(t *track, s fmp4.Sample) error {
	dts := s.Track.Time(s.DTS)
	if !t.seen {
		return nil
	}
	if t.frozen++; dts-t.dts >= leastStep {
		t.frozen = 0
	}
	if s.DTS >= 0 { // ffmpeg counts the last minute before an MPEG-TS wrap as before 0, and that passes by itself
		t.idle += min(dts-t.dts, c.length) // a hole in the input is no media
	}
	switch {
	case dts < t.dts-maxReorder: // an encoder that takes over starts decoding a little before its first frame
		return fmt.Errorf("the timestamps of %s go back, from %v to %v; %s", t.name, t.dts, dts, restartAdvice)
	case t.frozen >= maxFrozen:
		return fmt.Errorf("the timestamps of %s stand still at %v, as ffmpeg's do when its feed's go back; %s", t.name, dts, restartAdvice)
	case t.idle > maxIdleGroups*c.length:
		return fmt.Errorf("%v of %s has come and made no group; %s", t.idle.Round(time.Second), t.name, restartAdvice)
	}
	return nil
}
