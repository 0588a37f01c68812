package tlsrecord

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"hash"
)

const (
	headerSize = 5
	tagSize    = 16
	nonceSize  = 12
	// MaxPayload is the most that one record carries.
	MaxPayload = 1 << 14
	// maxRecord has the payload's type after it. The peer may pad up to that size.
	maxRecord = headerSize + MaxPayload + 1 + tagSize
)

// The types of content.
const (
	typeAlert     = 21
	typeHandshake = 22
	typeData      = 23
)

type suite struct {
	hash    func() hash.Hash
	keySize int
}

var suites = map[uint16]*suite{
	tls.TLS_AES_128_GCM_SHA256: {sha256.New, 16},
	tls.TLS_AES_256_GCM_SHA384: {sha512.New384, 32},
}

// expand is HKDF-Expand-Label, with no context.
func (s *suite) expand(secret []byte, label string, size int) ([]byte, error) {
	label = "tls13 " + label
	return hkdf.Expand(s.hash, secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size)
}

// keys protects one direction.
type keys struct {
	suite     *suite
	secret    []byte
	aead      cipher.AEAD
	iv, nonce [nonceSize]byte
	seq       uint64
}

func (k *keys) set(s *suite, secret []byte) error {
	if len(secret) == 0 {
		return errors.New("the handshake gave no traffic secret")
	}
	key, keyErr := s.expand(secret, "key", s.keySize)
	iv, ivErr := s.expand(secret, "iv", nonceSize)
	block, err := aes.NewCipher(key)
	if err := errors.Join(keyErr, ivErr, err); err != nil {
		return err
	}
	aead, err := cipher.NewGCM(block)
	*k = keys{suite: s, secret: secret, aead: aead, iv: [nonceSize]byte(iv)}
	return err
}

// update moves on to the next secret, after a KeyUpdate.
func (k *keys) update() error {
	secret, err := k.suite.expand(k.secret, "traffic upd", len(k.secret))
	if err != nil {
		return err
	}
	return k.set(k.suite, secret)
}

func (k *keys) nextNonce() []byte {
	clear(k.nonce[:])
	binary.BigEndian.PutUint64(k.nonce[nonceSize-8:], k.seq)
	k.seq++
	subtle.XORBytes(k.nonce[:], k.nonce[:], k.iv[:])
	return k.nonce[:]
}

// seal appends a record to dst. The last byte of content is its type.
func (k *keys) seal(dst, content []byte) []byte {
	dst = binary.BigEndian.AppendUint16(append(dst, typeData, 3, 3), uint16(len(content)+tagSize))
	return k.aead.Seal(dst, k.nextNonce(), content, dst[len(dst)-headerSize:])
}

// open decrypts a record in place. Its header is authenticated with it.
func (k *keys) open(record []byte) (kind byte, payload []byte, err error) {
	header, body := record[:headerSize], record[headerSize:]
	content, err := k.aead.Open(body[:0], k.nextNonce(), body, header)
	if err != nil {
		return 0, nil, errors.New("tls: a record failed authentication")
	}
	for i := len(content) - 1; i >= 0; i-- {
		if content[i] != 0 {
			return content[i], content[:i], nil
		}
	}
	return 0, nil, errors.New("tls: a record has no type")
}
