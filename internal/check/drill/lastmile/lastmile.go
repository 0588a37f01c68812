// Package lastmile puts real ports and lines between a drill's relays and its
// viewers, on one Linux machine. They act on packets, so congestion control
// meets them as it would in the field, on every transport.
//
// There are up to three network namespaces:
//
//	relays and sources --(a veth for each relay)--> access --(two TUN devices)--> homes
//
// A port is the kernel's token bucket on a relay's veth. Lines are applied by this
// process, as it copies packets between the TUN devices. Viewers run in homes, or
// in access if none of them has a line.
package lastmile

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"github.com/hitless/hitless/internal/check/drill/plan"
)

// The addresses are from 198.18.0.0/15, which RFC 2544 sets aside for benchmarks.
var (
	firstRelay = netip.MustParseAddr("198.18.0.1")
	gateway    = netip.MustParseAddr("198.18.255.254") // of access, on every veth
	plainHome  = netip.MustParseAddr("198.18.255.253") // of viewers who have no line
	lineHomes  = netip.MustParsePrefix("198.19.0.0/16")
)

// firstPort leaves each relay a port of its own, since relays listen on every address.
const firstPort = 5000

// Needed reports whether a plan has ports or lines.
func Needed(p *plan.Plan) bool { return p.Mesh.Port > 0 || p.HasLines() }

// Hosts returns each relay's HOST:PORT.
func Hosts(p *plan.Plan) (hosts []string) {
	for i := range p.Relays {
		hosts = append(hosts, fmt.Sprintf("%v:%d", relayAddr(i), firstPort+i))
	}
	return hosts
}

// Home returns the address that a viewer with a line must connect from.
func Home(viewer int) netip.Addr { return offset(lineHomes.Addr(), viewer+1) }

func relayAddr(i int) netip.Addr { return offset(firstRelay, i) }

func offset(a netip.Addr, by int) netip.Addr {
	bytes := a.As4()
	binary.BigEndian.PutUint32(bytes[:], binary.BigEndian.Uint32(bytes[:])+uint32(by))
	return netip.AddrFrom4(bytes)
}
