package elementary

import (
	"bytes"
	"fmt"
	"iter"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/format/fmp4"
)

const (
	registeredMessage, recoveryMessage = 4, 6
	// captionTag begins the registered message that has captions (ATSC A/72).
	captionTag = "\xb5\x00\x31GA94\x03"
)

// messages yields the type and the payload of each message in an SEI unit's body.
func messages(body []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		rest := h264.EmulationPreventionRemove(body)
		for len(rest) > 2 {
			var kind, size int
			kind, rest = laced(rest)
			if size, rest = laced(rest); size > len(rest) || !yield(kind, rest[:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

// laced reads a number that is the sum of bytes up to one below 255. If they run out, it is more than is left.
func laced(b []byte) (n int, rest []byte) {
	for i, part := range b {
		if n += int(part); part < 255 {
			return n, b[i+1:]
		}
	}
	return n + 1, nil
}

// recoveryPoint returns after how many frames decoding is right, if an H.264 unit says that it may begin here.
func recoveryPoint(unit []byte) (frames uint32, ok bool) {
	if h264.NALUType(unit[0]) != h264.NALUTypeSEI {
		return 0, false
	}
	for kind, payload := range messages(unit[1:]) {
		if kind == recoveryMessage {
			r := bitReader{data: payload}
			frames = r.golomb()
			return frames, !r.failed
		}
	}
	return 0, false
}

// Captions is a set of CEA-608's four channels.
type Captions uint8

// Names returns those in the set, such as "CC1".
func (c Captions) Names() (names []string) {
	for i := range 4 {
		if c>>i&1 != 0 {
			names = append(names, fmt.Sprint("CC", i+1))
		}
	}
	return names
}

// CaptionsOf returns the channels that a sample speaks on. CC1 counts even while it is idle, so that players offer it before its first words.
func CaptionsOf(s fmp4.Sample) (c Captions) {
	var mask, want byte = avcTypeMask, byte(h264.NALUTypeSEI)
	headerSize := 1
	switch s.Track.Codec.(type) {
	case *codecs.H264:
	case *codecs.H265:
		mask, want, headerSize = hevcTypeMask, byte(h265.NALUType_PREFIX_SEI_NUT)<<1, 2
	default:
		return 0
	}
	for _, unit := range fmp4.SplitUnits(s.Data) {
		if unit[0]&mask != want || !bytes.Contains(unit, []byte(captionTag)) {
			continue
		}
		for kind, payload := range messages(unit[headerSize:]) {
			if data, ok := bytes.CutPrefix(payload, []byte(captionTag)); ok && kind == registeredMessage && len(data) > 2 {
				c |= channels(data[2:min(len(data), 2+3*int(data[0]&0x1f))])
			}
		}
	}
	return c
}

// channels reads the triples of cc_data. Each of two fields has two channels, which its control codes choose between.
func channels(triples []byte) (c Captions) {
	const valid = 4
	for ; len(triples) >= 3; triples = triples[3:] {
		field, code := triples[0]&7^valid, triples[1]&0x7f
		if field == 0 {
			c |= 1
		}
		if field < 2 && code&0x70 == 0x10 {
			c |= 1 << (2*field + code>>3&1)
		}
	}
	return c
}
