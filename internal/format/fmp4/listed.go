package fmp4

import (
	"cmp"
	mathbits "math/bits"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// mostListed is how many pictures a decoder of H.265 keeps.
const mostListed = 16

// listedPictures follows the pictures that H.265 keeps for reference. Each slice lists them by their order
// (ITU-T H.265, 8.3.2), and can list only the picture before it and those that that listed.
type listedPictures struct {
	sps  *h265.SPS // nil if the lists can't be read
	pps  h265.PPS
	kept []int64 // the low bits of their orders
}

// lacks takes the next sample, and reports whether it lists a picture that has not come.
func (l *listedPictures) lacks(s Sample) bool {
	units := SplitUnits(s.Data)
	if s.Key {
		l.learn(units)
	}
	i := slices.IndexFunc(units, func(unit []byte) bool {
		return len(unit) > 2 && h265.NALUType(h265Type(unit[0])) < h265.NALUType_VPS_NUT
	})
	if i < 0 || l.sps == nil {
		return false
	}
	listed, own, ok := l.read(units[i])
	if !ok {
		l.sps = nil
		return false
	}
	lacks := !s.Key && slices.ContainsFunc(listed, func(order int64) bool { return !slices.Contains(l.kept, order) })
	l.kept = append(append(l.kept[:0], own), listed...)
	return lacks
}

// learn takes a keyframe's parameter sets, unless they leave it open how a slice is read.
func (l *listedPictures) learn(units [][]byte) {
	const maxWidthMinus4 = 12
	var sps h265.SPS
	sequences, pictures, plain := 0, 0, true
	for _, unit := range units {
		switch was := l.pps; h265.NALUType(h265Type(unit[0])) {
		case h265.NALUType_SPS_NUT:
			sequences, plain = sequences+1, plain && sps.Unmarshal(unit) == nil
		case h265.NALUType_PPS_NUT:
			plain = plain && l.pps.Unmarshal(unit) == nil &&
				(pictures == 0 || was.OutputFlagPresentFlag == l.pps.OutputFlagPresentFlag && was.NumExtraSliceHeaderBits == l.pps.NumExtraSliceHeaderBits)
			pictures++
		}
	}
	if plain && sequences == 1 && pictures > 0 && !sps.SeparateColourPlaneFlag && sps.Log2MaxPicOrderCntLsbMinus4 <= maxWidthMinus4 {
		l.sps = &sps
	}
}

// read returns the orders that a picture's first slice lists, and its own (7.3.6.1).
func (l *listedPictures) read(slice []byte) (listed []int64, own int64, ok bool) {
	const enough = 80 // bytes
	kind := h265.NALUType(h265Type(slice[0]))
	if kind == h265.NALUType_IDR_W_RADL || kind == h265.NALUType_IDR_N_LP {
		return nil, 0, true
	}
	h := header{data: h264.EmulationPreventionRemove(slice[2:min(len(slice), enough)])}
	first := h.flag()
	if kind >= h265.NALUType_BLA_W_LP {
		h.flag() // what becomes of earlier pictures
	}
	h.golomb() // its picture parameter set
	h.bits(int(l.pps.NumExtraSliceHeaderBits))
	if h.golomb(); l.pps.OutputFlagPresentFlag { // its type
		h.flag()
	}
	width := int(l.sps.Log2MaxPicOrderCntLsbMinus4) + 4
	own = h.bits(width)
	listed = h.list(l.sps.ShortTermRefPicSets)
	for i, ahead := range listed {
		listed[i] = (own + ahead) & (1<<width - 1)
	}
	return listed, own, first && !h.failed
}

// header reads the fields of a slice's. Past the end it gives zeros, and has failed.
type header struct {
	data   []byte
	at     int
	failed bool
}

func (h *header) bits(n int) int64 {
	if n == 0 {
		return 0
	}
	v, err := bits.ReadBits(h.data, &h.at, n)
	h.failed = h.failed || err != nil
	return int64(v)
}

func (h *header) flag() bool { return h.bits(1) == 1 }

func (h *header) golomb() int64 {
	v, err := bits.ReadGolombUnsigned(h.data, &h.at)
	h.failed = h.failed || err != nil
	return int64(v)
}

// list returns how far the listed pictures are ahead of the slice's. It may name one of the sequence's lists, or derive its own from one (7.3.7).
func (h *header) list(sets []*h265.SPS_ShortTermRefPicSet) (ahead []int64) {
	named := func(i int64) (ahead []int64) {
		if h.failed = h.failed || i < 0 || i >= int64(len(sets)); h.failed {
			return nil
		}
		for _, by := range slices.Concat(sets[i].DeltaPocS0, sets[i].DeltaPocS1) {
			ahead = append(ahead, int64(by))
		}
		return ahead
	}
	switch {
	case h.flag():
		return named(h.bits(mathbits.Len(uint(cmp.Or(len(sets), 1) - 1))))
	case len(sets) > 0 && h.flag():
		from := named(int64(len(sets)) - 1 - h.golomb())
		sign := 1 - 2*h.bits(1)
		moved := sign * (h.golomb() + 1)
		for _, by := range append(from, 0) {
			if used := h.flag(); used || h.flag() {
				ahead = append(ahead, by+moved)
			}
		}
		return slices.DeleteFunc(ahead, func(by int64) bool { return by == 0 })
	}
	before, after := h.golomb(), h.golomb()
	h.failed = h.failed || before+after > mostListed
	for side, count := range []int64{before, after} {
		for by := int64(0); count > 0 && !h.failed; count-- {
			by += int64(2*side-1) * (h.golomb() + 1)
			h.flag() // whether this picture uses it
			ahead = append(ahead, by)
		}
	}
	return ahead
}
