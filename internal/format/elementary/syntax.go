package elementary

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// unitKind is what a NAL unit means for the finding of pictures.
type unitKind int

const (
	unread unitKind = iota
	delimiter
	sequenceSet // or H.265's video parameter set
	pictureSet
	prefix // what else precedes a picture's slices, such as SEI
	firstSlice
	laterSlice
	suffix
	padding
	damaged
)

// slice is what a picture's first slice says of it.
type slice struct {
	entry bool // it is a random access point by its type
	fresh bool // an IDR, at which the picture order starts again
	intra bool

	field, bottom bool
	number        uint64 // that the two fields of a frame share

	order, orders int64 // the picture order count, and what it is taken modulo; both 0 if pictures are shown as they come
}

// syntax is where H.264 and H.265 differ. It goes by the latest parameter sets that it has learnt.
type syntax interface {
	classify(head [headSize]byte) unitKind
	learn(set []byte)
	// mend takes a unit of kind sequenceSet. See mendCutOff.
	mend(set []byte) []byte
	// intra reports whether a first slice needs no other picture.
	intra(unit []byte) bool
	readSlice(unit []byte) (slice, bool)
	// frameRate is 0 if the stream states none.
	frameRate() float64
	ordersInFrame() int

	// sequence and codec pick parameter sets from a keyframe's units.
	sequence(units [][]byte) []byte
	codec(units [][]byte) codecs.Codec
	// describe also returns a value that is equal for sets which need no new description.
	describe(sps []byte) (d fmp4.Description, shape any, err error)
}

// shape is what players learn from a picture's description.
type shape struct {
	profile, level, width, height int
	rate                          float64
	pixel                         [2]uint32
	colours                       fmp4.Colours
}

// pixelShapes is table E-1 of both codecs.
var pixelShapes = [][2]uint32{{}, {1, 1}, {12, 11}, {10, 11}, {16, 11}, {40, 33}, {24, 11}, {20, 11}, {32, 11}, {80, 33}, {18, 11}, {15, 11}, {64, 33}, {160, 99}, {4, 3}, {3, 2}, {2, 1}}

func pixelShape(index uint8, width, height uint16) [2]uint32 {
	if int(index) < len(pixelShapes) {
		return pixelShapes[index]
	}
	return [2]uint32{uint32(width), uint32(height)}
}

func (s shape) description() fmp4.Description {
	d := fmp4.Description{Pixel: s.pixel}
	if s.colours != (fmp4.Colours{}) {
		d.Colours = &s.colours
	}
	return d
}

// firstUnit returns a copy of the first unit whose leading byte matches under a mask, or nil.
func firstUnit(units [][]byte, mask, want byte) []byte {
	if i := slices.IndexFunc(units, func(u []byte) bool { return u[0]&mask == want }); i >= 0 {
		return slices.Clone(units[i])
	}
	return nil
}

// bitReader reads a header's fields. Past the end it gives zeros, and has failed.
type bitReader struct {
	data   []byte
	at     int
	failed bool
}

// sliceHeader returns a reader of as much of a slice as is needed here, after its NAL unit's header.
func sliceHeader(unit []byte, headerSize int) *bitReader {
	const enough = 40
	return &bitReader{data: h264.EmulationPreventionRemove(unit[min(len(unit), headerSize):min(len(unit), enough)])}
}

func (r *bitReader) bits(n int) uint64 {
	if n == 0 {
		return 0
	}
	v, err := bits.ReadBits(r.data, &r.at, n)
	r.failed = r.failed || err != nil
	return v
}

func (r *bitReader) flag() bool { return r.bits(1) == 1 }

func (r *bitReader) golomb() uint32 {
	v, err := bits.ReadGolombUnsigned(r.data, &r.at)
	r.failed = r.failed || err != nil
	return v
}
