package elementary

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// avc is the syntax of ITU-T H.264.
type avc struct {
	raw []byte
	sps *h264.SPS // nil until there is one that can be read
}

const (
	avcTypeMask = 0x1f
	// maxLog2Minus4 bounds the widths of a slice's counts, in both codecs.
	maxLog2Minus4 = 12
	forbiddenBit  = 0x80
)

func (*avc) classify(head [headSize]byte) unitKind {
	switch kind := h264.NALUType(head[0] & avcTypeMask); {
	case head[0]&forbiddenBit != 0:
		return damaged
	case kind == h264.NALUTypeNonIDR, kind == h264.NALUTypeIDR, kind == h264.NALUTypeDataPartitionA:
		if head[1]&0x80 != 0 { // it begins at macroblock 0
			return firstSlice
		}
		return laterSlice
	case kind == h264.NALUTypeAccessUnitDelimiter:
		return delimiter
	case kind == h264.NALUTypeSPS:
		return sequenceSet
	case kind == h264.NALUTypePPS:
		return pictureSet
	case kind == h264.NALUTypeSEI:
		return prefix
	case kind == h264.NALUTypeFillerData:
		return padding
	}
	return suffix
}

func (a *avc) learn(set []byte) {
	if h264.NALUType(set[0]&avcTypeMask) != h264.NALUTypeSPS || bytes.Equal(set, a.raw) {
		return
	}
	a.raw, a.sps = bytes.Clone(set), new(h264.SPS)
	if a.sps.Unmarshal(set) != nil || max(a.sps.Log2MaxFrameNumMinus4, a.sps.Log2MaxPicOrderCntLsbMinus4) > maxLog2Minus4 {
		a.sps = nil
	}
}

func (*avc) mend(set []byte) []byte {
	return mendCutOff(set, func(b []byte) extent {
		switch sps := new(h264.SPS); {
		case sps.Unmarshal(b) != nil:
			return unreadable
		case sps.VUI == nil:
			return noVUI
		case sps.VUI.BitstreamRestriction == nil:
			return someVUI
		}
		return withRestrictions
	}, 0)
}

func (a *avc) intra(unit []byte) bool {
	s, _ := a.readSlice(unit)
	return s.intra
}

func (a *avc) readSlice(unit []byte) (s slice, ok bool) {
	const intraType = 2 // of five
	r := sliceHeader(unit, 1)
	r.golomb() // its first macroblock
	s.intra = r.golomb()%5 == intraType
	s.entry = h264.NALUType(unit[0]&avcTypeMask) == h264.NALUTypeIDR
	if s.fresh = s.entry; a.sps == nil {
		return s, !r.failed
	}
	r.golomb() // its picture parameter set
	if a.sps.SeparateColourPlaneFlag {
		r.bits(2)
	}
	s.number = r.bits(int(a.sps.Log2MaxFrameNumMinus4) + 4)
	s.field = !a.sps.FrameMbsOnlyFlag && r.flag()
	s.bottom = s.field && r.flag()
	if s.entry {
		r.golomb()
	}
	if width := int(a.sps.Log2MaxPicOrderCntLsbMinus4) + 4; a.sps.PicOrderCntType == 0 {
		s.order, s.orders = int64(r.bits(width)), 1<<width
	}
	return s, !r.failed
}

func (a *avc) frameRate() float64 {
	if a.sps == nil {
		return 0
	}
	return a.sps.FPS()
}

func (*avc) ordersInFrame() int { return 2 }

func (*avc) sequence(units [][]byte) []byte {
	return firstUnit(units, avcTypeMask, byte(h264.NALUTypeSPS))
}

func (a *avc) codec(units [][]byte) codecs.Codec {
	return &codecs.H264{SPS: a.sequence(units), PPS: firstUnit(units, avcTypeMask, byte(h264.NALUTypePPS))}
}

func (*avc) describe(set []byte) (fmp4.Description, any, error) {
	var sps h264.SPS
	if err := sps.Unmarshal(set); err != nil {
		return fmp4.Description{}, nil, err
	}
	s := shape{profile: int(sps.ProfileIdc), level: int(sps.LevelIdc), width: sps.Width(), height: sps.Height(), rate: sps.FPS()}
	if v := sps.VUI; v != nil {
		s.pixel = pixelShape(v.AspectRatioIdc, v.SarWidth, v.SarHeight)
		if v.ColourDescriptionPresentFlag {
			s.colours = fmp4.Colours{Primaries: v.ColourPrimaries, Transfer: v.TransferCharacteristics, Matrix: v.MatrixCoefficients, FullRange: v.VideoFullRangeFlag}
		}
	}
	return s.description(), s, nil
}
