package admit

import (
	"net/netip"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

const manyNetworks = 16

// networks are those of some viewers.
type networks map[netip.Prefix]bool

// fewFor reports whether so many sessions from these networks may well share a line.
func (n networks) fewFor(sessions int) bool {
	const together = 4
	return together*len(n) <= sessions && len(n) < manyNetworks
}

// origins are where the sessions have come from that showed the port's rate. Meter.mu guards it.
type origins struct {
	networks
	sessions int
}

// review takes a session that asks for its first seat. What an audience on a few networks showed of the port may not hold for the next.
func (o *origins) review(r *room.Room, p *Party, now time.Time) {
	if o.sessions > 0 && r.Empty() && o.fewFor(o.sessions) && !o.networks[p.network()] {
		r.ForgetPort(now)
		*o = origins{}
	}
}

// add takes one that has got it.
func (o *origins) add(p *Party) {
	if o.sessions++; o.networks == nil {
		o.networks = networks{}
	}
	if len(o.networks) < manyNetworks {
		o.networks[p.network()] = true
	}
}

// Overfilled takes a rate that some sessions have been seen to share. If they are on only a few networks, it may be their own line's.
// Viewers of other networks are then let in beyond it, until they are seen to share it too.
func (g *Gate) Overfilled(rate float64, sharers []*Party) {
	from := networks{}
	for _, p := range sharers {
		from[p.network()] = true
	}
	g.Meter.Locked(func(r *room.Room, now time.Time) {
		local := from.fewFor(len(sharers))
		if !r.Overfilled(rate, local, now) {
			return
		}
		if g.sharers.Store(nil); local {
			g.sharers.Store(&from)
		}
	})
}

// apart is room.Price.Apart.
func (p *Party) apart() bool {
	from := p.gate.sharers.Load()
	return from != nil && !(*from)[p.network()]
}

// network is the session's /24, or /48 on IPv6.
func (p *Party) network() netip.Prefix {
	from, _ := netip.ParseAddrPort(p.Session.RemoteAddr().String()) // all others are one network
	ip, bits := from.Addr().Unmap(), 48
	if ip.Is4() {
		bits = 24
	}
	network, _ := ip.Prefix(bits)
	return network
}
