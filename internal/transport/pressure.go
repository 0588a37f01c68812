package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/hitless/hitless/internal/transport/socket"
)

// Pressure is how short a relay is of packets.
type Pressure int32

// The pressures.
const (
	Easy Pressure = iota
	// Sparing has a refusal take as few packets as it can.
	Sparing
	// Backlogged also leaves knocks unanswered.
	Backlogged
	// Jammed also leaves most SYNs unanswered. While a round trip takes seconds, even a refusal on TCP takes twenty packets.
	Jammed
)

// answeredInJam is the share of SYNs from addresses that are not among the Regulars.
const answeredInJam = 1.0 / 8

// SetPressure applies a Pressure. One goroutine should call it.
func (l *Listener) SetPressure(p Pressure) {
	l.udp.quic.IgnoreKnocks(p >= Backlogged)
	if before := Pressure(l.pressure.Swap(int32(p))); (before == Jammed) == (p == Jammed) {
		return
	}
	share := 1.0
	if p == Jammed && len(l.cfg.Balancers) == 0 { // a balancer's SYN may be anybody's
		share = answeredInJam
	}
	socket.AnswerSYNs(l.tcp.listener, share, slices.Concat(l.linked.list(), l.cfg.Sources.list()))
}

func (l *Listener) sparing() bool { return Pressure(l.pressure.Load()) != Easy }

// Regulars are the latest addresses at which peers or sources have proved themselves. No Pressure holds back their connections.
type Regulars struct {
	mu  sync.Mutex
	all []netip.Addr
}

// Note adds one, unless r is nil.
func (r *Regulars) Note(remote net.Addr) {
	from, err := netip.ParseAddrPort(remote.String())
	if r == nil || err != nil {
		return
	}
	a := from.Addr().Unmap()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.all = append(slices.DeleteFunc(r.all, func(old netip.Addr) bool { return old == a }), a)
	r.all = r.all[max(len(r.all)-socket.MostExempt/2, 0):]
}

// Has reports whether an address is among them.
func (r *Regulars) Has(a netip.Addr) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Contains(r.all, a.Unmap())
}

func (r *Regulars) list() []netip.Addr {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.all)
}
