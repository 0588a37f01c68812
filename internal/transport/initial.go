package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/quicvarint"
)

// The keys of a QUIC connection's Initial packets follow from their header (RFC 9001, section 5), so
// these can be read and answered with no connection. quic-go does not export that.

const (
	// These bits of its first byte mark an Initial packet of version 1, and these give the length of its number.
	packetType, initialPacket, numberLength = 0xf0, 0xc0, 0x03
	// A client pads its first packets to leastInitial bytes, and picks an ID of leastID to mostID.
	leastInitial, leastID, mostID = 1200, 8, 20
	// The sample that masks a header begins so far into the packet number.
	sampleAt = 4

	paddingFrame, pingFrame, cryptoFrame, closeFrame = 0x00, 0x01, 0x06, 0x1c
)

var initialSalt = []byte("\x38\x76\x2c\xf7\xf5\x59\x34\xb3\x4d\x17\x9a\xe6\xa4\xc8\x0c\xad\xcc\xbb\x7f\x0a")

// initial is a client's Initial packet. Its fields share the datagram's bytes.
type initial struct {
	destination, source []byte
	header, sealed      []byte // the packet number is the start of sealed
	secret              []byte
}

// cutPrefixed returns the field at the start of b whose length is a varint, and the rest.
func cutPrefixed(b []byte) (field, rest []byte, ok bool) {
	length, n, err := quicvarint.Parse(b)
	if err != nil || length > uint64(len(b)-n) {
		return nil, nil, false
	}
	return b[n:][:length], b[n:][length:], true
}

// parseInitial reads the header of a datagram's first packet.
func parseInitial(p []byte) (in initial, ok bool) {
	const versionEnd = 5
	if len(p) < leastInitial || p[0]&packetType != initialPacket || quic.Version(binary.BigEndian.Uint32(p[1:])) != quic.Version1 {
		return in, false
	}
	rest := p[versionEnd:] // longer than any two IDs
	in.destination, rest = rest[1:][:rest[0]], rest[1:][rest[0]:]
	in.source, rest = rest[1:][:rest[0]], rest[1:][rest[0]:]
	if _, rest, ok = cutPrefixed(rest); !ok { // the token
		return in, false
	}
	if in.sealed, rest, ok = cutPrefixed(rest); !ok {
		return in, false
	}
	in.header = p[:len(p)-len(rest)-len(in.sealed)]
	return in, len(in.destination) >= leastID && max(len(in.destination), len(in.source)) <= mostID && len(in.sealed) >= sampleAt+aes.BlockSize
}

// initialKeys protect the Initial packets of one side.
type initialKeys struct {
	aead   cipher.AEAD
	iv     []byte
	header cipher.Block
}

// keys derives those of "client in" or "server in". None of its calls can fail with these lengths.
func (in *initial) keys(side string) initialKeys {
	expand := func(secret []byte, label string, length byte) []byte {
		info := string([]byte{0, length, byte(len("tls13 ") + len(label))}) + "tls13 " + label + "\x00"
		key, _ := hkdf.Expand(sha256.New, secret, info, int(length))
		return key
	}
	if in.secret == nil {
		in.secret, _ = hkdf.Extract(sha256.New, in.destination, initialSalt)
	}
	secret := expand(in.secret, side, sha256.Size)
	block, _ := aes.NewCipher(expand(secret, "quic key", aes.BlockSize))
	aead, _ := cipher.NewGCM(block)
	header, _ := aes.NewCipher(expand(secret, "quic hp", aes.BlockSize))
	return initialKeys{aead, expand(secret, "quic iv", byte(aead.NonceSize())), header}
}

// mask hides the low bits of a header's first byte and its packet number, or shows them.
func (k initialKeys) mask(sealed []byte) (mask [aes.BlockSize]byte) {
	k.header.Encrypt(mask[:], sealed[sampleAt:])
	mask[0] &^= packetType
	return mask
}

// open returns the packet's frames, or nil if it is not under the keys of its own header.
func (in *initial) open() []byte {
	k := in.keys("client in")
	mask, header := k.mask(in.sealed), slices.Clone(in.header)
	header[0] ^= mask[0]
	length := 1 + int(header[0]&numberLength)
	for i, b := range in.sealed[:length] {
		header = append(header, b^mask[1+i])
		k.iv[len(k.iv)-length+i] ^= b ^ mask[1+i]
	}
	frames, _ := k.aead.Open(nil, k.iv, in.sealed[length:], header)
	return frames
}

// helloPieces returns the parts of the TLS hello that the packet holds, or none unless its start is among them.
func (in *initial) helloPieces() (pieces [][]byte) {
	begins := false
	for frames := in.open(); len(frames) > 0; {
		kind := frames[0]
		if frames = frames[1:]; kind == paddingFrame || kind == pingFrame {
			continue
		}
		offset, n, err := quicvarint.Parse(frames)
		if kind != cryptoFrame || err != nil {
			return nil
		}
		piece, rest, ok := cutPrefixed(frames[n:])
		if !ok {
			return nil
		}
		pieces, frames, begins = append(pieces, piece), rest, begins || offset == 0
	}
	if !begins {
		return nil
	}
	return pieces
}

// refusal returns the packet that answers it with CONNECTION_REFUSED. The reason must be short, for lengths of one byte.
func (in *initial) refusal(reason string) []byte {
	k, frames := in.keys("server in"), append([]byte{closeFrame, byte(quic.ConnectionRefused), 0, byte(len(reason))}, reason...)
	header := slices.Concat(binary.BigEndian.AppendUint32([]byte{initialPacket}, uint32(quic.Version1)),
		[]byte{byte(len(in.source))}, in.source, []byte{byte(len(in.destination))}, in.destination,
		[]byte{0, byte(1 + len(frames) + k.aead.Overhead()), 0}) // no token, the length, and packet number 0
	return k.seal(header, frames)
}

// seal returns a packet whose header ends in its number, which is 0 and one byte long.
func (k initialKeys) seal(header, frames []byte) []byte {
	packet := slices.Concat(header, k.aead.Seal(nil, k.iv, frames, header))
	number := len(header) - 1
	mask := k.mask(packet[number:])
	packet[0] ^= mask[0]
	packet[number] ^= mask[1]
	return packet
}
