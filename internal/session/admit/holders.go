package admit

import (
	"cmp"
	"container/list"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/socket"
)

// One client can open any number of sessions, and nothing else tells them from a crowd's. So when room is short, an address that
// holds a large part of it in further copies of the same channels gives the newest up to those who have hardly any.
// A recorder or an output takes each channel once, and so has none. See journal/who-gives-way.md.

const (
	// Up to household sessions on a channel are one viewer's share, and more are extra. An address gives way
	// if those have over hogsShare of all the seats' bitrate, and it has hogsTimes what the asker wants.
	household, hogsShare, hogsTimes = 4, 0.1, 8
	// rescanEvery spaces the searches for the biggest, which may have shrunk below another.
	rescanEvery = 500 * time.Millisecond
	// For yieldingFor after it has given way, an address is not believed that its viewers are movers.
	yieldingFor = 30 * time.Second
)

// holders has the sessions that hold seats, by socket.Subscriber.
type holders struct {
	listed []netip.Prefix // balancers, which never give way

	mu        sync.Mutex
	at        map[netip.Prefix]*holder
	rate      float64
	players   int64 // among the tenants
	biggest   *holder
	scannedAt time.Time
	gaveWay   netip.Prefix
	gaveWayAt time.Time
}

type holder struct {
	from    netip.Prefix
	listed  bool
	rate    float64
	extra   float64        // the part of rate that can be taken back
	shares  map[string]int // the tenants that are not extra, by channel
	parties list.List      // of *tenant: the extra ones last, and of those the newest
}

// tenant is a session's part of a holder, or an HLS player's.
type tenant struct {
	*Party  // nil for a player
	from    netip.Addr
	channel string // the first that it took; players count as of one
	stays   bool   // it is a player that is not steered, and would go on fetching without a seat
	extra   bool
	gone    bool // it is a player that has had to give way
	holder  *holder
	place   *list.Element
	rate    float64
}

func (p *Party) address() netip.Addr {
	from, _ := netip.ParseAddrPort(p.Session.RemoteAddr().String()) // all others are one client
	return from.Addr().Unmap()
}

// hold follows the bit/s of a session's seats. It needs Party.seating.
func (hs *holders) hold(p *Party, rate float64) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if !p.tenant.from.IsValid() {
		p.tenant.from = p.address()
	}
	if p.tenant.holder == nil {
		p.tenant.channel = p.holding.channel
	}
	hs.set(&p.tenant, rate)
}

// holdPlayer is hold for a player's seat. It reports false if that is wanted back.
func (hs *holders) holdPlayer(t *tenant, rate float64) bool {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if !t.gone {
		hs.set(t, rate)
	}
	return !t.gone
}

func (hs *holders) set(t *tenant, rate float64) {
	if t.holder == nil {
		if rate == 0 {
			return
		}
		address := t.from
		from := socket.Subscriber(address)
		if hs.at[from] == nil {
			hs.at[from] = &holder{from: from, shares: map[string]int{}, listed: slices.ContainsFunc(hs.listed, func(l netip.Prefix) bool { return l.Contains(address) })}
		}
		if hs.at[from].add(t); t.Party == nil {
			hs.players++
		}
	}
	h := t.holder
	if t.extra {
		h.extra += rate - t.rate
	}
	h.rate, hs.rate, t.rate = h.rate+rate-t.rate, hs.rate+rate-t.rate, rate
	if hs.rank(h); rate == 0 {
		if h.remove(t); t.Party == nil {
			hs.players--
		}
		if h.parties.Len() == 0 {
			h.rate, h.extra = 0, 0
			delete(hs.at, h.from)
		}
	}
}

func (h *holder) add(t *tenant) {
	if t.holder, t.extra = h, !t.stays && h.shares[t.channel] >= household; t.extra {
		t.place = h.parties.PushBack(t)
		return
	}
	t.place = h.parties.PushFront(t)
	h.shares[t.channel]++
}

func (h *holder) remove(t *tenant) {
	h.parties.Remove(t.place)
	if t.holder = nil; !t.extra {
		if h.shares[t.channel]--; h.shares[t.channel] == 0 {
			delete(h.shares, t.channel)
		}
	}
}

func (hs *holders) rank(h *holder) {
	if b := hs.biggest; !h.listed && (b == nil || cmp.Or(cmp.Compare(h.extra, b.extra), cmp.Compare(h.rate, b.rate)) > 0) {
		hs.biggest = h
	}
}

// hog returns who must give way to a viewer at an address that wants so many bit/s, or nil.
func (hs *holders) hog(asker netip.Addr, rate float64) *holder {
	if time.Since(hs.scannedAt) > rescanEvery {
		hs.scannedAt = time.Now()
		for _, h := range hs.at {
			hs.rank(h)
		}
	}
	b, own := hs.biggest, hs.at[socket.Subscriber(asker)]
	if own != nil {
		rate += own.rate
	}
	if b == nil || own != nil && own.parties.Len() >= household || b.extra <= max(hogsShare*hs.rate, rate) || b.rate <= hogsTimes*rate {
		return nil
	}
	return b
}

// MayMakeWay reports whether somebody is likely to give way to a viewer at an address, so that it should not be refused at its hello.
func (g *Gate) MayMakeWay(asker netip.Addr) bool {
	hs := &g.holders
	hs.mu.Lock()
	defer hs.mu.Unlock()
	return hs.hog(asker, hs.rate/float64(max(g.sends.Subscriptions()+hs.players, 1))) != nil
}

// makeWay dismisses viewers of so many bit/s for the sake of one at an address, and reports false if nobody has to give way.
func (g *Gate) makeWay(asker netip.Addr, rate float64) bool {
	hs := &g.holders
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h := hs.hog(asker, rate)
	if h == nil {
		return false
	}
	for hs.gaveWay, hs.gaveWayAt = h.from, time.Now(); rate > 0 && h.parties.Len() > 0; {
		newest, _ := h.parties.Back().Value.(*tenant)
		if !newest.extra {
			break
		}
		rate -= newest.rate
		if hs.set(newest, 0); newest.Party == nil {
			newest.gone = true
		} else {
			newest.dismissedAt.Store(new(time.Now()))
		}
	}
	g.sends.WakeDismissed()
	return true
}

// Yielding returns the address that has lately had to give way, if any has.
func (g *Gate) Yielding() (from netip.Prefix, lately bool) {
	hs := &g.holders
	hs.mu.Lock()
	defer hs.mu.Unlock()
	return hs.gaveWay, time.Since(hs.gaveWayAt) < yieldingFor
}

// yields reports whether the session is at that address.
func (p *Party) yields() bool { return p.gate.yields(p.address()) }

func (g *Gate) yields(address netip.Addr) bool {
	from, lately := g.Yielding()
	return lately && from.Contains(address)
}

// bystander returns a session from elsewhere, if one address has most of the seats. The valve would otherwise hear only that.
func (hs *holders) bystander() transport.Session {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if b := hs.biggest; b == nil || 2*b.rate <= hs.rate {
		return nil
	}
	for _, h := range hs.at {
		if t, _ := h.parties.Front().Value.(*tenant); h != hs.biggest && t.Party != nil {
			return t.Session
		}
	}
	return nil
}
