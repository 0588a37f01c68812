// Package cuetest makes sections of SCTE-35 for tests.
package cuetest

import (
	"encoding/binary"

	"github.com/hitless/hitless/internal/format/mpegts"
)

// Break returns a splice_insert that starts a break at a time, at 90 kHz.
func Break(id uint32, at int64) []byte { return insert(id, append([]byte{0xcf}, spliceTime(at)...)) }

// BreakNow returns one that starts it at once.
func BreakNow(id uint32) []byte { return insert(id, []byte{0xdf}) }

// Return returns one that ends it at a time.
func Return(id uint32, at int64) []byte { return insert(id, append([]byte{0x4f}, spliceTime(at)...)) }

// Cancel returns one that calls it off.
func Cancel(id uint32) []byte {
	return seal(0x05, append(binary.BigEndian.AppendUint32(nil, id), 0xff), nil)
}

// Cancelled stands for the type of a segmentation event that is called off.
const Cancelled = 0xff

// Signal returns a time_signal. Its events are pairs of an id and a segmentation type.
func Signal(at int64, events ...byte) []byte {
	var list []byte
	for ; len(events) >= 2; events = events[2:] {
		rest := []byte{0x7f, 0xbf, 0, 0, events[1], 0, 0}
		if events[1] == Cancelled {
			rest = []byte{0xff}
		}
		list = append(append(list, 2, byte(8+len(rest)), 'C', 'U', 'E', 'I', 0, 0, 0, events[0]), rest...)
	}
	return seal(0x06, spliceTime(at), list)
}

func spliceTime(at int64) []byte {
	return binary.BigEndian.AppendUint32([]byte{0xfe | byte(at>>32&1)}, uint32(at))
}

func insert(id uint32, splice []byte) []byte {
	command := append(binary.BigEndian.AppendUint32(nil, id), 0x7f)
	return seal(0x05, append(append(command, splice...), 0, 1, 0, 0), nil)
}

func seal(kind byte, command, descriptors []byte) []byte {
	section := []byte{0xfc, 0x30, byte(17 + len(command) + len(descriptors)), 0, 0, 0, 0, 0, 0, 0, 0xff, 0xf0, byte(len(command)), kind}
	section = append(append(append(section, command...), 0, byte(len(descriptors))), descriptors...)
	return binary.BigEndian.AppendUint32(section, mpegts.CRC(section))
}
