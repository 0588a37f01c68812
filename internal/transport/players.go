package transport

import (
	"net/netip"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/transport/socket"
)

const (
	noteEvery = 10 // seconds
	// playerLasts is the least that an address is remembered for. It outlasts noteEvery and the longest segment.
	playerLasts = 30 * time.Second
)

// players has the addresses to which a playlist or a segment has lately gone. A browser opens further connections
// while it plays, and nothing in their hellos sets them apart from a newcomer's.
type players struct {
	mu              sync.Mutex
	recent, earlier map[netip.Prefix]bool
	turned          time.Time
}

func (p *players) note(remote string, now time.Time) {
	from, _ := netip.ParseAddrPort(remote)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.turn(now)
	p.recent[socket.Subscriber(from.Addr())] = true
}

func (p *players) has(from netip.Addr) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.turn(time.Now())
	return p.recent[socket.Subscriber(from)] || p.earlier[socket.Subscriber(from)]
}

func (p *players) turn(now time.Time) {
	if age := now.Sub(p.turned); age > playerLasts {
		if p.recent, p.earlier, p.turned = map[netip.Prefix]bool{}, p.recent, now; age > 2*playerLasts {
			p.earlier = nil
		}
	}
}
