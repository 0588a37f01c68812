package fmp4

import (
	"encoding/binary"
	"iter"
	"slices"
)

// Later yields, in pieces, fragments of one track with ticks added to their timestamps.
// Only the moof boxes are copied, one at a time. The rest are pieces of data.
func Later(data []byte, ticks uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		rest := data
		for _, b := range splitBoxes(data) {
			header := 8
			if binary.BigEndian.Uint32(rest) == 1 {
				header = 16
			}
			piece := rest[:header+len(b.body)]
			if rest = rest[len(piece):]; b.kind == "moof" {
				piece = laterMoof(piece, ticks)
			}
			if !yield(piece) {
				return
			}
		}
	}
}

func laterMoof(moof []byte, ticks uint64) []byte {
	out := rewriteBoxes(moof, func(body []byte) []byte {
		switch {
		case len(body) >= 12 && body[0] == 1:
			return makeTfdt(binary.BigEndian.Uint64(body[4:]) + ticks)
		case len(body) >= 8:
			return makeTfdt(uint64(binary.BigEndian.Uint32(body[4:])) + ticks)
		}
		return makeBox("tfdt", body)
	}, "moof", "traf", "tfdt")
	grown := len(out) - len(moof)
	if grown == 0 {
		return out
	}
	// A 32-bit time has been widened, so the samples lie further on.
	return rewriteBoxes(out, func(body []byte) []byte {
		if body = slices.Clone(body); len(body) >= 12 && body[3]&trunDataOffset != 0 {
			binary.BigEndian.PutUint32(body[8:], binary.BigEndian.Uint32(body[8:])+uint32(grown))
		}
		return makeBox("trun", body)
	}, "moof", "traf", "trun")
}

func makeTfdt(time uint64) []byte {
	return makeBox("tfdt", binary.BigEndian.AppendUint64([]byte{1, 0, 0, 0}, time))
}
