package packet

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"hash"
	"slices"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"
)

const (
	// TagSize is what sealing adds to a packet.
	TagSize = 16
	// The sample that masks a header begins sampleAt bytes into the packet number.
	sampleAt, sampleSize = 4, 16
)

// Keys protect the packets of one direction (RFC 9001, section 5). They are for one goroutine at a time.
// The ciphers' constructors fail only for lengths other than those used here.
type Keys struct {
	aead cipher.AEAD
	// Headers are masked with block, or with ChaCha20 under maskKey.
	block      cipher.Block
	iv, nonce  [12]byte
	mask       [sampleSize]byte
	suite      uint16
	maskKey    []byte
	nextSecret []byte
}

// expander is TLS 1.3's HKDF-Expand-Label for one secret, which is as long as its hash. No key here is longer, so each is one HMAC.
// crypto/hkdf would set that up afresh for each.
type expander struct {
	mac     hash.Hash
	scratch [sha512.Size384]byte
}

func newExpander(secret []byte) *expander {
	if len(secret) == sha512.Size384 {
		return &expander{mac: hmac.New(sha512.New384, secret)}
	}
	return &expander{mac: hmac.New(sha256.New, secret)}
}

// expand returns bytes that last until its next call.
func (e *expander) expand(label string, length int) []byte {
	e.mac.Reset()
	e.mac.Write(append(appendLabel(e.scratch[:0], label, length), 1))
	return e.mac.Sum(e.scratch[:0])[:length]
}

func appendLabel(b []byte, label string, length int) []byte {
	const prefix = "tls13 "
	b = append(b, 0, byte(length), byte(len(prefix)+len(label)))
	return append(append(append(b, prefix...), label...), 0)
}

func keySize(suite uint16) int {
	if suite == tls.TLS_AES_128_GCM_SHA256 {
		return 16
	}
	return 32
}

// NewKeys derives the keys of a secret, for any of TLS 1.3's three cipher suites.
func NewKeys(suite uint16, secret []byte) *Keys {
	k, e := &Keys{suite: suite}, newExpander(secret)
	if key := e.expand("quic hp", keySize(suite)); suite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		k.maskKey = slices.Clone(key)
	} else {
		k.block, _ = aes.NewCipher(key)
	}
	k.use(e)
	return k
}

func (k *Keys) use(e *expander) {
	k.nextSecret = slices.Clone(e.expand("quic ku", e.mac.Size()))
	copy(k.iv[:], e.expand("quic iv", len(k.iv)))
	if key := e.expand("quic key", keySize(k.suite)); k.suite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		k.aead, _ = chacha20poly1305.New(key)
	} else {
		block, _ := aes.NewCipher(key)
		k.aead, _ = cipher.NewGCM(block)
	}
}

// Next returns the keys that follow a key update.
func (k *Keys) Next() *Keys {
	next := *k
	next.use(newExpander(k.nextSecret))
	return &next
}

func (k *Keys) setNonce(number int64) {
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^uint64(number))
}

func (k *Keys) setMask(p []byte, numberAt int) {
	sample := p[numberAt+sampleAt:][:sampleSize]
	if k.block != nil {
		k.block.Encrypt(k.mask[:], sample)
	} else {
		stream, _ := chacha20.NewUnauthenticatedCipher(k.maskKey, sample[4:])
		stream.SetCounter(binary.LittleEndian.Uint32(sample))
		clear(k.mask[:])
		stream.XORKeyStream(k.mask[:], k.mask[:])
	}
	if k.mask[0] &= 0x1f; p[0]&longBit != 0 {
		k.mask[0] &= 0x0f
	}
}

// Seal protects a packet in place, and returns it. Its number lies from numberAt to framesAt, and its capacity must
// have room for the tag. One that is too short to be sampled is padded.
func (k *Keys) Seal(p []byte, numberAt, framesAt int, number int64) []byte {
	for len(p) < numberAt+sampleAt {
		p = append(p, Padding)
	}
	if p[0] |= byte(framesAt - numberAt - 1); p[0]&longBit != 0 {
		binary.BigEndian.PutUint16(p[numberAt-2:], 0x4000|uint16(len(p)-numberAt+TagSize))
	}
	k.setNonce(number)
	k.aead.Seal(p[framesAt:framesAt], k.nonce[:], p[framesAt:], p[:framesAt])
	p = p[:len(p)+TagSize]
	k.setMask(p, numberAt)
	p[0] ^= k.mask[0]
	for i := range framesAt - numberAt {
		p[numberAt+i] ^= k.mask[1+i]
	}
	return p
}

// Unmasked is a packet whose header can be read, though nothing vouches for it yet.
type Unmasked struct {
	Number         int64
	header, sealed []byte
}

// Phase returns a short header's key phase: 0 or PhaseBit.
func (u *Unmasked) Phase() byte { return u.header[0] & PhaseBit }

// UsesReservedBits reports a header that breaks the protocol.
func (u *Unmasked) UsesReservedBits() bool {
	if u.header[0]&longBit != 0 {
		return u.header[0]&0x0c != 0
	}
	return u.header[0]&0x18 != 0
}

// Unmask takes the protection off a header, in place. Expected is one over the greatest number so far.
func (k *Keys) Unmask(h *Header, expected int64) (u Unmasked, ok bool) {
	p := h.Packet
	if len(p) < h.NumberAt+sampleAt+sampleSize {
		return u, false
	}
	k.setMask(p, h.NumberAt)
	p[0] ^= k.mask[0]
	length, low := 1+int(p[0]&3), int64(0)
	for i := range length {
		p[h.NumberAt+i] ^= k.mask[1+i]
		low = low<<8 | int64(p[h.NumberAt+i])
	}
	return Unmasked{expandNumber(low, 8*length, expected), p[:h.NumberAt+length], p[h.NumberAt+length:]}, true
}

// Open decrypts a packet in place, and returns its frames if it is genuine. Its tag is left as it was.
func (k *Keys) Open(u *Unmasked) (frames []byte, ok bool) {
	k.setNonce(u.Number)
	frames, err := k.aead.Open(u.sealed[:0], k.nonce[:], u.sealed, u.header)
	return frames, err == nil
}
