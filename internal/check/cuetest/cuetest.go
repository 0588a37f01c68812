// Package cuetest makes sections of SCTE-35 for tests.
package cuetest

import (
	"encoding/binary"

	"github.com/hitless/hitless/internal/format/mpegts"
)

// Break returns a splice_insert that starts a break at a time, at 90 kHz.
func Break(id uint32, at int64) []byte {
	return insert(id, binary.BigEndian.AppendUint32([]byte{0xcf, 0xfe | byte(at>>32&1)}, uint32(at)))
}

// BreakNow returns one that starts it at once.
func BreakNow(id uint32) []byte { return insert(id, []byte{0xdf}) }

func insert(id uint32, splice []byte) []byte {
	command := append(binary.BigEndian.AppendUint32(nil, id), 0x7f)
	command = append(append(command, splice...), 0, 1, 0, 0)
	section := []byte{0xfc, 0x30, byte(17 + len(command)), 0, 0, 0, 0, 0, 0, 0, 0xff, 0xf0, byte(len(command)), 0x05}
	section = append(append(section, command...), 0, 0)
	return binary.BigEndian.AppendUint32(section, mpegts.CRC(section))
}
