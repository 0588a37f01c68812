package socket

import (
	"net"
	"net/netip"
)

// MostExempt is how many addresses AnswerSYNs takes.
const MostExempt = 384

// AnswerSYNs has a listener ignore all but a share of SYNs, and those from some addresses. The kernel does that only on Linux.
// Any other listener may do it itself.
func AnswerSYNs(l net.Listener, share float64, exempt []netip.Addr) {
	if own, ok := l.(interface{ AnswerSYNs(float64, []netip.Addr) }); ok {
		own.AnswerSYNs(share, exempt)
		return
	}
	WithFile(l, func(fd uintptr) { filterSYNs(fd, share, exempt) })
}
