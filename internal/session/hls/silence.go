package hls

import (
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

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

// filler returns media that takes a gap's time and shows nothing, or nil if its codec has none. GStreamer fetches gaps, and aborts
// if they are refused. With no media it stops its clock, and afterwards sits through the hole too.
func (s *segment) filler() *segment {
	track := s.header.mp4
	nothing := fmp4.Sample{Track: track, DTS: track.Ticks(s.start), Duration: uint32(track.Ticks(s.duration)), Key: true}
	switch track.Codec.(type) { // a delimiter, and filler data
	case *codecs.H264:
		nothing.Data = []byte{0, 0, 0, 2, 9, 0xf0, 0, 0, 0, 3, 12, 0xff, 0x80}
	case *codecs.H265:
		nothing.Data = []byte{0, 0, 0, 3, 35 << 1, 1, 0x50, 0, 0, 0, 4, 38 << 1, 1, 0xff, 0x80}
	default:
		return s.silence(s.start, s.end())
	}
	return s.with([]fmp4.Sample{nothing})
}
