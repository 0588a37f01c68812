package grouping

import (
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// overlap leaves out what a track brings for times that it has had, as when it begins before the others at a splice.
type overlap struct {
	begun    bool
	dts, end time.Duration // of the latest sample that has passed
	dropping bool
}

// passes takes the track's next sample, which has its shift, and marks a picture that needs one which was left out.
func (o *overlap) passes(s *fmp4.Sample) bool {
	dts := s.Track.Time(s.DTS)
	if o.begun && dts < o.dts-maxReorder || o.dropping && dts+s.Length()/2 < o.end {
		o.dropping = true
		return false
	}
	s.Lost = s.Lost || o.dropping && !s.Key
	*o = overlap{begun: true, dts: dts, end: dts + min(s.Length(), maxReorder)} // it may have been stretched
	return true
}
