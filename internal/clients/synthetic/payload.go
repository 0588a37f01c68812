// Package synthetic makes a channel out of numbered, self-checking frames, for
// demonstrations and tests that need no encoder.
package synthetic

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// Label is what a payload says about itself.
type Label struct {
	Source string // at most 255 bytes
	Group  uint64
	Frame  int // position in the group, from 0
	Frames int // in the whole group
}

// A payload is the CRC-32C of all that follows it, then group (8 bytes), frame
// (2), frames (2), the source's length (1), the source, and zeros as padding.
const (
	sumSize    = 4
	headerSize = sumSize + 8 + 2 + 2 + 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Payload returns size bytes that carry the label, or more if the label needs more.
func (l Label) Payload(size int) []byte {
	b := make([]byte, sumSize, max(size, headerSize+len(l.Source)))
	b = binary.BigEndian.AppendUint64(b, l.Group)
	b = binary.BigEndian.AppendUint16(b, uint16(l.Frame))
	b = binary.BigEndian.AppendUint16(b, uint16(l.Frames))
	b = append(b, byte(len(l.Source)))
	b = append(b, l.Source...)
	b = b[:cap(b)]
	binary.BigEndian.PutUint32(b, crc32.Checksum(b[sumSize:], castagnoli))
	return b
}

// Parse checks a payload and returns its label.
func Parse(payload []byte) (Label, error) {
	if len(payload) < headerSize ||
		binary.BigEndian.Uint32(payload) != crc32.Checksum(payload[sumSize:], castagnoli) ||
		len(payload) < headerSize+int(payload[headerSize-1]) {
		return Label{}, errors.New("not a synthetic frame, or a damaged one")
	}
	b := payload[sumSize:]
	return Label{
		Group:  binary.BigEndian.Uint64(b),
		Frame:  int(binary.BigEndian.Uint16(b[8:])),
		Frames: int(binary.BigEndian.Uint16(b[10:])),
		Source: string(payload[headerSize:][:payload[headerSize-1]]),
	}, nil
}

// CheckGroup verifies that payloads are all the frames of group seq, in order
// and from one source, and returns that source.
func CheckGroup(seq uint64, payloads [][]byte) (source string, err error) {
	if len(payloads) == 0 {
		return "", fmt.Errorf("group %d has no frames", seq)
	}
	for i, payload := range payloads {
		got, err := Parse(payload)
		if err != nil {
			return "", fmt.Errorf("group %d, frame %d: %w", seq, i, err)
		}
		if i == 0 {
			source = got.Source
		}
		if want := (Label{source, seq, i, len(payloads)}); got != want {
			return "", fmt.Errorf("frame is labelled %+v, want %+v", got, want)
		}
	}
	return source, nil
}
