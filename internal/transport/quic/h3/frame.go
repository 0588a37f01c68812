package h3

import (
	"errors"
	"io"
	"slices"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// The types of frame and of unidirectional stream (RFC 9114, sections 7.2 and 6.2, and RFC 9204).
const (
	dataFrame, headersFrame, cancelPushFrame, settingsFrame = 0x00, 0x01, 0x03, 0x04
	goAwayFrame, maxPushIDFrame                             = 0x07, 0x0d
	// lastReservedFrame is the last that is either defined or reserved for being HTTP/2's.
	lastReservedFrame = 0x09

	controlStream, pushStream, encoderStream, decoderStream = 0x00, 0x01, 0x02, 0x03
)

// The error codes (RFC 9114, section 8.1, and RFC 9204, section 6).
const (
	noError              = 0x100
	internalError        = 0x102
	streamCreationError  = 0x103
	closedCriticalStream = 0x104
	frameUnexpected      = 0x105
	frameError           = 0x106
	excessiveLoad        = 0x107
	idError              = 0x108
	settingsError        = 0x109
	missingSettings      = 0x10a
	requestRejected      = 0x10b
	requestIncomplete    = 0x10d
	messageError         = 0x10e
	decompressionFailed  = 0x200
	encoderStreamError   = 0x201
)

// violation is a fault of the client's that ends its connection.
type violation struct {
	code   int64
	reason string
}

func (v *violation) Error() string { return v.reason }

var (
	errCutFrame   = &violation{frameError, "a frame was cut short"}
	errUnexpected = &violation{frameUnexpected, "a frame that has no place there"}
)

// isKnown reports whether a type of frame has a meaning, so that it can't just be skipped.
func isKnown(kind int64) bool { return kind <= lastReservedFrame || kind == maxPushIDFrame }

// readNumber returns io.EOF only if the stream ended before the number's first byte.
func readNumber(r io.ByteReader) (int64, error) {
	first, err := r.ReadByte()
	b := append(make([]byte, 0, 8), first)
	for err == nil && len(b) < 1<<(first>>6) {
		var next byte
		next, err = r.ReadByte()
		b, err = append(b, next), within(err)
	}
	n, _, _ := quicvarint.Parse(b)
	return int64(n), err
}

// within is for an error in the middle of a frame, where a stream must not end.
func within(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errCutFrame
	}
	return err
}

// readHeader reads the type and the length of a frame or a capsule.
func readHeader(r io.ByteReader) (kind, length int64, err error) {
	if kind, err = readNumber(r); err != nil {
		return 0, 0, err
	}
	length, err = readNumber(r)
	return kind, length, within(err)
}

// readPayload takes memory only as the bytes come.
func readPayload(r io.Reader, length int64) (b []byte, err error) {
	const step = 1 << 10
	for left := int(length); left > 0 && err == nil; left -= step {
		at := len(b)
		b = slices.Grow(b, min(left, step))[:at+min(left, step)]
		_, err = io.ReadFull(r, b[at:])
	}
	return b, within(err)
}

func skip(r io.Reader, length int64) error {
	_, err := io.CopyN(io.Discard, r, length)
	return within(err)
}

func appendFrame(b []byte, kind int64, payload []byte) []byte {
	return append(packet.Append(b, kind, int64(len(payload))), payload...)
}
