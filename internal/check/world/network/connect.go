package network

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"
)

// backlog is how many connections may wait to be accepted.
const backlog = 32768

type listener struct {
	host      *Host
	port      uint16
	file      int
	closed    bool
	queue     []*Conn
	acceptors waiter
	ignored   float64 // the share of SYNs, but for those of the exempt
	exempt    []netip.Addr
}

// Listen opens a TCP port.
func (h *Host) Listen(port uint16) (net.Listener, error) {
	h.n.mu.Lock()
	defer h.n.mu.Unlock()
	if h.listeners[port] != nil {
		return nil, opError("listen", syscall.EADDRINUSE)
	}
	l := &listener{host: h, port: port}
	var err error
	if l.file, err = h.openFile(l); err != nil {
		return nil, opError("listen", err)
	}
	l.acceptors.init(h.n)
	h.listeners[port] = l
	return l, nil
}

func (l *listener) Accept() (_ net.Conn, err error) {
	l.host.n.mu.Lock()
	defer l.host.n.mu.Unlock()
	for !l.closed && len(l.queue) == 0 {
		l.acceptors.wait()
	}
	if l.closed {
		return nil, opError("accept", net.ErrClosed)
	}
	c := l.queue[0]
	if c.file, err = l.host.openFile(c); err != nil {
		return nil, opError("accept", err)
	}
	l.host.work(TCPAccept, 1, c.far)
	return shift(&l.queue), nil
}

// AnswerSYNs is for socket.AnswerSYNs.
func (l *listener) AnswerSYNs(share float64, exempt []netip.Addr) {
	l.host.n.Change(func() { l.ignored, l.exempt = 1-share, exempt })
}

func (l *listener) Addr() net.Addr { return tcpAddr(l.host, l.port) }

func tcpAddr(h *Host, port uint16) net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(h.Addr, port))
}

func (l *listener) Close() error {
	l.host.n.Change(l.close)
	return nil
}

func (l *listener) close() {
	if l.closed {
		return
	}
	for _, c := range l.queue {
		c.abort(net.ErrClosed)
	}
	l.closed, l.queue = true, nil
	delete(l.host.listeners, l.port)
	l.host.closeFile(l.file)
	l.acceptors.Broadcast()
}

// Dial opens a TCP connection to an IP:PORT.
func (h *Host) Dial(ctx context.Context, _, addr string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, opError("dial", err)
	}
	h.n.mu.Lock()
	defer h.n.mu.Unlock()
	far := h.n.hosts[to.Addr()]
	if far == nil {
		return nil, opError("dial", syscall.EHOSTUNREACH)
	}
	if ctx.Err() != nil {
		return nil, opError("dial", ctx.Err())
	}
	c := newConn(h, far, h.freePort(), to.Port())
	if c.file, err = h.openFile(c); err != nil {
		return nil, opError("dial", err)
	}
	defer context.AfterFunc(ctx, func() { h.n.Change(c.writers.Broadcast) })()
	for c.sendSyn(h.n.now()); !c.established; c.writers.wait() {
		if err = c.err; err == nil {
			err = ctx.Err()
		}
		if err != nil {
			c.end(err)
			c.close()
			return nil, opError("dial", err)
		}
	}
	return c, nil
}

// sendSyn sends either end's first packet. Linux repeats it each second at first.
func (c *Conn) sendSyn(now time.Duration) {
	c.synAt = now
	c.transmit(&packet{tcpHeader: tcpHeader{syn: true}}, now)
	c.timeout.set(c.n, now+time.Second<<max(c.timeouts-4, 0))
}

func (h *Host) answerSyn(p *packet, now time.Duration) {
	caller, l := p.sender, h.listeners[p.toPort]
	switch {
	case !p.syn:
	case l == nil:
		h.send(&packet{to: p.from, tcpHeader: tcpHeader{receiver: caller, reset: true}}, now)
	case l.ignored > 0 && !slices.Contains(l.exempt, p.from.Addr) && h.n.random.Float64() < l.ignored:
	case len(l.queue) < backlog:
		c := caller.called
		if c == nil || c.listener != l {
			c = newConn(h, p.from, p.toPort, p.fromPort)
			c.peer, c.listener, caller.called = caller, l, c
		}
		c.sendSyn(now)
	}
}

// establish takes the answer to a connection's first packet.
func (c *Conn) establish(p *packet, now time.Duration) {
	c.established, c.peer, c.timeouts = true, p.sender, 0
	c.timeout.set(c.n, 0)
	c.timeTrip(now - c.synAt)
	switch l := c.listener; {
	case l == nil:
		c.writers.Broadcast()
	case l.closed:
		c.abort(net.ErrClosed)
	default:
		l.queue = append(l.queue, c)
		l.acceptors.Signal()
	}
}
