// Package sealer seals what a server sends on a TLS 1.3 connection, in place of crypto/tls, which copies each byte twice on the way.
//
// It has only the framing of RFC 8446, section 5.2. The cipher and the key derivation are the standard library's, and crypto/tls
// still makes the handshake, and reads and judges all that the peer sends. What it writes by itself, an alert or a KeyUpdate,
// is sealed again under the next number, and its own ciphertext never leaves the process. See journal/own-records.md.
package sealer

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
)

const (
	// Data is the byte that ends a record's content, if that is the application's.
	Data = 23
	// Overhead is how much longer a record is than its content.
	Overhead = headerSize + tagSize

	headerSize, tagSize, nonceSize = 5, 16, 12
	handshake, keyUpdate           = 22, 24
)

// Sealer is for one goroutine at a time. The zero value leaves a connection to crypto/tls.
type Sealer struct {
	aead      cipher.AEAD // nil until it has taken over
	iv, nonce [nonceSize]byte
	next      uint64 // the number of the next record that is sent
	theirs    uint64 // and of the next that crypto/tls writes, which is a guess until then
	secret    []byte
	wanted    bool
}

// Write makes a Sealer the tls.Config.KeyLogWriter of its one connection.
func (s *Sealer) Write(line []byte) (n int, err error) {
	if bytes.HasPrefix(line, []byte("SERVER_TRAFFIC_SECRET_0 ")) {
		s.secret, err = hex.AppendDecode(nil, bytes.Fields(line)[2])
		s.theirs = 0
	}
	return len(line), err
}

// Want has the Sealer take over after the next record of crypto/tls's, if it can. It cannot for TLS 1.2 and ChaCha20.
func (s *Sealer) Want() { s.wanted = true }

// Active reports whether it has.
func (s *Sealer) Active() bool { return s.aead != nil }

// Seal appends a record to dst. The last byte of content is its type.
func (s *Sealer) Seal(dst, content []byte) []byte {
	dst = binary.BigEndian.AppendUint16(append(dst, Data, 3, 3), uint16(len(content)+tagSize))
	s.next++
	return s.aead.Seal(dst, s.nonceFor(s.next-1), content, dst[len(dst)-headerSize:])
}

// Pass takes each write of crypto/tls's, and returns what to send in its place.
func (s *Sealer) Pass(record []byte) ([]byte, error) {
	switch {
	case s.Active():
		return s.reseal(record)
	case s.wanted && s.secret != nil:
		s.takeOver(record)
	default:
		s.theirs++
	}
	return record, nil
}

// takeOver assumes no record's number, since to use one twice would give the key away. It is the one that opens the record.
func (s *Sealer) takeOver(record []byte) {
	const doubt = 2 // the handshake's writes may have no ticket, or several
	if s.setKey(s.secret) == nil {
		scratch := make([]byte, 0, len(record))
		for n := max(s.theirs, doubt) - doubt; n <= s.theirs+doubt; n++ {
			if content, err := s.open(scratch, record, n); err == nil && content[len(content)-1] == Data {
				s.next, s.theirs = n+1, n+1
				return
			}
		}
	}
	*s = Sealer{}
}

func (s *Sealer) reseal(record []byte) ([]byte, error) {
	content, err := s.open(nil, record, s.theirs)
	if err != nil {
		return nil, fmt.Errorf("a record of crypto/tls's: %w", err)
	}
	s.theirs++
	record = s.Seal(nil, content)
	if content[len(content)-1] == handshake && content[0] == keyUpdate {
		secret, err := expand(s.secret, "traffic upd", len(s.secret))
		if err != nil {
			return nil, err
		}
		return record, s.setKey(secret)
	}
	return record, nil
}

func (s *Sealer) open(dst, record []byte, number uint64) ([]byte, error) {
	if len(record) <= Overhead {
		return nil, errors.New("too short")
	}
	return s.aead.Open(dst, s.nonceFor(number), record[headerSize:], record[:headerSize])
}

func (s *Sealer) nonceFor(number uint64) []byte {
	const at = nonceSize - 8
	s.nonce = s.iv
	binary.BigEndian.PutUint64(s.nonce[at:], binary.BigEndian.Uint64(s.iv[at:])^number)
	return s.nonce[:]
}

// setKey starts a count of records. A secret is as long as its hash, which tells the two suites of AES-GCM apart.
func (s *Sealer) setKey(secret []byte) error {
	keySize := 16
	if len(secret) == sha512.Size384 {
		keySize = 32
	}
	key, keyErr := expand(secret, "key", keySize)
	iv, ivErr := expand(secret, "iv", nonceSize)
	block, err := aes.NewCipher(key)
	if err := errors.Join(keyErr, ivErr, err); err != nil {
		return err
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		return err
	}
	if s.Active() {
		s.next, s.theirs = 0, 0
	}
	s.aead, s.iv, s.secret = aead, [nonceSize]byte(iv), secret
	return nil
}

// expand is HKDF-Expand-Label, with no context.
func expand(secret []byte, label string, size int) ([]byte, error) {
	hash := sha256.New
	if len(secret) == sha512.Size384 {
		hash = sha512.New384
	}
	label = "tls13 " + label
	return hkdf.Expand(hash, secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size)
}
