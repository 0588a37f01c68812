package fmp4

import "errors"

// A track is refused once this many of its samples, and more than one in a
// hundred, have lost their presentation times.
const maxGarbled = 10

var errGarbled = errors.New("ffmpeg has lost the presentation times of B-frames; " +
	"in place of frag_every_frame in its -movflags, give it -frag_duration 1")

// timing undoes a fault of ffmpeg's frag_every_frame (seen in 5.1). While a track's
// packets queue up in the muxer, a sample is dated by its end, and gets neither a
// duration nor a composition offset. Only the offset cannot be worked out again.
type timing struct {
	samples   int
	garbled   int
	end       int64 // of the last sample
	duration  uint32
	keyOffset int32
	reordered bool
}

func (t *timing) repair(s *Sample) error {
	t.reordered = t.reordered || s.Offset != 0
	if gap := s.DTS - t.end; s.Duration == 0 && t.samples > 0 {
		s.Duration = t.duration
		if gap > 0 && gap < int64(s.Track.Timescale) {
			s.DTS, s.Duration = t.end, uint32(gap)
		}
		if t.reordered && s.Offset == 0 {
			s.Offset = t.keyOffset // right for a keyframe, and near for the others
			t.garbled++
		}
	}
	if s.Key {
		t.keyOffset = s.Offset
	}
	t.samples++
	t.end, t.duration = s.DTS+int64(s.Duration), s.Duration
	if t.garbled > max(maxGarbled, t.samples/100) {
		return errGarbled
	}
	return nil
}
