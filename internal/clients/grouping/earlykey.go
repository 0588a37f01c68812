package grouping

import (
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// earlyKey mends the decode times after an encoder with B-frames has left out a GOP. It decodes each picture when an earlier one
// is shown, so the next keyframe and a picture or two are decoded before the gap, in a group that is not theirs. They are moved after it.
type earlyKey struct {
	track          *fmp4.Track
	offset, length int64 // of the latest keyframe

	from, to int64 // the pictures that are decoded between these are moved,
	next     int64 // and the next goes here
}

func (e *earlyKey) mend(s *fmp4.Sample, group time.Duration) {
	end := s.DTS + int64(s.Duration)
	if s.Key {
		gap := int64(s.Offset) - e.offset
		usual := func(length int64) bool { return max(length-e.length, e.length-length) <= e.length/4 }
		if s.Track != e.track || s.Track.Time(gap) <= group/2 || !usual(int64(s.Duration)) && !usual(int64(s.Duration)-gap) {
			*e = earlyKey{track: s.Track, offset: int64(s.Offset), length: int64(s.Duration)}
			return
		}
		e.from, e.to, e.next = s.DTS, s.DTS+gap, s.DTS+gap
	}
	if s.DTS < e.from || s.DTS >= e.to {
		e.to = e.from
		return
	}
	s.Offset, s.DTS, s.Duration = s.Offset-int32(e.next-s.DTS), e.next, uint32(max(end-e.next, e.length))
	e.next += int64(s.Duration)
}
