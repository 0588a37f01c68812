package state

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/transport/bbr"
	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// A connection moves to a client's new address only once the client has answered there (RFC 9000, sections 8.2 and 9).
// Until then the threefold limit would let no media through anyway, and so a forged address costs the real client nothing.

const maxOtherPaths, maxChallenges = 3, 3

// Route is the two ends of a datagram. Local is set only on a socket that has several addresses.
type Route struct {
	Remote netip.AddrPort
	Local  netip.Addr
}

type path struct {
	Route
	id        peerID       // that packets are sent to
	reachedBy [IDSize]byte // the server's ID in the newest packet
	proven    bool         // the client has answered here
	wide      bool         // and that was to a challenge of the least size that QUIC needs
	preferred bool         // the client's newest packet came this way, and was no probe
	jumbo     bool         // see AllowJumbo
	// Bytes, for the threefold limit.
	received, sent int

	challenge, response       [8]byte
	challengeDue, responseDue bool
	unpadded                  bool  // the challenge has been sent in a smaller datagram
	challenges                uint8 // sent since the last packet came
	retryAt                   time.Duration
}

// Route returns where the connection sends.
func (c *Conn) Route() Route { return c.path.Route }

// allowance is how many bytes may be sent.
func (p *path) allowance() int {
	if p.proven {
		return math.MaxInt
	}
	return 3*p.received - p.sent
}

// mayMoveTo refuses a move during the handshake, and one that would have a remote client reach this machine's own services (section 21.5.6).
func (c *Conn) mayMoveTo(to Route) bool {
	return c.shake == nil && (!to.Remote.Addr().IsLoopback() || c.path.Remote.Addr().IsLoopback())
}

// otherPath returns the path of a genuine packet that came another way than the usual one.
func (c *Conn) otherPath(h *packet.Header, from Route) *path {
	i := slices.IndexFunc(c.others, func(p path) bool { return p.Route == from })
	if i < 0 {
		if len(c.others) == maxOtherPaths {
			c.dropOldestPath()
		}
		// A client that keeps its ID was moved by a NAT, and has nothing to gain from a fresh one.
		p := path{Route: from, id: c.path.id}
		if [IDSize]byte(h.Destination) != c.path.reachedBy && len(c.ids.retiring) < maxRetiring {
			p.id = c.freshID()
		}
		c.doubt(&p)
		i, c.others = len(c.others), append(c.others, p)
	}
	p := &c.others[i]
	p.received += len(h.Packet)
	p.challenges, p.challengeDue = 0, !p.wide && p.retryAt == 0
	return p
}

// doubt has a path prove itself afresh.
func (c *Conn) doubt(p *path) {
	p.proven, p.wide, p.preferred = false, false, false
	c.challenge(p)
}

func (c *Conn) challenge(p *path) {
	binary.BigEndian.PutUint64(p.challenge[:], c.host.Uint64())
	p.unpadded, p.challengeDue, p.challenges = false, true, 0
}

func (c *Conn) dropOldestPath() {
	sequence := c.others[0].id.sequence
	c.others = slices.Delete(c.others, 0, 1)
	if sequence != c.path.id.sequence && !slices.ContainsFunc(c.others, func(p path) bool { return p.id.sequence == sequence }) {
		c.retire(sequence)
	}
}

func (c *Conn) prefer(p *path) {
	for i := range c.others {
		c.others[i].preferred = p == &c.others[i]
	}
}

func (c *Conn) onPathResponse(data [8]byte) {
	for i := range c.others {
		if p := &c.others[i]; p.challenge == data {
			p.proven, p.challengeDue, p.retryAt = true, false, 0
			if p.wide = !p.unpadded; !p.wide {
				c.challenge(p)
			}
		}
	}
}

func (c *Conn) retryChallenges(now time.Duration) {
	for i := range c.others {
		if p := &c.others[i]; passed(p.retryAt, now) {
			p.retryAt, p.challengeDue = 0, p.challenges < maxChallenges
		}
	}
}

// migrate moves to the path that the client prefers, if that is proven.
func (c *Conn) migrate() {
	i := slices.IndexFunc(c.others, func(p path) bool { return p.preferred && p.wide })
	if i < 0 {
		return
	}
	old := &c.others[i]
	c.path, *old = *old, c.path
	// If somebody has only forwarded copies of the client's packets, its answer on the old path brings the connection back.
	c.doubt(old)
	old.received, old.sent = packet.MinSize, 0

	// What is in flight went to an address that may be gone, which says nothing of congestion.
	c.repeat(&c.app, math.MaxInt)
	c.app.history.reset()
	c.inFlight, c.timeouts, c.leastWait, c.app.lossAt = 0, 0, 0, 0
	if c.Ping(); c.path.Remote.Addr() != old.Remote.Addr() {
		c.sender = bbr.New(c.rtt.smoothed)
		c.rtt, c.mtu = newRTT(), mtuSearch{size: packet.MinSize}
		c.ecn.proven, c.ecn.failed = false, false
	}
}

// sendOnPaths returns a datagram that tests a path, or answers the client's test of one.
func (c *Conn) sendOnPaths(now time.Duration, b []byte) Batch {
	if c.path.responseDue {
		return c.sendOnPath(now, b, &c.path)
	}
	for i := range c.others {
		if p := &c.others[i]; p.responseDue || p.challengeDue {
			if batch := c.sendOnPath(now, b, p); len(batch.Bytes) > 0 {
				return batch
			}
		}
	}
	return Batch{}
}

func (c *Conn) sendOnPath(now time.Duration, b []byte, p *path) Batch {
	var d draft
	c.begin(&d, now, &c.app, b, packet.MinSize, p)
	if p.responseDue {
		d.b = append(append(d.b, packet.PathResponse), p.response[:]...)
	}
	if p.challengeDue {
		d.b = append(append(d.b, packet.PathChallenge), p.challenge[:]...)
		// The usual acknowledgements go to an address that may be gone, and without any the client's window leaves no room for its answer.
		if ack := c.app.appendSpareAck(nil, now); len(ack) <= min(d.room(), p.allowance()-len(d.b)-packet.TagSize) {
			d.b = append(d.b, ack...)
		}
	}
	if p.allowance() >= packet.MinSize {
		d.pad(d.limit)
	} else if p.allowance() < len(d.b)+packet.TagSize {
		return Batch{}
	}
	if p.challengeDue {
		p.retryAt = now + max(c.probeTimeout(), firstRTT)<<p.challenges
		p.challenges++
		p.unpadded = p.unpadded || len(d.b) < d.limit
	}
	p.responseDue, p.challengeDue = false, false
	return single(b[:c.finish(&d)], p.Route)
}
