package fmp4

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/abema/go-mp4"
)

// box is an MP4 box whose body is left as bytes, so that it can be passed on unread.
type box struct {
	kind string
	body []byte
}

// cutBox splits off the box that data starts with. The kind is nil if there is none that fits.
func cutBox(data []byte) (kind, body, rest []byte) {
	if len(data) < 8 {
		return nil, nil, nil
	}
	size, header := uint64(binary.BigEndian.Uint32(data)), uint64(8)
	if size == 1 && len(data) >= 16 {
		size, header = binary.BigEndian.Uint64(data[8:]), 16
	}
	if size < header || size > uint64(len(data)) {
		return nil, nil, nil
	}
	return data[4:8], data[header:size], data[size:]
}

// splitBoxes returns the boxes that data starts with, up to the first that doesn't fit.
func splitBoxes(data []byte) (boxes []box) {
	for kind, body, rest := cutBox(data); kind != nil; kind, body, rest = cutBox(rest) {
		boxes = append(boxes, box{string(kind), body})
	}
	return boxes
}

// findBox returns the body of the first box at a path, or nil. It doesn't allocate, since edges and viewers call it for each group.
func findBox(data []byte, path ...string) []byte {
	for _, wanted := range path {
		kind, body, rest := cutBox(data)
		for kind != nil && string(kind) != wanted {
			kind, body, rest = cutBox(rest)
		}
		data = body
	}
	return data
}

// IsFragment reports whether a frame is CMAF.
func IsFragment(frame []byte) bool { return findBox(frame, "moof") != nil }

// makeBox encodes a box whose body is the given parts.
func makeBox(kind string, parts ...[]byte) []byte {
	body := slices.Concat(parts...)
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(8+len(body))), []byte(kind), body)
}

// decodeBox reads the fields of a box's body.
func decodeBox(body []byte, fields mp4.IBox) error {
	if _, err := mp4.Unmarshal(bytes.NewReader(body), uint64(len(body)), fields, mp4.Context{}); err != nil {
		return fmt.Errorf("its %s box is missing or damaged: %w", fields.GetType(), err)
	}
	return nil
}

// encodeBox encodes a box from fields that decodeBox read or that are constant, so it cannot fail.
func encodeBox(fields mp4.IBox) []byte {
	var body bytes.Buffer
	_, _ = mp4.Marshal(&body, fields, mp4.Context{})
	return makeBox(fields.GetType().String(), body.Bytes())
}

// rewriteBoxes returns the boxes of data with the one at a path replaced by what change
// returns for its body. That is a whole box, or nil to remove it.
func rewriteBoxes(data []byte, change func(body []byte) []byte, path ...string) []byte {
	var out []byte
	for _, b := range splitBoxes(data) {
		switch {
		case b.kind != path[0]:
			out = append(out, makeBox(b.kind, b.body)...)
		case len(path) == 1:
			out = append(out, change(b.body)...)
		default:
			out = append(out, makeBox(b.kind, rewriteBoxes(b.body, change, path[1:]...))...)
		}
	}
	return out
}

// removeBox is the change that removes a box.
func removeBox([]byte) []byte { return nil }
