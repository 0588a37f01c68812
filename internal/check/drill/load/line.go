package load

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/proxy"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// slowBuffer is the receive buffer of a slow line. What waits there has crossed
// no real line yet, so it is kept small.
const slowBuffer = 16 << 10

// readTime bounds how long one read occupies a slow line.
const readTime = 20 * time.Millisecond

// line lies under the TCP connections of a source, or of a set of viewers. Its
// gate freezes them, as if their process were paused, and its context's end
// closes them, as if it had died.
type line struct {
	ctx  context.Context
	gate proxy.Gate
	rate atomic.Int64 // bits a second that each connection reads; 0 is unlimited
	slow bool         // it is, or will be, given a rate
}

// dialFunc opens a TCP connection.
type dialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// from returns how to dial over the line: from a Home, or else from a local address. Any of the three may be zero.
func (l *line) from(h Home, local net.IP) dialFunc {
	var dialer net.Dialer
	if local != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: local}
	}
	dial := h.Dial
	if dial == nil {
		dial = dialer.DialContext
	}
	if l == nil {
		return dial
	}
	if l.slow {
		dialer.Control = narrow
	}
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		if !l.gate.Pass(ctx) || l.ctx.Err() != nil {
			return nil, net.ErrClosed
		}
		raw, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		if sized, ok := raw.(interface{ SetReadBuffer(int) error }); ok && l.slow && h.Dial != nil {
			_ = sized.SetReadBuffer(slowBuffer)
		}
		return &conn{Conn: raw, line: l, release: context.AfterFunc(l.ctx, func() { raw.Close() })}, nil
	}
}

// narrow gives a socket a small buffer and ordinary segments, before it connects. With
// loopback's 64 KB segments, or a buffer that shrinks after its window was offered, TCP
// stalls for 200 ms at a time, and the line carries much less than its rate.
func narrow(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, slowBuffer)
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1460)
	})
}

type conn struct {
	net.Conn
	line    *line
	release func() bool
	free    time.Time // when the line has carried all that was read
}

func (c *conn) Read(b []byte) (int, error) {
	rate := scenario.Rate(c.line.rate.Load())
	if rate > 0 {
		// The first byte of a read waits for the last, so it takes little of the line's time.
		b = b[:min(len(b), slowBuffer/4, max(int(float64(rate)/8*readTime.Seconds()), 1))]
	}
	n, err := c.Conn.Read(b)
	if rate > 0 {
		// A sleep that overshoots a little is made up for by the next read.
		if floor := time.Now().Add(-2 * time.Millisecond); c.free.Before(floor) {
			c.free = floor
		}
		c.free = c.free.Add(rate.Time(n))
		plan.SleepUntil(c.line.ctx, c.free)
	}
	c.line.gate.Pass(c.line.ctx)
	return n, err
}

func (c *conn) Write(b []byte) (int, error) {
	if !c.line.gate.Pass(c.line.ctx) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}

// Close waits for the gate too, since a paused process closes nothing.
func (c *conn) Close() error {
	go func() {
		c.line.gate.Pass(c.line.ctx)
		c.release()
		c.Conn.Close()
	}()
	return nil
}
