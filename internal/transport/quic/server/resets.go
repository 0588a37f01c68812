package server

import (
	"bytes"
	"crypto/rand"
	"hash/maphash"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

const (
	// The sizes of a stateless reset (RFC 9000, section 10.3).
	leastReset, mostReset = 21, 43
	// resetRate is how many are sent a second. It tells a full relay's viewers in one round
	// of their keep-alives, and keeps a flood of junk from slowing the loops.
	resetRate = 25_000
)

// resets tell clients that their connections are gone. A crash sends nothing on UDP, so they would wait for a timeout.
type resets struct {
	addr  net.Addr
	key   atomic.Pointer[signer]
	limit *rate.Limiter
}

func (r *resets) init(secret []byte, addr net.Addr) {
	if secret == nil {
		secret = []byte(rand.Text())
	}
	r.addr, r.limit = addr, rate.NewLimiter(resetRate, resetRate)
	r.key.Store(r.keyOf(secret))
}

// keyOf keys resets by the address too: a process that is started beside
// another with the same secret must not hand out the tokens of the other's connections.
func (r *resets) keyOf(secret []byte) *signer {
	return new(newSigner(newSigner(secret).sign([]byte(r.addr.String()))))
}

func (r *resets) sign(id []byte) []byte { return r.key.Load().sign(id) }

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

// SetRestartSecret replaces Config's. If it differs, every client is given new IDs, whose tokens a server with the new secret can make.
func (s *Server) SetRestartSecret(secret []byte) {
	key := s.resets.keyOf(secret)
	if bytes.Equal(key.sign(nil), s.resets.sign(nil)) {
		return
	}
	s.resets.key.Store(key)
	for _, l := range s.homes {
		for _, c := range l.list() {
			c.mu.Lock()
			if newest := s.resets.key.Load(); c.resetKey != newest {
				c.resetKey = newest
				c.state.RenewIDs()
			}
			c.unlock()
		}
	}
}

// resettable finds the connection that a client's stateless reset is for, which only its token tells.
type resettable struct {
	seed  maphash.Seed
	conns sync.Map // by a keyed hash, so that the time of a look-up says nothing of any token
}

func (r *resettable) hash(token packet.ResetToken) uint64 { return maphash.Comparable(r.seed, token) }

// follow lists a connection, which is locked, under its present token.
func (r *resettable) follow(c *Conn) {
	token := c.state.ResetToken()
	if token == c.resetBy {
		return
	}
	r.conns.CompareAndDelete(r.hash(c.resetBy), c)
	if c.resetBy = token; token != (packet.ResetToken{}) {
		r.conns.Store(r.hash(token), c)
	}
}

// receive reports whether a datagram that belongs to no connection was a client's reset.
func (r *resettable) receive(datagram []byte) bool {
	if len(datagram) < leastReset {
		return false
	}
	token := packet.ResetToken(datagram[len(datagram)-signatureSize:])
	found, ok := r.conns.Load(r.hash(token))
	if ok {
		c := found.(*Conn)
		c.mu.Lock()
		defer c.unlock()
		c.state.ReceiveReset(c.loop.server.now(), token)
	}
	return ok
}
