package content

import (
	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/hevc"
)

// slice is what is read of one coded part of a picture.
type slice struct {
	bytes int // after its header
	qp    int // its quantiser, on the scale of 8-bit video: 6 more is twice as coarse
	// aim is the quantiser that its parameter set names, or 0 if that is the default. x264 puts its constant quality there.
	aim int
}

// A sliceReader takes a stream's NAL units in order. It reports false for one that is no slice, or that it can't read.
type sliceReader interface {
	read(unit []byte) (slice, bool)
}

// headerRoom is more than any real slice header takes.
const headerRoom = 1 << 10

// coded returns the length of a slice without the zero words with which an encoder may keep up its bitrate.
func coded(unit []byte) int {
	n := len(unit)
	for n > 3 && string(unit[n-3:n]) == "\x00\x00\x03" {
		n -= 3
	}
	return n
}

type avcSlices struct {
	sps map[uint32]*avc.SPS
	pps map[uint32]*avc.PPS
}

func newAVC() *avcSlices { return &avcSlices{map[uint32]*avc.SPS{}, map[uint32]*avc.PPS{}} }

func (a *avcSlices) read(unit []byte) (slice, bool) {
	switch avc.GetNaluType(unit[0]) {
	case avc.NALU_SPS:
		if sps, err := avc.ParseSPSNALUnit(unit, false); err == nil {
			a.sps[sps.ParameterID] = sps
		}
	case avc.NALU_PPS:
		if pps, err := avc.ParsePPSNALUnit(unit, a.sps); err == nil {
			a.pps[pps.PicParameterSetID] = pps
		}
	case avc.NALU_IDR, avc.NALU_NON_IDR:
		var h avc.SliceHeader
		if avc.ParseSliceHeaderInto(&h, unit[:min(len(unit), headerRoom)], a.sps, a.pps) == nil {
			named := a.pps[h.PicParamID].PicInitQpMinus26
			s := slice{bytes: coded(unit) - int(h.Size), qp: 26 + named + int(h.SliceQPDelta)}
			if named != 0 {
				s.aim = 26 + named
			}
			return s, true
		}
	}
	return slice{}, false
}

type hevcSlices struct {
	sps map[uint32]*hevc.SPS
	pps map[uint32]*hevc.PPS
	qp  int // the latest, which a dependent segment shares
}

func newHEVC() *hevcSlices {
	return &hevcSlices{sps: map[uint32]*hevc.SPS{}, pps: map[uint32]*hevc.PPS{}}
}

func (v *hevcSlices) read(unit []byte) (slice, bool) {
	switch kind := hevc.GetNaluType(unit[0]); {
	case kind == hevc.NALU_SPS:
		if sps, err := hevc.ParseSPSNALUnit(unit); err == nil {
			v.sps[uint32(sps.SpsID)] = sps
		}
	case kind == hevc.NALU_PPS:
		if pps, err := hevc.ParsePPSNALUnit(unit, v.sps); err == nil {
			v.pps[pps.PicParameterSetID] = pps
		}
	case kind <= hevc.NALU_CRA:
		if h, err := hevc.ParseSliceHeader(unit[:min(len(unit), headerRoom)], v.sps, v.pps); err == nil {
			if !h.DependentSliceSegmentFlag {
				v.qp = 26 + int(v.pps[h.PicParameterSetId].InitQpMinus26) + h.QpDelta
			}
			return slice{bytes: coded(unit) - int(h.Size), qp: v.qp}, true
		}
	}
	return slice{}, false
}
