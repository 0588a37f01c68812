package packet

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"sync"
)

const (
	// Version is the only version that is spoken.
	Version = 1
	// MinSize is the size of datagram that every path must carry, and to which a client pads its Initial packets.
	MinSize = 1200
	// MaxID is the greatest length of a connection ID.
	MaxID = 20
	// MinFirstID is the least length of the ID that a client picks for its first packets.
	MinFirstID = 8

	longBit, fixedBit = 0x80, 0x40
	// PhaseBit is the key phase, in the first byte of a short header.
	PhaseBit = 0x04
)

// Type is a kind of packet.
type Type uint8

// The types. The first four have these numbers on the wire.
const (
	Initial Type = iota
	ZeroRTT
	Handshake
	Retry
	Short
	OtherVersion
)

// ID is a connection ID.
type ID struct {
	length uint8
	bytes  [MaxID]byte
}

// IDOf copies an ID of up to MaxID bytes.
func IDOf(b []byte) (id ID) {
	id.length = uint8(copy(id.bytes[:], b))
	return id
}

// Bytes returns the ID as it is sent.
func (id *ID) Bytes() []byte { return id.bytes[:id.length] }

// ResetToken ends a stateless reset, and proves that it comes from whoever issued a connection ID.
type ResetToken [16]byte

// Header is what can be read of a packet with no keys. Its slices share the datagram's bytes.
type Header struct {
	Type                       Type
	Destination, Source, Token []byte
	// Packet is the whole packet, whose number begins at NumberAt.
	Packet   []byte
	NumberAt int
}

// Parse reads the header of a datagram's first packet. A short header's ID has idSize bytes.
func Parse(datagram []byte, idSize int) (h Header, ok bool) {
	r := reader{rest: datagram}
	first := r.fixed(1)
	if first&longBit == 0 {
		h = Header{Type: Short, Destination: r.bytes(int64(idSize)), Packet: datagram, NumberAt: 1 + idSize}
		return h, !r.bad && first&fixedBit != 0
	}
	version := r.fixed(4)
	h.Destination = r.bytes(r.fixed(1))
	h.Source = r.bytes(r.fixed(1))
	if version != Version {
		h.Type, h.Packet = OtherVersion, datagram
		return h, !r.bad && version != 0 // which is Version Negotiation, and must not be answered
	}
	if h.Type = Type(first >> 4 & 3); h.Type == Initial {
		h.Token = r.bytes(r.varint())
	}
	length := r.varint()
	h.NumberAt = len(datagram) - len(r.rest)
	h.Packet = datagram[:h.NumberAt+len(r.bytes(length))]
	return h, !r.bad && first&fixedBit != 0 && h.Type != Retry && max(len(h.Destination), len(h.Source)) <= MaxID
}

func appendInvariants(b []byte, first byte, version uint32, to, from []byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, longBit|fixedBit|first), version)
	b = append(append(b, byte(len(to))), to...)
	return append(append(b, byte(len(from))), from...)
}

// AppendLong appends a long header, up to its packet number. Keys.Seal fills in its length.
func AppendLong(b []byte, t Type, to, from []byte) []byte {
	if b = appendInvariants(b, byte(t)<<4, Version, to, from); t == Initial {
		b = append(b, 0) // no token
	}
	return append(b, 0, 0)
}

// AppendShort appends a short header, up to its packet number. Phase is 0 or PhaseBit.
func AppendShort(b []byte, to []byte, phase byte) []byte {
	return append(append(b, fixedBit|phase), to...)
}

// AppendNumber appends as much of a packet number as a peer needs that has acknowledged another.
func AppendNumber(b []byte, number, acked int64) []byte {
	if number-acked < 1<<14 {
		return binary.BigEndian.AppendUint16(b, uint16(number))
	}
	return binary.BigEndian.AppendUint32(b, uint32(number))
}

// expandNumber returns the number nearest to expected that ends in these bits.
func expandNumber(low int64, bits int, expected int64) int64 {
	window := int64(1) << bits
	switch n := expected&^(window-1) | low; {
	case n <= expected-window/2 && n < 1<<62-window:
		return n + window
	case n > expected+window/2 && n >= window:
		return n - window
	default:
		return n
	}
}

// AppendNegotiation appends the Version Negotiation packet that answers h.
func AppendNegotiation(b []byte, h *Header) []byte {
	return binary.BigEndian.AppendUint32(appendInvariants(b, 0, 0, h.Source, h.Destination), Version)
}

// retryCipher has the fixed key of RFC 9001, section 5.8.
var retryCipher = sync.OnceValue(func() cipher.AEAD {
	block, _ := aes.NewCipher([]byte("\xbe\x0c\x69\x0b\x9f\x66\x57\x5a\x1d\x76\x6b\x54\xe3\x68\xc8\x4e"))
	aead, _ := cipher.NewGCM(block)
	return aead
})

// NewRetry returns a Retry packet for the client whose first packet was sent to original.
func NewRetry(original, to, from, token []byte) []byte {
	const nonce = "\x46\x15\x99\xd3\x5d\x63\x2b\xf2\x23\x98\x25\xbb"
	b := append(append(make([]byte, 0, 192), byte(len(original))), original...)
	b = append(appendInvariants(b, byte(Retry)<<4|0x0f, Version, to, from), token...)
	return append(b[1+len(original):], retryCipher().Seal(nil, []byte(nonce), nil, b)...)
}
