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
	// A segment under this share of the usual rate is black or silent, and one whose keyframe takes over that share of it is still.
	blankShare, stillShare = 1.0 / 8, 2.0 / 3
)

// meter finds the rates that the index advertises for a track. A player reads them once,
// so they must hold for the programme, and not only for the black or the still picture that it shows just then.
type meter struct {
	header    *header
	framerate float64
	peak      float64   // bits a second
	recent    []float64 // the same, of the latest segments that are not blank
	busiest   float64   // the highest mean of a playlist's worth of those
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
	rate, usual := float64(8*s.size)/s.duration.Seconds(), m.usual(s.header)
	still := !s.gap() && len(s.content.frames) > 1 && float64(len(s.content.frames[0])) > stillShare*float64(s.size)
	if m.peak = max(m.peak, rate); rate <= blankShare*usual || still && rate < usual {
		return
	}
	if m.recent = append(m.recent, rate); len(m.recent) > listedTargets {
		m.busiest, m.recent = max(m.busiest, m.mean()), m.recent[1:]
	}
}

func (m *meter) mean() (rate float64) {
	for _, r := range m.recent {
		rate += r / float64(len(m.recent))
	}
	return rate
}

// usual is the rate that the encoder declares, or else what such a rendition tends to take.
func (m *meter) usual(h *header) float64 {
	pixels := float64(h.Width) * float64(h.Height) * cmp.Or(m.framerate, usualFramerate)
	return cmp.Or(float64(h.Bitrate), usualBitsPerPixel*pixels, float64(usualBitsPerChannel*h.Channels))
}

// rates returns the peak and the average, in bits a second.
func (m *meter) rates(h *header) (peak, average int64) {
	mean := max(m.busiest, m.mean())
	if len(m.recent) < 2 { // the first may be mostly blank
		mean = max(mean, m.usual(h))
	}
	return int64(max(m.peak, mean, float64(h.Bitrate))), int64(mean)
}
