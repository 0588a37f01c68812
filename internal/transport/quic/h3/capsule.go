package h3

import (
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
)

const (
	closeCapsule, codeSize, maxReason = 0x2843, 4, 1024
	// linger is how long a connection outlives the session that the server closed, so that the reason can arrive.
	linger = time.Second
)

// capsules reads the body of a session's request, which is capsules (RFC 9297) cut into frames anyhow.
type capsules struct {
	stream reader
	left   int64 // of the DATA frame
}

func (c *capsules) Read(p []byte) (int, error) {
	for c.left == 0 {
		kind, length, err := readHeader(c.stream)
		switch {
		case err != nil:
		case kind == dataFrame:
			c.left = length
		case isKnown(kind):
			err = errUnexpected
		default:
			err = skip(c.stream, length)
		}
		if err != nil {
			return 0, err
		}
	}
	n, err := c.stream.Read(p[:min(int64(len(p)), c.left)])
	c.left -= int64(n)
	return n, within(err)
}

func (c *capsules) ReadByte() (byte, error) {
	var b [1]byte
	_, err := c.Read(b[:])
	return b[0], err
}

// nextCapsule reads one capsule, and returns why the session has ended if it has.
func nextCapsule(r reader) (*mux.SessionError, error) {
	kind, length, err := readHeader(r)
	switch {
	case errors.Is(err, io.EOF):
		return &mux.SessionError{Remote: true}, nil
	case err != nil:
		return nil, err
	case kind != closeCapsule:
		return nil, skip(r, length)
	case length < codeSize || length > codeSize+maxReason:
		return nil, &violation{messageError, "a bad capsule"}
	}
	b, err := readPayload(r, length)
	if err != nil {
		return nil, err
	}
	return &mux.SessionError{Remote: true, Code: mux.Code(binary.BigEndian.Uint32(b)), Reason: string(b[codeSize:])}, nil
}

func (s *session) readCapsule() {
	why, err := nextCapsule(&s.body)
	if err != nil {
		s.conn.punish(err)
		why = &mux.SessionError{Lost: true, Reason: "its request ended: " + err.Error()}
	}
	if why == nil {
		s.request.WhenReadable(s.readCapsule)
	} else if s.EndSession(why, s.request, nil) {
		s.Abort(noError, "")
	}
}

// Close goes on reading the request's stream. If that is stopped, Chromium reports a lost connection and no code.
func (s *session) Close(code mux.Code, reason string) {
	body := append(binary.BigEndian.AppendUint32(nil, uint32(code)), strings.ToValidUTF8(reason[:min(len(reason), maxReason)], "")...)
	if s.EndSession(&mux.SessionError{Code: code, Reason: reason}, s.request, appendFrame(nil, dataFrame, appendFrame(nil, closeCapsule, body))) {
		time.AfterFunc(linger, func() { s.Abort(noError, "") })
	}
}
