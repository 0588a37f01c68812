package elementary

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// hevc is the syntax of ITU-T H.265. Its fields are pictures in their own right, so none is paired.
type hevc struct {
	raw []byte
	sps *h265.SPS // nil until there is one that can be read
	pps h265.PPS
}

const hevcTypeMask = 0x7e

func hevcType(first byte) h265.NALUType { return h265.NALUType(first & hevcTypeMask >> 1) }

func (*hevc) classify(head [headSize]byte) unitKind {
	switch kind, baseLayer := hevcType(head[0]), head[0]&1 == 0 && head[1]>>3 == 0; {
	case head[0]&forbiddenBit != 0:
		return damaged
	case !baseLayer:
		return suffix
	case kind < h265.NALUType_VPS_NUT && head[2]&0x80 != 0:
		return firstSlice
	case kind < h265.NALUType_VPS_NUT:
		return laterSlice
	case kind == h265.NALUType_AUD_NUT:
		return delimiter
	case kind == h265.NALUType_VPS_NUT, kind == h265.NALUType_SPS_NUT:
		return sequenceSet
	case kind == h265.NALUType_PPS_NUT:
		return pictureSet
	case kind == h265.NALUType_PREFIX_SEI_NUT:
		return prefix
	case kind == h265.NALUType_FD_NUT:
		return padding
	}
	return suffix
}

func (h *hevc) learn(set []byte) {
	switch kind := hevcType(set[0]); {
	case kind == h265.NALUType_PPS_NUT:
		_ = h.pps.Unmarshal(set) // it matters only to pictures that the transport does not date
	case kind == h265.NALUType_SPS_NUT && !bytes.Equal(set, h.raw):
		h.raw, h.sps = bytes.Clone(set), new(h265.SPS)
		if h.sps.Unmarshal(set) != nil || h.sps.Log2MaxPicOrderCntLsbMinus4 > maxLog2Minus4 {
			h.sps = nil
		}
	}
}

func (*hevc) mend(set []byte) []byte {
	if hevcType(set[0]) != h265.NALUType_SPS_NUT {
		return set
	}
	return mendCutOff(set, func(b []byte) extent {
		switch sps := new(h265.SPS); {
		case sps.Unmarshal(b) != nil:
			return unreadable
		case sps.VUI == nil:
			return noVUI
		}
		return someVUI
	}, 1)
}

func (*hevc) intra(unit []byte) bool {
	kind := hevcType(unit[0])
	return kind >= h265.NALUType_BLA_W_LP && kind <= h265.NALUType_RSV_IRAP_VCL23
}

func (h *hevc) readSlice(unit []byte) (s slice, ok bool) {
	kind := hevcType(unit[0])
	s.entry, s.fresh = h.intra(unit), kind == h265.NALUType_IDR_W_RADL || kind == h265.NALUType_IDR_N_LP
	if h.sps == nil || s.fresh {
		return s, true
	}
	r := sliceHeader(unit, 2)
	if r.flag(); s.entry { // that it is the first, and what becomes of earlier pictures
		r.flag()
	}
	r.golomb() // its picture parameter set
	r.bits(int(h.pps.NumExtraSliceHeaderBits))
	r.golomb() // its type
	if h.pps.OutputFlagPresentFlag {
		r.flag()
	}
	if h.sps.SeparateColourPlaneFlag {
		r.bits(2)
	}
	width := int(h.sps.Log2MaxPicOrderCntLsbMinus4) + 4
	s.order, s.orders = int64(r.bits(width)), 1<<width
	return s, !r.failed
}

func (h *hevc) frameRate() float64 {
	if h.sps == nil {
		return 0
	}
	return h.sps.FPS()
}

func (*hevc) ordersInFrame() int { return 1 }

func hevcSet(units [][]byte, kind h265.NALUType) []byte {
	return firstUnit(units, hevcTypeMask, byte(kind)<<1)
}

func (*hevc) sequence(units [][]byte) []byte { return hevcSet(units, h265.NALUType_SPS_NUT) }

func (h *hevc) codec(units [][]byte) codecs.Codec {
	return &codecs.H265{VPS: hevcSet(units, h265.NALUType_VPS_NUT), SPS: h.sequence(units), PPS: hevcSet(units, h265.NALUType_PPS_NUT)}
}

func (*hevc) describe(set []byte) (fmp4.Description, any, error) {
	var sps h265.SPS
	if err := sps.Unmarshal(set); err != nil {
		return fmp4.Description{}, nil, err
	}
	s := shape{profile: int(sps.ProfileTierLevel.GeneralProfileIdc), level: int(sps.ProfileTierLevel.GeneralLevelIdc), width: sps.Width(), height: sps.Height(), rate: sps.FPS()}
	if v := sps.VUI; v != nil {
		s.pixel = pixelShape(v.AspectRatioIdc, v.SarWidth, v.SarHeight)
		if v.ColourDescriptionPresentFlag {
			s.colours = fmp4.Colours{Primaries: v.ColourPrimaries, Transfer: v.TransferCharacteristics, Matrix: v.MatrixCoefficients, FullRange: v.VideoFullRangeFlag}
		}
	}
	return s.description(), s, nil
}
