package server

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
	"github.com/hitless/hitless/internal/transport/quic/state"
)

const (
	signatureSize = len(packet.ResetToken{})
	// tokenLife is as long as a client goes on repeating a hello.
	tokenLife = 10 * time.Second
)

// signer is HMAC-SHA256 under one key, for any goroutine.
type signer struct{ hashes *sync.Pool }

func newSigner(key []byte) signer {
	return signer{&sync.Pool{New: func() any { return hmac.New(sha256.New, key) }}}
}

func (s signer) sign(message []byte) []byte {
	h := s.hashes.Get().(hash.Hash)
	defer s.hashes.Put(h)
	h.Reset()
	h.Write(message)
	return h.Sum(nil)
}

// tokens are those of Retry packets. Each has a signature, its time, and the ID that the client first picked.
type tokens struct{ signer }

func newTokens() tokens { return tokens{newSigner([]byte(rand.Text()))} }

// issue returns the token for a client that will come back as a.
func (t tokens) issue(now time.Duration, a *state.Arrival) []byte {
	body := append(binary.BigEndian.AppendUint64(nil, uint64(now)), a.BeforeRetry.Bytes()...)
	id := a.Destination.Bytes()
	message := a.From.Remote.AppendTo(slices.Concat([]byte{byte(len(body)), byte(len(id))}, body, id))
	return append(t.sign(message)[:signatureSize], body...)
}

// check reports whether a token was lately issued for a, whose BeforeRetry it then sets.
func (t tokens) check(now time.Duration, token []byte, a *state.Arrival) bool {
	const idAt = signatureSize + 8
	if len(token) < idAt+packet.MinFirstID || len(token) > idAt+packet.MaxID {
		return false
	}
	issued, claimed := time.Duration(binary.BigEndian.Uint64(token[signatureSize:])), *a
	claimed.BeforeRetry = packet.IDOf(token[idAt:])
	if issued < now-tokenLife || !hmac.Equal(token, t.issue(issued, &claimed)) {
		return false
	}
	*a = claimed
	return true
}

// wasIssued reports whether a token was issued for a, however long ago.
func (t tokens) wasIssued(token []byte, a state.Arrival) bool { return t.check(0, token, &a) }
