package guess

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Sibling is how another of the source's tracks is coming, whatever dates that.
type Sibling struct {
	media.Timing
	Gap            time.Duration // see wire.Report
	Frames         int           // in a usual group
	Heard, Resumed time.Time     // the latest frame, and the end of the latest silence
	Reached        time.Time     // when that frame was due
	Hidden         time.Duration // how much of its lateness its own timestamps hide
}

// AsSibling describes the track, and reports whether it is live.
func (k *Track) AsSibling() (s Sibling, live bool) {
	c := &k.clock
	s = Sibling{Timing: k.timing, Gap: k.Gap, Frames: k.cadence.frames, Heard: c.heardAt, Resumed: c.resumed, Reached: c.reached}
	s.Period = k.cadence.period
	if !k.capture.proven() {
		s.Hidden = c.byStamp(c.highest).Sub(c.reached)
	}
	return s, k.live
}
