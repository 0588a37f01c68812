package fmp4

import (
	"bytes"
	"encoding/binary"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// h264Type and h265Type return the type of a NAL unit from its first byte.
func h264Type(header byte) byte { return header & 0x1f }
func h265Type(header byte) byte { return header >> 1 & 0x3f }

// SelfContained returns the sample with its track's parameter sets in front, if
// it is an H.264 or H.265 keyframe without any. A decoder set up for one encoder
// can then carry on with another's groups.
func (s Sample) SelfContained() Sample {
	if !s.Key || len(s.Track.sets) == 0 {
		return s
	}
	typeOf, sps, delimiter := h264Type, byte(h264.NALUTypeSPS), byte(h264.NALUTypeAccessUnitDelimiter)
	if _, ok := s.Track.Codec.(*codecs.H265); ok {
		typeOf, sps, delimiter = h265Type, byte(h265.NALUType_SPS_NUT), byte(h265.NALUType_AUD_NUT)
	}
	at := 0 // an access unit delimiter has to stay first
	for offset := 0; offset+4 < len(s.Data); {
		header, end := s.Data[offset+4], offset+4+int(binary.BigEndian.Uint32(s.Data[offset:]))
		if typeOf(header) == sps || end > len(s.Data) {
			return s
		}
		if offset == 0 && typeOf(header) == delimiter {
			at = end
		}
		offset = end
	}
	data := append(make([]byte, 0, len(s.Data)+256), s.Data[:at]...)
	for _, set := range s.Track.sets {
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(set))), set...)
	}
	data = append(data, s.Data[at:]...)
	s.Data = data
	return s
}

// WithLatestSets returns t, or a copy with the parameter sets that s has, if s is a keyframe with an SPS.
// An encoder may send new ones only once, and later keyframes must not be given the header's.
func (t *Track) WithLatestSets(s Sample) *Track {
	if !s.Key || len(t.sets) == 0 {
		return t
	}
	typeOf, lowest, sps, highest := h264Type, byte(h264.NALUTypeSPS), byte(h264.NALUTypeSPS), byte(h264.NALUTypePPS)
	if _, ok := t.Codec.(*codecs.H265); ok {
		typeOf, lowest, sps, highest = h265Type, byte(h265.NALUType_VPS_NUT), byte(h265.NALUType_SPS_NUT), byte(h265.NALUType_PPS_NUT)
	}
	var sets [][]byte
	found := false
	for data := s.Data; len(data) > 4; {
		end := 4 + int(binary.BigEndian.Uint32(data))
		if end > len(data) {
			return t
		}
		if kind := typeOf(data[4]); end > 4 && kind >= lowest && kind <= highest {
			sets, found = append(sets, bytes.Clone(data[4:end])), found || kind == sps
		}
		data = data[end:]
	}
	if !found {
		return t
	}
	out := *t
	out.sets = sets
	return &out
}
