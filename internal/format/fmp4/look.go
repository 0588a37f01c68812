package fmp4

import (
	"encoding/binary"

	"github.com/hitless/hitless/internal/format/media"
)

const lookTag = "hlok"

// WithLook returns a group's first fragment followed by the look of the group before, in a "skip" box that goes after the run.
// The box holds "hlok", the content and the quantiser in a byte each, and the count of groups in 4.
func WithLook(fragment []byte, l media.Look) []byte {
	if l.Content == media.Unclear {
		return fragment
	}
	return append(fragment, makeBox("skip", binary.BigEndian.AppendUint32(append([]byte(lookTag), byte(l.Content), l.QP), l.Groups))...)
}

// LookOf returns what WithLook put in a frame, or the zero Look.
func LookOf(frame []byte) media.Look {
	body := tagged(frame, lookTag)
	if len(body) < 6 {
		return media.Look{}
	}
	return media.Look{Content: media.Content(body[0]), QP: body[1], Groups: binary.BigEndian.Uint32(body[2:])}
}
