package fmp4

import (
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// Decoded returns how long a block of sound lasts once it is decoded, whatever its
// duration says, in its track's timescale. It is 0 if that is not known.
func (s Sample) Decoded() int64 {
	const opusRate = 48_000
	switch c := s.Track.Codec.(type) {
	case *codecs.Opus:
		return opus.PacketDuration2(s.Data) * int64(s.Track.Timescale) / opusRate
	case *codecs.MPEG4Audio:
		return aacFrameLength(c.Config) * int64(s.Track.Timescale) / int64(max(c.Config.SampleRate, 1))
	}
	return 0
}

// SilentFrame returns a frame of silence and its length in the track's timescale, which is 0 if there is none.
// own is the layout that its blocks of AAC state, or nil.
func (t *Track) SilentFrame(own *Layout) (frame []byte, length int64) {
	scale := int64(t.Timescale)
	switch c := t.Codec.(type) {
	case *codecs.Opus:
		if c.ChannelCount <= 2 {
			return []byte{0xf8, 0xff, 0xfe}, scale / 50 // 20 ms of CELT with the silence flag set
		}
	case *codecs.MPEG4Audio:
		const maxRate = 96_000 // AAC's highest
		if c := c.Config; int(c.ChannelConfig) < len(aacLayouts) && c.ChannelConfig > 0 && c.SampleRate > 0 && c.SampleRate <= maxRate {
			parts := aacLayouts[c.ChannelConfig]
			if own != nil {
				frame, parts = own.Element, own.parts
			}
			return append(frame, silentAAC(parts)...), aacFrameLength(c) * scale / int64(c.SampleRate)
		}
	}
	return nil, 0
}

// ADTS returns a block of AAC behind a header that describes it. Of HE-AAC that describes the core, and a decoder finds the rest.
func ADTS(c *codecs.MPEG4Audio, block []byte) ([]byte, error) {
	packet := mpeg4audio.ADTSPacket{Type: c.Config.Type, SampleRate: c.Config.SampleRate, ChannelConfig: c.Config.ChannelConfig, AU: block}
	if packet.Type == mpeg4audio.ObjectTypeSBR || packet.Type == mpeg4audio.ObjectTypePS {
		packet.Type = mpeg4audio.ObjectTypeAACLC
	}
	return mpeg4audio.ADTSPackets{&packet}.Marshal()
}

func aacFrameLength(c mpeg4audio.AudioSpecificConfig) int64 {
	if c.FrameLengthFlag {
		return 960
	}
	return 1024
}

// The elements of an AAC frame (ISO/IEC 14496-3, table 4.85).
const (
	aacSingle = 0
	aacPair   = 1
	aacLFE    = 3
	aacLayout = 5
	aacEnd    = 7
)

// aacLayouts has the elements of each channel configuration.
var aacLayouts = [][]aacPart{
	1: {{aacSingle, 0}},
	2: {{aacPair, 0}},
	3: {{aacSingle, 0}, {aacPair, 0}},
	4: {{aacSingle, 0}, {aacPair, 0}, {aacSingle, 1}},
	5: {{aacSingle, 0}, {aacPair, 0}, {aacPair, 1}},
	6: {{aacSingle, 0}, {aacPair, 0}, {aacPair, 1}, {aacLFE, 0}},
	7: {{aacSingle, 0}, {aacPair, 0}, {aacPair, 1}, {aacPair, 2}, {aacLFE, 0}},
}

// silentAAC returns a frame in which no channel has any band.
func silentAAC(parts []aacPart) []byte {
	// A channel's gain, its window, a count of bands and three flags, all of them zero.
	const channelBits = 8 + 11 + 3
	frame, at := make([]byte, 7*len(parts)+1), 0
	for _, part := range parts {
		bits.WriteBitsUnsafe(frame, &at, part.kind<<4|part.instance, 7)
		if at += channelBits; part.kind == aacPair {
			at += 1 + channelBits // the two share no window
		}
	}
	bits.WriteBitsUnsafe(frame, &at, aacEnd, 3)
	return frame[:(at+7)/8]
}
