package names

import (
	"net/netip"
	"slices"
)

// Answer is a name's addresses, in the resolver's order, which puts a family that has no route last. It is read-only.
type Answer []netip.Addr

// NewAnswer returns addrs without repeats, and with IPv4 in its own form.
func NewAnswer(addrs []netip.Addr) (a Answer) {
	for _, addr := range addrs {
		if addr = addr.Unmap(); !slices.Contains(a, addr) {
			a = append(a, addr)
		}
	}
	return a
}

// same ignores a server's rotation.
func (a Answer) same(b Answer) bool {
	return slices.EqualFunc(a.Relays(false), b.Relays(false), slices.Equal)
}

// Relays returns the addresses of each relay behind the name: its own, and then any of the other family to fall back on.
// Nothing says which IPv4 and IPv6 addresses belong together, so they are paired in numerical order.
//
// On UDP, IPv4 comes first. Relays listen there more often, and a port where nobody does says nothing.
func (a Answer) Relays(udp bool) (relays [][]netip.Addr) {
	var first, second []netip.Addr
	for _, addr := range slices.SortedFunc(slices.Values(a), netip.Addr.Compare) {
		if addr.Is4() == (udp || a[0].Is4()) {
			first = append(first, addr)
		} else {
			second = append(second, addr)
		}
	}
	for i := range max(len(first), len(second)) {
		own, other := first, second
		if i >= len(first) {
			own, other = second, first
		}
		relay := []netip.Addr{own[i]}
		if len(other) > 0 {
			relay = append(relay, other[i%len(other)])
		}
		relays = append(relays, relay)
	}
	return relays
}

// All returns every address, for a name that stands for one relay. Each try begins at another, since the
// kernel of a relay that hangs still takes connections.
func (a Answer) All(udp bool, try int) []netip.Addr {
	relays := a.Relays(udp)
	first := slices.IndexFunc(relays, func(relay []netip.Addr) bool { return slices.Contains(relay, a[0]) })
	from := (first + try) % len(relays)
	return NewAnswer(slices.Concat(slices.Concat(relays[from:], relays[:from])...))
}
