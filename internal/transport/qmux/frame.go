package qmux

import (
	"errors"
	"fmt"
	"time"

	"github.com/quic-go/quic-go/quicvarint"
)

// Frame types. All but the last three are QUIC's.
const (
	framePadding           = 0x00
	frameResetStream       = 0x04
	frameStopSending       = 0x05
	frameStream            = 0x08 // plus the three flags below
	frameMaxData           = 0x10
	frameMaxStreamData     = 0x11
	frameMaxStreams        = 0x12 // plus a direction
	frameDataBlocked       = 0x14
	frameStreamDataBlocked = 0x15
	frameStreamsBlocked    = 0x16 // plus a direction
	frameCloseTransport    = 0x1c
	frameCloseApplication  = 0x1d
	frameParameters        = 0x3f5153300d0a0d0a
	framePing              = 0x348c67529ef8c7bd
	framePong              = 0x348c67529ef8c7be

	flagFin    = 0x01
	flagLength = 0x02
	flagOffset = 0x04
)

// protocolViolation is QUIC's transport error code for a malformed frame.
const protocolViolation = 0x0a

// A stream id's lowest bit is set if the server opened it, the next one is its
// direction, and the rest count such streams.
const (
	bidi = 0
	uni  = 1
)

func direction(id uint64) uint64 { return id >> 1 & 1 }

var errTruncated = errors.New("truncated frame")

// parser reads a record. After its first error it returns only zeros.
type parser struct {
	rest []byte
	err  error
}

func (p *parser) varint() uint64 {
	v, n, err := quicvarint.Parse(p.rest)
	if err != nil {
		p.rest, p.err = nil, errTruncated
		return 0
	}
	p.rest = p.rest[n:]
	return v
}

// bytes reads a length and that many bytes.
func (p *parser) bytes() []byte {
	n := p.varint()
	if n > uint64(len(p.rest)) {
		p.rest, p.err = nil, errTruncated
		return nil
	}
	b := p.rest[:n]
	p.rest = p.rest[n:]
	return b
}

func appendVarints(b []byte, vs ...uint64) []byte {
	for _, v := range vs {
		b = quicvarint.Append(b, v)
	}
	return b
}

// Transport parameters.
const (
	paramIdle        = 0x01
	paramData        = 0x04
	paramBidiLocal   = 0x05 // window on a stream that the parameter's sender opened
	paramBidiRemote  = 0x06
	paramUni         = 0x07
	paramStreamsBidi = 0x08
	paramStreamsUni  = 0x09
)

// Limits are what one end lets the other send.
type Limits struct {
	Session uint64        // unread bytes on all streams together
	Stream  uint64        // unread bytes on one stream
	Streams uint64        // open streams in each direction
	Idle    time.Duration // silence after which the session is lost; 0 for never
	// ReadAhead, if set, is how far behind a stream's reader may fall before the whole
	// connection waits for it. It suits an end that reads, stops or postpones each stream at once.
	ReadAhead uint64
}

func (l Limits) appendParameters(b []byte) []byte {
	for _, p := range [...][2]uint64{
		{paramIdle, uint64(l.Idle.Milliseconds())}, {paramData, l.Session},
		{paramBidiLocal, l.Stream}, {paramBidiRemote, l.Stream}, {paramUni, l.Stream},
		{paramStreamsBidi, l.Streams}, {paramStreamsUni, l.Streams},
	} {
		if p[1] != 0 {
			b = appendVarints(b, p[0], uint64(quicvarint.Len(p[1])), p[1])
		}
	}
	return b
}

// parameters holds the peer's transport parameters by id. The others can be
// ignored: records are never sent above the least size that a peer may allow.
type parameters [paramStreamsUni + 1]uint64

func parseParameters(b []byte) (parameters, error) {
	var params parameters
	var seen [len(params)]bool
	p := parser{rest: b}
	for len(p.rest) > 0 {
		id := p.varint()
		value := parser{rest: p.bytes()}
		if p.err != nil || id != paramIdle && (id < paramData || id > paramStreamsUni) {
			continue
		}
		params[id] = value.varint()
		if seen[id] || value.err != nil || len(value.rest) > 0 {
			return params, fmt.Errorf("transport parameter %#x is repeated or malformed", id)
		}
		seen[id] = true
	}
	return params, p.err
}
