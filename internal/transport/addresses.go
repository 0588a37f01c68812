package transport

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/quic-go/quic-go"
)

// headStart is how long one of a name's addresses has before the next is tried as well. On UDP a dead one says nothing.
const headStart = 150 * time.Millisecond

// resolve returns all the addresses of a HOST:PORT.
func resolve(ctx context.Context, addr string) ([]net.Addr, error) {
	host, service, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "udp", service)
	if err != nil {
		return nil, err
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	var four, six []net.Addr // relays listen on IPv4 more often
	for _, ip := range ips {
		addr := net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip.Unmap(), uint16(port)))
		if ip.Unmap().Is4() {
			four = append(four, addr)
		} else {
			six = append(six, addr)
		}
	}
	return append(four, six...), err
}

// dialFirst returns the first answer from any of some addresses, or else the first failure.
func dialFirst(ctx context.Context, addrs []net.Addr, dial func(context.Context, net.Addr) (*quic.Conn, error)) (*quic.Conn, error) {
	if len(addrs) == 1 {
		return dial(ctx, addrs[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn *quic.Conn
		err  error
	}
	results, over := make(chan result), make(chan struct{})
	defer close(over)
	var first error
	for running := 0; len(addrs)+running > 0; {
		var next <-chan time.Time
		if len(addrs) > 0 {
			go func(addr net.Addr) {
				conn, err := dial(ctx, addr)
				select {
				case results <- result{conn, err}:
				case <-over:
					if err == nil {
						_ = conn.CloseWithError(0, "")
					}
				}
			}(addrs[0])
			addrs, running, next = addrs[1:], running+1, time.After(headStart)
		}
		select {
		case <-next:
		case r := <-results:
			// A relay that is busy has answered, and the caller decides when to ask again.
			if running--; r.err == nil || refusedAsBusy(r.err) {
				return r.conn, r.err
			}
			if first == nil {
				first = r.err
			}
		}
	}
	return nil, first
}
