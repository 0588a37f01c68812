package tsout

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"github.com/hitless/hitless/internal/clients/ingest"
	"github.com/hitless/hitless/internal/transport/socket"
)

// A Destination takes a programme's datagrams.
type Destination interface {
	// send takes some whole datagrams. An error ends the programme.
	send([]byte) error
	pace() pace
	receivers() int
	Close()
}

// A pace is how a destination takes the programme.
type pace struct {
	every time.Duration // how often to send
	burst time.Duration // the most that is made up for after a hold-up; the rest costs pictures
	held  time.Duration // how long a receiver holds a datagram, which it drops if the connection closes first
}

// Open opens a destination, whose forms are in docs/mpegts-out.md. passphrase is for an SRT URL that has none.
// Errors never quote a passphrase or a stream id.
func Open(output, passphrase string, log *slog.Logger) (Destination, error) {
	if strings.HasSuffix(output, ".ts") && !strings.Contains(output, "://") {
		return openFile(output)
	}
	u, query, err := ingest.ParseURL(output, "interface", "ttl")
	switch {
	case errors.Is(err, ingest.ErrNoURL), err == nil && u.Scheme == "rtp":
		return nil, errors.New("want srt://HOST:PORT, udp://HOST:PORT or a file that ends in .ts")
	case err != nil:
		return nil, err
	case u.Scheme == "udp":
		return openUDP(u.Host, query)
	}
	query.Set("passphrase", cmp.Or(query.Get("passphrase"), passphrase))
	return openSRT(u.Host, query, log)
}

type file struct{ f *os.File }

// openFile adds to a file, so that a restart wipes no recording. It first fills up a last packet that a full disk has cut short.
func openFile(name string) (Destination, error) {
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err == nil && info.Size()%packetSize > 0 {
		_, err = f.Write(paddingPacket[info.Size()%packetSize:])
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return file{f}, nil
}

func (f file) send(b []byte) error {
	_, err := f.f.Write(b)
	return err
}

// pace lets a disk stall, since a file has no decoder to overflow.
func (file) pace() pace     { return pace{every: 100 * time.Millisecond, burst: 20 * time.Second} }
func (file) receivers() int { return 1 }
func (f file) Close()       { f.f.Close() }

// udp's socket is not connected, so a receiver that is down costs no datagram after it returns.
type udp struct {
	port socket.Port
	to   netip.AddrPort
}

func openUDP(address string, query url.Values) (Destination, error) {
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
	} else if route, err := net.DialUDP("udp", nil, to); err != nil { // sending would not say so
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
	port, err := socket.NewPort(conn)
	return udp{port, netip.AddrPortFrom(to.AddrPort().Addr().Unmap(), to.AddrPort().Port())}, err
}

func (u udp) send(b []byte) error {
	const atOnce = 48 // the kernel cuts up at most 64 KiB
	for run := range slices.Chunk(b, atOnce*datagramSize) {
		u.port.Send(socket.Datagram{Bytes: run, Remote: u.to}, datagramSize)
	}
	return nil
}

// pace is slow because waking costs more than sending.
func (udp) pace() pace     { return pace{every: 20 * time.Millisecond, burst: liveBurst} }
func (udp) receivers() int { return 1 }
func (u udp) Close()       { u.port.Close() }
