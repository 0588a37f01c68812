//go:build linux

package main

import (
	"bytes"
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	mss         = 1448 // as on Ethernet
	maxDatagram = 1472
)

// count is the traffic in one direction. Bytes leave out IP, TCP and UDP headers.
type count struct{ packets, bytes int }

// line carries one viewer's connection with a round trip of rtt.
type line struct {
	addr string
	udp  *net.UDPConn // where the viewer sends, on QUIC
	tcp  *net.TCPConn // the connection to the relay, otherwise

	mu       sync.Mutex
	up, down count // of datagrams
}

func newLine(relay, scheme string) *line {
	l := &line{addr: relay}
	if scheme == "tls" || scheme == "wss" {
		return l
	}
	l.udp = must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	l.addr = l.udp.LocalAddr().String()
	far := must(net.Dial("udp", relay))
	viewer := make(chan net.Addr, 1)
	viewerAddr := sync.OnceValue(func() net.Addr { return <-viewer })
	go delay(func(p []byte) (int, error) {
		n, from, err := l.udp.ReadFrom(p)
		select {
		case viewer <- from:
		default:
		}
		return n, err
	}, l.counted(&l.up, far.Write))
	go delay(far.Read, l.counted(&l.down, func(p []byte) (int, error) { return l.udp.WriteTo(p, viewerAddr()) }))
	return l
}

func (l *line) counted(c *count, write func([]byte) (int, error)) func([]byte) (int, error) {
	return func(p []byte) (int, error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if c.packets, c.bytes = c.packets+1, c.bytes+len(p); len(p) > maxDatagram {
			return len(p), nil
		}
		return write(p)
	}
}

// dial opens a TCP connection with the delay, which opening it takes too.
func (l *line) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	time.Sleep(rtt)
	far := must(l.dialDirect(ctx, network, addr))
	proxy := must(net.Listen("tcp", "127.0.0.1:0"))
	defer proxy.Close()
	viewer, near := must(net.Dial("tcp", proxy.Addr().String())), must(proxy.Accept())
	go delay(near.Read, far.Write)
	go delay(far.Read, near.Write)
	return viewer, nil
}

// dialDirect opens the TCP connection whose packets are counted.
func (l *line) dialDirect(ctx context.Context, network, addr string) (net.Conn, error) {
	dialer := net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { check(unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, mss)) })
	}}
	l.tcp = must(dialer.DialContext(ctx, network, addr)).(*net.TCPConn)
	return l.tcp, nil
}

// delay writes what it reads, half a round trip later.
func delay(read, write func([]byte) (int, error)) {
	type piece struct {
		data []byte
		due  time.Time
	}
	pieces := make(chan piece, 1024)
	defer close(pieces)
	go func() {
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			_, _ = write(p.data)
		}
	}()
	for buf := make([]byte, 64<<10); ; {
		n, err := read(buf)
		if err != nil {
			return
		}
		pieces <- piece{bytes.Clone(buf[:n]), time.Now().Add(rtt / 2)}
	}
}

func (l *line) counts() (up, down count) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if up, down = l.up, l.down; l.tcp != nil {
		check(must(l.tcp.SyscallConn()).Control(func(fd uintptr) {
			info := must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO))
			up, down = count{int(info.Segs_out), int(info.Bytes_sent)}, count{int(info.Segs_in), int(info.Bytes_received)}
		}))
	}
	return up, down
}

func (l *line) close() {
	if l.udp != nil {
		check(l.udp.Close())
	}
}
