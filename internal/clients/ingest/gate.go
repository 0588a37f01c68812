package ingest

import (
	"crypto/sha256"
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Senders that have not been let in yet, from one address and from all. One machine may send hundreds of channels.
	maxWaitingFromOne, maxWaiting = 256, 4096
	// checksPerSecond is how often one address may have the relays asked about a token, after a burst of maxWaitingFromOne.
	checksPerSecond = 10
	// refusalLasts spares the relays an encoder that tries the same wrong token again and again.
	refusalLasts = 5 * time.Second
)

// A gate bounds what senders cost before they are let in.
type gate struct {
	mu       sync.Mutex
	waiting  int
	callers  map[netip.Prefix]*caller
	refusals map[[sha256.Size]byte]pastRefusal
}

// A caller is the senders at one IPv4 address, or in one IPv6 network.
type caller struct {
	waiting int
	checks  *rate.Limiter
}

type pastRefusal struct {
	err error
	at  time.Time
}

func newGate() *gate {
	return &gate{callers: map[netip.Prefix]*caller{}, refusals: map[[sha256.Size]byte]pastRefusal{}}
}

// enter returns nil if too many wait. Otherwise leave must follow.
func (g *gate) enter(remote net.Addr) *caller {
	from, _ := netip.ParseAddrPort(remote.String())
	network, _ := from.Addr().Unmap().WithZone("").Prefix(min(from.Addr().Unmap().BitLen(), 64))
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.callers) > 2*maxWaiting {
		maps.DeleteFunc(g.callers, func(_ netip.Prefix, c *caller) bool { return c.waiting == 0 })
	}
	c := g.callers[network]
	if c == nil {
		c = &caller{checks: rate.NewLimiter(checksPerSecond, maxWaitingFromOne)}
		g.callers[network] = c
	}
	if c.waiting == maxWaitingFromOne || g.waiting == maxWaiting {
		return nil
	}
	c.waiting++
	g.waiting++
	return c
}

func (g *gate) leave(c *caller) {
	g.mu.Lock()
	defer g.mu.Unlock()
	c.waiting--
	g.waiting--
}

func (o order) digest() [sha256.Size]byte {
	return sha256.Sum256([]byte(o.channel + "\x00" + o.source + "\x00" + o.secret))
}

// refused returns why the relays have just refused the same order, if they have.
func (g *gate) refused(o order) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if r := g.refusals[o.digest()]; time.Since(r.at) < refusalLasts {
		return r.err
	}
	return nil
}

func (g *gate) remember(o order, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.refusals) > maxWaiting {
		clear(g.refusals)
	}
	g.refusals[o.digest()] = pastRefusal{err, time.Now()}
}
