package tsout

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/time/rate"
)

// udp's socket is not connected, so a receiver that is down costs no datagram after it returns.
// The kernel cuts datagrams into fragments where the path needs that, as in a tunnel.
type udp struct {
	conn     *ipv4.PacketConn // whose batches are the same for IPv6
	to       *net.UDPAddr
	log      *slog.Logger
	warnings rate.Sometimes
	failing  atomic.Bool
}

func openUDP(address string, query url.Values, log *slog.Logger) (Destination, error) {
	to, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	if to.IP == nil || to.IP.IsUnspecified() || to.Port == 0 {
		return nil, errors.New("udp:// needs the receiver's host and port")
	}
	if len(query) > 0 && !to.IP.IsMulticast() {
		return nil, errors.New("interface= and ttl= are for a multicast group")
	}
	ttl, err := strconv.ParseUint(cmp.Or(query.Get("ttl"), "16"), 10, 8)
	if err != nil {
		return nil, errors.New("ttl= is from 0 to 255")
	}
	var device *net.Interface
	if name := query.Get("interface"); name != "" {
		if device, err = net.InterfaceByName(name); err != nil {
			return nil, fmt.Errorf("interface=%s: %w", name, err)
		}
	} else if route, err := net.DialUDP("udp", nil, to); err != nil {
		return nil, err
	} else {
		route.Close()
	}
	network := "udp6"
	if to.IP.To4() != nil {
		network = "udp4"
	}
	conn, err := net.ListenUDP(network, nil)
	if err != nil {
		return nil, err
	}
	if v4, v6 := ipv4.NewPacketConn(conn), ipv6.NewPacketConn(conn); to.IP.IsMulticast() && network == "udp4" {
		err = errors.Join(v4.SetMulticastTTL(int(ttl)), v4.SetMulticastInterface(device))
	} else if to.IP.IsMulticast() {
		err = errors.Join(v6.SetMulticastHopLimit(int(ttl)), v6.SetMulticastInterface(device))
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return &udp{conn: ipv4.NewPacketConn(conn), to: to, log: log, warnings: rate.Sometimes{Interval: warnEvery}}, nil
}

// send outlasts an error, since a route or a device may come back.
func (u *udp) send(b []byte) error {
	var batch []ipv4.Message
	for datagram := range slices.Chunk(b, datagramSize) {
		batch = append(batch, ipv4.Message{Buffers: [][]byte{datagram}, Addr: u.to})
	}
	for len(batch) > 0 {
		sent, err := u.conn.WriteBatch(batch, 0)
		if u.failing.Store(err != nil); err != nil {
			u.warnings.Do(func() { u.log.Warn("cannot send the output", "error", err) })
			break
		}
		batch = batch[sent:]
	}
	return nil
}

func (u *udp) receivers() int {
	if u.failing.Load() {
		return 0
	}
	return 1
}

// pace is slow because waking costs more than sending.
func (*udp) pace() pace { return pace{every: 20 * time.Millisecond, burst: liveBurst} }
func (u *udp) Close()   { u.conn.Close() }
