package hls

import (
	"cmp"
	"time"
)

const (
	// What ordinary pictures and sound take: 720p at 30 frames a second is 2.8 Mbit/s.
	usualBitsPerPixel   = 0.1
	usualBitsPerChannel = 64_000
	usualFramerate      = 30
	// A segment under this share of the usual rate is black, still or silent.
	blankShare = 1.0 / 8
)

// meter finds the rates that the index advertises for a track. A player reads them once,
// so they must hold for the programme, and not only for the black that it opens on.
type meter struct {
	header    *header
	framerate float64
	peak      float64 // bits a second
	// These count only the segments that are not blank.
	segments      int
	bits, seconds float64
}

func (m *meter) add(s *segment, period time.Duration) {
	if m.header == nil || m.header.id != s.header.id {
		*m = meter{header: s.header, framerate: s.header.Framerate}
	}
	if s.duration < period/2 {
		return // RFC 8216 leaves short segments out of the peak
	}
	if m.framerate == 0 && s.header.Height > 0 {
		samples, _ := s.samples() // without any, the rate stays unknown
		m.framerate = float64(len(samples)) / s.duration.Seconds()
	}
	bits := float64(8 * s.size)
	rate := bits / s.duration.Seconds()
	if m.peak = max(m.peak, rate); rate > blankShare*m.usual(s.header) {
		m.segments, m.bits, m.seconds = m.segments+1, m.bits+bits, m.seconds+s.duration.Seconds()
	}
}

// usual is the rate that the encoder declares, or else what such a rendition tends to take.
func (m *meter) usual(h *header) float64 {
	pixels := float64(h.Width) * float64(h.Height) * cmp.Or(m.framerate, usualFramerate)
	return cmp.Or(float64(h.Bitrate), usualBitsPerPixel*pixels, float64(usualBitsPerChannel*h.Channels))
}

// rates returns the peak and the average, in bits a second.
func (m *meter) rates(h *header) (peak, average int64) {
	mean := m.usual(h)
	if m.segments > 1 { // the first may be mostly blank
		mean = m.bits / m.seconds
	}
	return int64(max(m.peak, mean, float64(h.Bitrate))), int64(mean)
}
