// Package state is the server's side of one QUIC connection, as a pure state machine: datagrams and
// the time go in, and datagrams come out. It has no socket, goroutine, timer or lock, and TLS runs outside it.
//
// After any call, its owner takes what NextChanged has, calls Send until that has nothing, and
// arranges for Send at SendAt and Tick at the Deadline. Times are durations since any one origin, and never 0.
package state

import (
	"math/rand/v2"
	"time"

	"github.com/hitless/hitless/internal/transport/bbr"
	"github.com/hitless/hitless/internal/transport/quic/packet"
)

const (
	// IDSize is the length of the server's connection IDs. It is under packet.MinFirstID,
	// so the length alone tells a newcomer's packet from one that has had an answer.
	IDSize = 7
	// MaxSize is the largest packet that is sent or taken. It fits Ethernet, under IPv6.
	MaxSize = 1452
)

// Host is what a connection needs of its server.
type Host interface {
	// NewID returns a connection ID that leads to the connection, until RetireID.
	NewID() [IDSize]byte
	RetireID(id [IDSize]byte)
	ResetToken(id [IDSize]byte) packet.ResetToken
	// MayProbe reports whether the server's budget has room for a probe. An early one is the first to go without.
	MayProbe(early bool) bool
	// ProbeHelped says that the answer to one has shown packets to be lost, and not just delayed.
	ProbeHelped()
	// The peer must not be able to predict the Source.
	rand.Source
}

// Limits are how much a client may have sent that has not been read.
type Limits struct {
	Data, StreamData        int64
	BidiStreams, UniStreams int64
}

// Conn is one connection. It is for one goroutine at a time.
type Conn struct {
	host  Host
	shake *handshake // nil once that is complete
	app   space
	keys  keyPhases
	peer  packet.ClientParameters

	path   path
	others []path // that the client has lately sent from
	ids    identifiers
	mtu    mtuSearch
	ecn    ecnCheck

	recovery
	sender *bbr.Sender // nil during the handshake
	due    dueFrames
	streamTable

	idle, keepAlive time.Duration
	heardAt         time.Duration // 0 until a genuine packet has come
	askedAt         time.Duration // when a packet was first sent since then that has to be acknowledged, or 0
	heldUntil       time.Duration
	sendAt          time.Duration // when the pace or a hold lets more be sent, or 0

	end   *ending
	stats Stats
}

// Stats are a connection's counts of packets, and its round trips.
type Stats struct {
	Sent, Received, Lost           uint64
	MinRTT, SmoothedRTT, LatestRTT time.Duration
	Acked                          uint64 // bytes
	InFlight                       int    // bytes
}

// Stats returns the connection's figures.
func (c *Conn) Stats() Stats {
	s := c.stats
	s.MinRTT, s.SmoothedRTT, s.LatestRTT = c.rtt.least, c.rtt.smoothed, c.rtt.latest
	s.InFlight = int(c.inFlight)
	return s
}

// Ping asks the client for an acknowledgement.
func (c *Conn) Ping() { c.due |= pingDue }

// HoldUntil keeps packets back until one can be filled, so that what is written meanwhile shares them.
func (c *Conn) HoldUntil(t time.Duration) { c.heldUntil = t }

// Held reports whether a hold has begun, and nothing has been sent since.
func (c *Conn) Held() bool { return c.heldUntil != 0 }

// sooner returns the earlier of two times, where 0 is never.
func sooner(a, b time.Duration) time.Duration {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

func passed(t, now time.Duration) bool { return t != 0 && t <= now }

// SendAt returns when the pace or a hold lets Send go on, or 0.
func (c *Conn) SendAt() time.Duration { return c.sendAt }

// Deadline returns when Tick is next due.
func (c *Conn) Deadline() time.Duration {
	switch {
	case c.end != nil:
		return c.end.forgetAt
	case c.waitsForTLS():
		return c.idleAt()
	}
	t := sooner(sooner(c.idleAt(), c.keepAliveAt()), c.expiry)
	t = sooner(t, c.recoveryAt())
	for _, s := range c.spaces() {
		if s != nil && s.ackAt != 0 && c.path.allowance() >= packet.MinSize {
			t = sooner(t, max(s.ackAt, c.heldUntil))
		}
	}
	for i := range c.others {
		t = sooner(t, c.others[i].retryAt)
	}
	return t
}

// Tick does what has fallen due.
func (c *Conn) Tick(now time.Duration) {
	// After our own pause the silence is not the client's, and it may have waited: its keep-alive started its own timeout afresh.
	const overslept = time.Second
	if c.shake == nil && passed(c.idleAt(), now) && now-c.Deadline() > overslept && now-c.heardAt < 3*c.idle {
		c.askedAt = now
		c.Ping()
	}
	switch {
	case c.end != nil:
		if passed(c.end.forgetAt, now) {
			c.Abandon(now, "")
		}
	case passed(c.idleAt(), now):
		c.Abandon(now, "timeout: no recent network activity")
	case !c.waitsForTLS():
		if passed(c.recoveryAt(), now) {
			c.recover(now)
		}
		if passed(c.keepAliveAt(), now) {
			c.Ping()
		}
		if passed(c.expiry, now) {
			c.expire(now)
		}
		c.retryChallenges(now)
	}
}

func (c *Conn) idleAt() time.Duration {
	if c.shake != nil {
		return min(c.shake.began+handshakeLimit, max(c.heardAt, c.askedAt, c.shake.began)+handshakeLimit/2)
	}
	// The round trip is the client's to inflate, so it may only double the timeout.
	return max(c.heardAt, c.askedAt) + max(c.idle, min(3*c.probeTimeout(), 2*c.idle))
}

func (c *Conn) keepAliveAt() time.Duration {
	if c.shake != nil || c.askedAt != 0 || c.due&pingDue != 0 {
		return 0
	}
	return c.heardAt + c.keepAlive
}
