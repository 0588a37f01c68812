package main

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"
)

// line is one viewer's way to the relay.
type line struct {
	addr     string // to dial
	tcp      atomic.Pointer[net.TCPConn]
	up, down atomic.Int64 // UDP packets
}

// packets returns how many have gone each way so far.
func (l *line) packets() (down, up int64) {
	if conn := l.tcp.Load(); conn != nil {
		return segments(conn)
	}
	return l.down.Load(), l.up.Load()
}

func (l *line) dialTCP(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := (&net.Dialer{Control: ordinarySegments}).DialContext(ctx, network, addr)
	if tcp, ok := conn.(*net.TCPConn); ok {
		l.tcp.Store(tcp)
	}
	return conn, err
}

// forwardUDP puts a forwarder between the viewer and the relay.
func (l *line) forwardUDP(ctx context.Context) error {
	near, err := new(net.ListenConfig).ListenPacket(ctx, "udp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = near.Close() })
	far, err := new(net.Dialer).DialContext(ctx, "udp", l.addr)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = far.Close() })
	l.addr = near.LocalAddr().String()
	var viewer atomic.Value
	go carry(&l.up, 0, func(b []byte) (int, error) {
		n, from, err := near.ReadFrom(b)
		if err == nil {
			viewer.Store(from)
		}
		return n, err
	}, far.Write)
	go carry(&l.down, *rate, far.Read, func(b []byte) (int, error) { return near.WriteTo(b, viewer.Load().(net.Addr)) })
	return nil
}

// carry moves packets one way until read fails.
func carry(count *atomic.Int64, rate float64, read, write func([]byte) (int, error)) {
	type packet struct {
		data []byte
		due  time.Time
	}
	queue := make(chan packet, 1<<12)
	defer close(queue)
	go func() {
		for p := range queue {
			time.Sleep(time.Until(p.due))
			_, _ = write(p.data) // one more loss
		}
	}()
	var free time.Time
	for {
		b := make([]byte, 1500)
		n, err := read(b)
		if err != nil {
			return
		}
		count.Add(1)
		wait := max(time.Until(free), 0)
		if rand.Float64() < *loss || wait > *buffer {
			continue
		}
		if rate > 0 {
			wait += time.Duration(8 * float64(n) / rate * float64(time.Second))
		}
		free = time.Now().Add(wait)
		queue <- packet{b[:n], free.Add(*rtt / 2)}
	}
}
