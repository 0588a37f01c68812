package hls

import (
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// silence returns a segment like s of silent frames, from one time to about another.
// It returns nil if no frame fits, or the codec is neither AAC nor Opus.
func (s *segment) silence(from, to time.Duration) *segment {
	track := s.header.mp4
	frame, length := track.SilentFrame()
	if length == 0 || from < 0 {
		return nil
	}
	var samples []fmp4.Sample
	for at, end := track.Ticks(from), track.Ticks(to); at+length/2 < end; at += length {
		samples = append(samples, fmp4.Sample{Track: track, DTS: at, Duration: uint32(length), Key: true, Data: frame})
	}
	if len(samples) == 0 {
		return nil
	}
	quiet, err := s.with(samples)
	if err != nil {
		return nil
	}
	return quiet
}
