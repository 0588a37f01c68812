package fmp4

import "encoding/binary"

// DecodeTimeOf returns what a frame's first fragment states, in ticks and before any edit, at far less cost than ParseFragments.
func DecodeTimeOf(frame []byte) (ticks int64, stated bool) {
	switch body := findBox(frame, "moof", "traf", "tfdt"); {
	case len(body) >= 12 && body[0] == 1:
		return int64(binary.BigEndian.Uint64(body[4:])), true
	case len(body) >= 8 && body[0] == 0:
		return int64(binary.BigEndian.Uint32(body[4:])), true
	}
	return 0, false
}
