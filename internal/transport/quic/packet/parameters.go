package packet

import (
	"time"

	"github.com/quic-go/quic-go/quicvarint"
)

// The transport parameters (RFC 9000, section 18.2).
const (
	originalIDParameter = iota
	idleParameter
	resetTokenParameter
	maxSizeParameter
	maxDataParameter
	bidiLocalParameter
	bidiRemoteParameter
	uniDataParameter
	bidiStreamsParameter
	uniStreamsParameter
	ackExponentParameter
	maxAckDelayParameter
	noMigrationParameter
	preferredAddressParameter
	idLimitParameter
	sourceIDParameter
	retryIDParameter

	datagramParameter = 0x20
	// RESET_STREAM_AT has had two numbers, in successive drafts.
	resetAtParameter, olderResetAtParameter = 0x1d, 0x17f7586d2cb571
)

// ClientParameters are the transport parameters of a client.
type ClientParameters struct {
	SourceID          ID
	ResetAt           bool // it takes RESET_STREAM_AT
	Idle, MaxAckDelay time.Duration
	AckExponent       int64
	MaxSize, IDLimit  int64
	// Its windows: for the connection, and for streams that it opens, that the server opens, and of one direction.
	MaxData, OwnBidiData, BidiData, UniData int64
	BidiStreams, UniStreams                 int64
}

// DefaultParameters are what holds of a client that has stated none.
func DefaultParameters() ClientParameters {
	return ClientParameters{MaxAckDelay: usualAckDelay, AckExponent: 3, MaxSize: 65527, IDLimit: 2}
}

// ParseParameters reads and checks a client's transport parameters.
func ParseParameters(b []byte) (p ClientParameters, ok bool) {
	const longestIdle = 24 * 60 * 60 * 1000 // so that a Duration holds it
	p = DefaultParameters()
	r, seen := reader{rest: b}, uint64(0)
	for len(r.rest) > 0 {
		id, value := r.varint(), reader{rest: r.bytes(r.varint())}
		number := func(least, most int64) int64 {
			n := value.varint()
			r.require(!value.bad && len(value.rest) == 0 && least <= n && n <= most)
			return n
		}
		r.require(seen&(1<<id) == 0)
		seen |= 1 << id
		switch id {
		case originalIDParameter, resetTokenParameter, preferredAddressParameter, retryIDParameter:
			r.fail() // only a server has these
		case idleParameter:
			p.Idle = time.Duration(min(number(0, maxOffset), longestIdle)) * time.Millisecond
		case maxSizeParameter:
			p.MaxSize = number(MinSize, maxOffset)
		case maxDataParameter:
			p.MaxData = number(0, maxOffset)
		case bidiLocalParameter:
			p.OwnBidiData = number(0, maxOffset)
		case bidiRemoteParameter:
			p.BidiData = number(0, maxOffset)
		case uniDataParameter:
			p.UniData = number(0, maxOffset)
		case bidiStreamsParameter:
			p.BidiStreams = number(0, maxStreams)
		case uniStreamsParameter:
			p.UniStreams = number(0, maxStreams)
		case ackExponentParameter:
			p.AckExponent = number(0, 20)
		case maxAckDelayParameter:
			p.MaxAckDelay = time.Duration(number(0, 1<<14-1)) * time.Millisecond
		case noMigrationParameter:
			r.require(len(value.rest) == 0)
		case idLimitParameter:
			p.IDLimit = number(2, maxOffset)
		case sourceIDParameter:
			p.SourceID = IDOf(value.rest)
			r.require(len(value.rest) <= MaxID)
		case resetAtParameter, olderResetAtParameter:
			p.ResetAt = true
			r.require(len(value.rest) == 0)
		}
	}
	return p, !r.bad && seen&(1<<sourceIDParameter) != 0
}

// usualAckDelay is the default of max_ack_delay.
const usualAckDelay = 25 * time.Millisecond

// ServerParameters are the transport parameters of a server. It also takes datagrams and RESET_STREAM_AT, as WebTransport requires.
type ServerParameters struct {
	// RetryID is empty unless a Retry was sent.
	OriginalID, SourceID, RetryID ID
	ResetToken                    ResetToken
	Idle, MaxAckDelay             time.Duration
	MaxSize, IDLimit              int64
	MaxData, StreamData           int64
	BidiStreams, UniStreams       int64
}

// Append appends the parameters as TLS carries them.
func (p *ServerParameters) Append(b []byte) []byte {
	field := func(id int64, value []byte) { b = append(Append(b, id, int64(len(value))), value...) }
	field(originalIDParameter, p.OriginalID.Bytes())
	field(sourceIDParameter, p.SourceID.Bytes())
	if p.RetryID != (ID{}) {
		field(retryIDParameter, p.RetryID.Bytes())
	}
	field(resetTokenParameter, p.ResetToken[:])
	field(resetAtParameter, nil)
	field(olderResetAtParameter, nil)
	for _, n := range [...][2]int64{
		{idleParameter, p.Idle.Milliseconds()}, {maxSizeParameter, p.MaxSize}, {datagramParameter, p.MaxSize}, {idLimitParameter, p.IDLimit},
		{maxDataParameter, p.MaxData}, {bidiLocalParameter, p.StreamData}, {bidiRemoteParameter, p.StreamData}, {uniDataParameter, p.StreamData},
		{bidiStreamsParameter, p.BidiStreams}, {uniStreamsParameter, p.UniStreams},
		{maxAckDelayParameter, max(p.MaxAckDelay, usualAckDelay).Milliseconds()},
	} {
		b = Append(b, n[0], int64(quicvarint.Len(uint64(n[1]))), n[1])
	}
	return b
}
