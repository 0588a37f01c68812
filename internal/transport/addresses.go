package transport

import (
	"context"
	"net"
	"net/netip"

	"github.com/quic-go/quic-go"

	"github.com/hitless/hitless/internal/transport/names"
)

type addressesKey struct{}

// WithAddresses returns a context for a dial to the first of addrs that answers. The URL's host is then not looked up,
// but it is still the name that the certificate must have.
func WithAddresses(ctx context.Context, addrs []netip.Addr) context.Context {
	return context.WithValue(ctx, addressesKey{}, addrs)
}

func addressesOf(ctx context.Context) []netip.Addr {
	addrs, _ := ctx.Value(addressesKey{}).([]netip.Addr)
	return addrs
}

// udpAddresses returns where a dial on UDP goes, each as IP:PORT. On TCP a name can be left to NetDial.
func (t *target) udpAddresses(ctx context.Context) ([]string, error) {
	addrs := addressesOf(ctx)
	if addrs == nil {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip", t.url.Hostname())
		if err != nil {
			return nil, err
		}
		addrs = names.NewAnswer(found).All(true, 0)
	}
	return names.At(t.addr, addrs), nil
}

// raceQUIC returns the first answer from any of addrs. A relay that is busy has answered, and the caller decides when to ask again.
func raceQUIC(ctx context.Context, addrs []string, dial func(context.Context, net.Addr) (*quic.Conn, error)) (*quic.Conn, error) {
	type answer struct {
		conn    *quic.Conn
		refusal error
	}
	first, err := names.Race(ctx, addrs, func(ctx context.Context, addr string) (answer, error) {
		to, err := net.ResolveUDPAddr("udp", addr)
		if err != nil {
			return answer{}, err
		}
		conn, err := dial(ctx, to)
		if refusedAsBusy(err) {
			return answer{refusal: err}, nil
		}
		return answer{conn: conn}, err
	}, func(late answer) {
		if late.conn != nil {
			_ = late.conn.CloseWithError(0, "")
		}
	})
	if err != nil {
		return nil, err
	}
	return first.conn, first.refusal
}
