package server

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/hitless/hitless/internal/transport/quic/packet"
	"github.com/hitless/hitless/internal/transport/quic/state"
)

const (
	signatureSize = len(packet.ResetToken{})
	// tokenLife is as long as a client goes on repeating a hello.
	tokenLife = 10 * time.Second
	// The sizes of a stateless reset (RFC 9000, section 10.3).
	leastReset, mostReset = 21, 43
	// resetRate is how many are sent a second. It tells a full relay's viewers in one round
	// of their keep-alives, and keeps a flood of junk from slowing the loops.
	resetRate = 25_000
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

// resets tell clients that their connections are gone. A crash sends nothing on UDP, so they would wait for a timeout.
type resets struct {
	signer
	limit *rate.Limiter
}

// init keys resets by the address too: a process that is started beside
// another with the same secret must not hand out the tokens of the other's connections.
func (r *resets) init(secret []byte, addr net.Addr) {
	if secret == nil {
		secret = []byte(rand.Text())
	}
	r.signer, r.limit = newSigner(newSigner(secret).sign([]byte(addr.String()))), rate.NewLimiter(resetRate, resetRate)
}

// answer returns a reset that is shorter than the packet, so it neither amplifies nor loops.
func (r *resets) answer(h *packet.Header) []byte {
	const headerForm, shortHeader = 0xc0, 0x40
	if len(h.Packet) <= leastReset || !r.limit.Allow() {
		return nil
	}
	reset := make([]byte, min(len(h.Packet)-1, mostReset))
	_, _ = rand.Read(reset)
	reset[0] = reset[0]&^headerForm | shortHeader
	copy(reset[len(reset)-signatureSize:], r.sign(h.Destination))
	return reset
}
