package names

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// headStart is how long one of a relay's addresses has before the next is tried as well.
const headStart = 150 * time.Millisecond

// At returns hostPort with each of addrs for its host, or else just as it is.
func At(hostPort string, addrs []netip.Addr) (all []string) {
	if len(addrs) == 0 {
		return []string{hostPort}
	}
	_, port, _ := net.SplitHostPort(hostPort)
	for _, addr := range addrs {
		all = append(all, net.JoinHostPort(addr.String(), port))
	}
	return all
}

// Race returns the first connection to any of one relay's addresses, or else the first failure. It discards later ones.
func Race[C any](ctx context.Context, addrs []string, dial func(context.Context, string) (C, error), discard func(C)) (C, error) {
	if len(addrs) == 1 {
		return dial(ctx, addrs[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn C
		err  error
	}
	results, over := make(chan result), make(chan struct{})
	defer close(over)
	var first result
	for running := 0; len(addrs)+running > 0; {
		var next <-chan time.Time
		if len(addrs) > 0 {
			go func(addr string) {
				conn, err := dial(ctx, addr)
				select {
				case results <- result{conn, err}:
				case <-over:
					if err == nil {
						discard(conn)
					}
				}
			}(addrs[0])
			addrs, running, next = addrs[1:], running+1, time.After(headStart)
		}
		select {
		case <-next:
		case r := <-results:
			if running--; r.err == nil {
				return r.conn, nil
			}
			if first.err == nil {
				first = r
			}
		}
	}
	return first.conn, first.err
}

// DialTCP is Race for TCP.
func DialTCP(ctx context.Context, addrs []string, dial func(ctx context.Context, network, addr string) (net.Conn, error)) (net.Conn, error) {
	return Race(ctx, addrs, func(ctx context.Context, addr string) (net.Conn, error) { return dial(ctx, "tcp", addr) },
		func(late net.Conn) { _ = late.Close() })
}
