package network

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

const (
	// buffer is the most that either end of a connection holds.
	buffer = 6 << 20
	// writeChunk is how much is taken each time that a writer is found to be under its limit.
	writeChunk = 64 << 10
	// tlsHandshake is the first byte from a TLS server that has not refused.
	tlsHandshake = 0x16
)

// Conn is one end of a TCP connection. It is its own socket.Stack.
type Conn struct {
	n             *Network
	host, far     *Host
	port, farPort uint16
	file          int
	used          time.Duration

	listener    *listener // nil at the end that dialled
	called      *Conn     // the other end, from when its host has answered
	peer        *Conn     // and from when this end knows it
	synAt       time.Duration
	established bool
	closed      bool  // by its process
	abrupt      bool  // closing it will reset it
	err         error // once it is set, the host has forgotten the connection

	readers, writers waiter
	sending
	receiving
}

// tcpHeader names the two ends by pointer, so hosts need no tables of connections.
type tcpHeader struct {
	sender, receiver *Conn // a first packet has no receiver
	syn, reset, poll bool  // poll asks for an acknowledgement
	segment          *segment
	stamp

	ack, window int64 // the next byte that is wanted, and the first for which there is no room
	// sack, if any segment has come out of order, is how many have come. It acknowledges those whose arrival is no later.
	sack int64
}

func newConn(host, far *Host, port, farPort uint16) *Conn {
	c := &Conn{n: host.n, host: host, far: far, port: port, farPort: farPort}
	c.mss = min(host.MTU, far.MTU) - 52
	c.maxUnsent, c.cwnd, c.room, c.chatty = buffer, firstWindow*c.mss, buffer, true
	c.timeout.ring, c.pacer.ring, c.delayedAck.ring = c.timedOut, c.push, c.acknowledge
	c.readers.init(c.n)
	c.writers.init(c.n)
	return c
}

// transmit completes a packet with this end's acknowledgement, and sends it.
func (c *Conn) transmit(p *packet, now time.Duration) {
	p.to, p.fromPort, p.toPort, p.sender, p.receiver = c.far, c.port, c.farPort, c, c.peer
	c.offered, c.unanswered = max(c.offered, c.received+int64(c.room-c.unread)), 0
	if p.ack, p.window = c.received, c.offered; len(c.early) > 0 {
		p.sack = c.arrivals
	}
	if c.delayedAck.set(c.n, 0); !c.host.forgot(&c.used, now) {
		c.host.send(p, now)
	}
}

func (c *Conn) end(err error) {
	if c.err == nil {
		c.err, c.unsent, c.flight = err, nil, nil
		c.timeout.due, c.pacer.due, c.delayedAck.due = 0, 0, 0
		c.readers.Broadcast()
		c.writers.Broadcast()
	}
}

func (c *Conn) abort(err error) {
	c.transmit(&packet{tcpHeader: tcpHeader{reset: true}}, c.n.now())
	c.end(err)
}

// cannotRead returns why a reader that finds no bytes should not wait.
func (c *Conn) cannotRead() error {
	switch {
	case c.closed:
		return opError("read", net.ErrClosed)
	case c.readers.expired():
		return opError("read", os.ErrDeadlineExceeded)
	case c.finished:
		return io.EOF
	case c.err != nil:
		return opError("read", c.err)
	}
	return nil
}

func (c *Conn) Read(b []byte) (int, error) {
	c.n.mu.Lock()
	defer c.n.mu.Unlock()
	for ; c.unread == 0 || c.closed || c.readers.expired(); c.readers.wait() {
		if err := c.cannotRead(); err != nil {
			return 0, err
		}
	}
	n := c.take(b)
	if c.host.work(TCPByte, n, c.far); c.unread == 0 {
		c.host.work(TCPRead, 1, c.far)
	}
	return n, nil
}

// PeekByte implements socket.Stack.
func (c *Conn) PeekByte() (int, error) {
	c.n.mu.Lock()
	defer c.n.mu.Unlock()
	switch {
	case c.unread > 0 || c.finished:
		return min(c.unread, 1), nil
	case c.err != nil:
		return 0, c.err
	}
	return 0, syscall.EAGAIN
}

