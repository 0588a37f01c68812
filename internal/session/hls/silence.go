package hls

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// silence returns a segment like s of silent frames, from one time to about another.
// It returns nil if no frame fits, or the codec has no silent frame.
func (s *segment) silence(from, to time.Duration) *segment {
	track := s.header.mp4
	frame, length := s.header.silentFrame(s.layout)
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
	return s.with(samples)
}

// mpegRates are the sample rates of MPEG audio, in the order of their codes.
var mpegRates = []int{44_100, 48_000, 32_000}

// silentFrame is fmp4.Track.SilentFrame, and for MPEG audio a frame of layer II at 128 kbit/s in which no band has any bits.
func (h *header) silentFrame(layout *fmp4.Layout) (frame []byte, length int64) {
	const samples, mono = 1152, 0xc0
	c := h.mpegAudio()
	if c == nil || !slices.Contains(mpegRates, c.SampleRate) {
		return h.mp4.SilentFrame(layout)
	}
	frame = make([]byte, samples*128_000/8/c.SampleRate)
	if copy(frame, []byte{0xff, 0xfd, 0x80 | byte(slices.Index(mpegRates, c.SampleRate))<<2}); c.ChannelCount == 1 {
		frame[3] = mono
	}
	return frame, samples * int64(h.mp4.Timescale) / int64(c.SampleRate)
}
