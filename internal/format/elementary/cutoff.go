package elementary

import "bytes"

// Some cameras end their sequence parameter set early, within its optional VUI. ffmpeg overlooks that, and stricter decoders
// do not. So the set is mended: the flag that announces the unfinished part is cleared, and the set ends there.

// extent is how much a sequence parameter set has of its optional ending.
type extent int

const (
	unreadable extent = iota
	noVUI
	someVUI
	withRestrictions // which are the last part of a VUI
)

// mendCutOff returns a set as it is, unless it can't be read and can be without an unfinished ending.
// flagsAfter is how many flags follow the VUI.
func mendCutOff(set []byte, read func([]byte) extent, flagsAfter int) []byte {
	const longestSet, longestVUI = 256, 64
	if len(set) > longestSet || read(set) != unreadable {
		return set
	}
	raw := bytes.ReplaceAll(set, []byte{0, 0, 3}, []byte{0, 0})
	// upTo returns the first bits of raw, and then enough filler for whatever they leave open.
	upTo := func(bits int, filler byte) []byte {
		b, rest := append(bytes.Clone(raw[:(bits+7)/8]), bytes.Repeat([]byte{filler}, 4)...), byte(0xff>>(bits%8))
		b[bits/8] = b[bits/8]&^rest | filler&rest
		return b
	}
	// The parser doesn't say where a flag is. It is the bit that makes the difference.
	for at := 8*len(raw) - 1; at >= 8*max(len(raw)-longestVUI, 4); at-- {
		without := upTo(at, 0)
		less := read(escape(without))
		if less == noVUI && read(escape(upTo(at+1, 0))) == someVUI || less == someVUI && read(escape(upTo(at+1, 0xff))) == withRestrictions && read(escape(upTo(at+1, 0))) != someVUI {
			stop := at + 1 + flagsAfter
			without[stop/8] |= 0x80 >> (stop % 8)
			return escape(without[:stop/8+1])
		}
	}
	return set
}

// escape keeps start codes out of a NAL unit.
func escape(raw []byte) (unit []byte) {
	for _, b := range raw {
		if b <= 3 && bytes.HasSuffix(unit, []byte{0, 0}) {
			unit = append(unit, 3)
		}
		unit = append(unit, b)
	}
	return unit
}
