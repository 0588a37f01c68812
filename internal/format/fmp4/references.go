package fmp4

import (
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// References follows what a codec says of the pictures that others are predicted from. H.264 counts them (frame_num
// in ITU-T H.264, 7.4.3), and H.265 lists them. An encoder neither counts nor lists a picture that it never made.
type References struct {
	sps  *h264.SPS // nil if the count says nothing
	last uint64

	listed listedPictures
}

// Skips takes a track's samples in order, as a Reader gives them, and reports whether
// such a picture is missing before s. It starts afresh at each keyframe.
func (r *References) Skips(s Sample) bool {
	if s.Key {
		*r = References{}
	}
	switch s.Track.Codec.(type) {
	case *codecs.H264:
		return r.countSkips(s)
	case *codecs.H265:
		return r.listed.lacks(s)
	}
	return false
}

func (r *References) countSkips(s Sample) bool {
	units := SplitUnits(s.Data)
	if s.Key {
		r.sps = countingSet(units)
	}
	for _, unit := range units {
		if kind := h264.NALUType(h264Type(unit[0])); r.sps == nil || kind != h264.NALUTypeIDR && kind != h264.NALUTypeNonIDR {
			continue
		}
		width := int(r.sps.Log2MaxFrameNumMinus4) + 4
		n, err := frameNumber(unit, width)
		if err != nil {
			continue
		}
		step := (n - r.last) % (1 << width)
		if isReference := unit[0]&0x60 != 0; isReference {
			r.last = n
		}
		// Only a second field repeats the number. A picture's slices all have the same.
		return !s.Key && (step > 1 || step == 0 && r.sps.FrameMbsOnlyFlag)
	}
	return false
}

// Counts reports whether Skips can tell, for the pictures since the latest keyframe.
func (r *References) Counts() bool { return r.sps != nil || r.listed.sps != nil }

// countingSet returns a keyframe's sequence parameter set, if it has just one and that allows no skip.
func countingSet(units [][]byte) (sps *h264.SPS) {
	const maxWidthMinus4 = 12
	for _, unit := range units {
		if h264.NALUType(h264Type(unit[0])) != h264.NALUTypeSPS {
			continue
		}
		if sps != nil {
			return nil
		}
		sps = new(h264.SPS)
		if sps.Unmarshal(unit) != nil || sps.GapsInFrameNumValueAllowedFlag || sps.SeparateColourPlaneFlag || sps.Log2MaxFrameNumMinus4 > maxWidthMinus4 {
			return nil
		}
	}
	return sps
}

func frameNumber(slice []byte, width int) (uint64, error) {
	const enough = 24 // bytes, for the fields up to the number
	header, at := h264.EmulationPreventionRemove(slice[1:min(len(slice), enough)]), 0
	for range 3 { // its first macroblock, its type and its picture parameter set
		if _, err := bits.ReadGolombUnsigned(header, &at); err != nil {
			return 0, err
		}
	}
	return bits.ReadBits(header, &at, width)
}