func (c *Conn) cannotWrite() error {
	switch {
	case c.closed:
		return opError("write", net.ErrClosed)
	case c.err != nil || c.finishing:
		return opError("write", syscall.EPIPE)
	case c.writers.expired():
		return opError("write", os.ErrDeadlineExceeded)
	}
	return nil
}

func (c *Conn) Write(b []byte) (n int, err error) {
	c.n.mu.Lock()
	defer c.n.mu.Unlock()
	for err = c.cannotWrite(); err == nil; err = c.awaitRoom() {
		if n += c.write(b[n:]); n == len(b) {
			break
		}
	}
	return n, err
}

// WriteNow implements socket.Stack.
func (c *Conn) WriteNow(b []byte) int {
	c.n.mu.Lock()
	defer c.n.mu.Unlock()
	if c.err != nil || c.finishing {
		return 0
	}
	return c.write(b)
}

func (c *Conn) write(b []byte) (n int) {
	now := c.n.now()
	if c.listener != nil && c.next == 0 && len(c.unsent) == 0 && len(b) > 0 && b[0] == tlsHandshake {
		c.host.work(TLSHandshake, 1, c.far)
	}
	c.chatty = c.chatty || now-c.heardAt < ackDelay
	for n < len(b) && len(c.unsent) < c.maxUnsent {
		chunk := b[n:min(n+writeChunk, len(b))]
		c.unsent, n = append(c.unsent, chunk...), n+len(chunk)
		c.push(now)
	}
	c.host.work(TCPWrite, 1, c.far)
	c.host.work(TCPByte, n, c.far)
	return n
}

// AwaitRoom implements socket.Stack.
func (c *Conn) AwaitRoom() error {
	c.n.mu.Lock()
	defer c.n.mu.Unlock()
	return c.awaitRoom()
}

func (c *Conn) hasRoom() bool { return 2*len(c.unsent) < c.maxUnsent }

func (c *Conn) awaitRoom() error {
	for !c.hasRoom() && c.cannotWrite() == nil {
		c.writers.wait()
	}
	return c.cannotWrite()
}

// Unsent implements socket.Stack.
func (c *Conn) Unsent() (n int) {
	c.n.Change(func() { n = len(c.unsent) })
	return n
}

// LimitUnsent implements socket.Stack.
func (c *Conn) LimitUnsent(n int) { c.n.Change(func() { c.maxUnsent = n }) }

// Gather implements socket.Stack.
func (c *Conn) Gather(on bool) {
	c.n.Change(func() {
		c.gathering = on
		c.push(c.n.now())
	})
}

// FileUse implements socket.Stack.
func (c *Conn) FileUse() float64 { return float64(c.file) / float64(c.host.MaxFiles) }

// SetReadBuffer grants twice what is asked, as Linux does.
func (c *Conn) SetReadBuffer(size int) error {
	c.n.Change(func() { c.room, c.offered = 2*size, 0 })
	return nil
}

// SetLinger has Close reset the connection, if it is given 0.
func (c *Conn) SetLinger(seconds int) error {
	c.n.Change(func() { c.abrupt = seconds == 0 })
	return nil
}

// CloseWrite ends the stream to the peer.
func (c *Conn) CloseWrite() error {
	c.n.Change(c.finish)
	return nil
}

func (c *Conn) finish() {
	c.finishing = true
	c.push(c.n.now())
}

// Close resets the connection if bytes are unread, and otherwise goes on to send what was written.
func (c *Conn) Close() error {
	c.n.Change(c.close)
	return nil
}

func (c *Conn) close() {
	if c.closed {
		return
	}
	c.closed = true
	c.host.closeFile(c.file)
	c.readers.Broadcast()
	c.writers.Broadcast()
	if c.err == nil && (c.abrupt || c.unread > 0 || c.host.off) {
		c.abort(net.ErrClosed)
	}
	c.finish()
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return tcpAddr(c.host, c.port) }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return tcpAddr(c.far, c.farPort) }

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.readers.setDeadline(t) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.writers.setDeadline(t) }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}
