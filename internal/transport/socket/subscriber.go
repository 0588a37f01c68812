package socket

import "net/netip"

// Subscriber returns the addresses that count as one caller with this one: itself in IPv4, and its /56 in IPv6.
func Subscriber(address netip.Addr) netip.Prefix {
	address = address.Unmap()
	network, _ := address.Prefix(min(address.BitLen(), 56))
	return network
}
