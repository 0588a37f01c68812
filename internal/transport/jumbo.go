package transport

import (
	"net"
	"slices"

	"github.com/hitless/hitless/internal/transport/quic/state"
)

// quic-go takes no packet over 1,452 bytes, so on a network with jumbo frames QUIC would need six times as many as TCP. A viewer
// whose socket splits a larger datagram says so in its hello. The relay then tries such datagrams, but only on a private network.

// jumboToken is an ALPN token that no server selects.
const jumboToken = "hitless-jumbo"

// hasJumboFrames reports whether this machine has a private address on a link that carries them.
func hasJumboFrames() bool {
	const headers = 48
	links, _ := net.Interfaces()
	return slices.ContainsFunc(links, func(link net.Interface) bool {
		addrs, _ := link.Addrs()
		return link.MTU >= state.JumboSize+headers && slices.ContainsFunc(addrs, func(a net.Addr) bool {
			ip, ok := a.(*net.IPNet)
			return ok && ip.IP.IsPrivate()
		})
	})
}
