package hls

import (
	"encoding/binary"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// Chromium decodes MP2 and MP3, but not from MP4. So their segments are packed audio (RFC 8216 section 3.4): bare frames behind a timestamp.

const (
	packedSuffix = ".mp3" // in place of segmentSuffix
	packedType   = "audio/mpeg"
)

// packs reports whether the links lead to packed audio. Some do not; see wholeTimes.
func (l links) packs(h *header) bool { return h.mpegAudio() != nil && l.timescale == 0 }

// inParts reports whether segments with a header are listed in parts. hls.js appends every part of packed audio at its segment's start,
// and loses subtitles that come in parts.
func (l links) inParts(h *header) bool { return l.low && l.subtitles == "" && !l.packs(h) }

// mpegAudio returns the codec if it is MP2 or MP3, and otherwise nil.
func (h *header) mpegAudio() *codecs.MPEG1Audio {
	c, _ := h.mp4.Codec.(*codecs.MPEG1Audio)
	return c
}

// mpegTime returns when the segment is first shown, as an MPEG-TS timestamp.
func (s *segment) mpegTime() uint64 { return s.wholeTime() & (1<<33 - 1) }

func (s *segment) wholeTime() uint64 {
	return uint64((&fmp4.Track{Timescale: catalog.VideoTimescale}).Ticks(s.shown()))
}

func (s *segment) packed() ([]byte, error) {
	// An ID3 tag of 63 bytes, which is one frame of 53.
	const tag = "ID3\x04\x00\x00\x00\x00\x00\x3f" + "PRIV\x00\x00\x00\x35\x00\x00" + "com.apple.streaming.transportStreamTimestamp\x00"
	samples, err := s.samples()
	b := binary.BigEndian.AppendUint64(append(make([]byte, 0, s.size), tag...), s.mpegTime())
	for _, sample := range samples {
		b = append(b, sample.Data...)
	}
	return b, err
}
