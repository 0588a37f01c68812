// Package socket adapts a TCP connection for fan-out. It sits under TLS, gathers
// records into large writes that never block, and holds a buffer, in either
// direction, only while there are bytes in it. UDP does as much for QUIC's sockets.
package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hitless/hitless/internal/transport/ledger"
)

// MaxUnsent is how much a sender should leave waiting in the kernel, where bytes
// cannot be taken back when they go stale.
const MaxUnsent = 128 << 10

// MaxWrite is the most payload to queue for one Flush. With its headers it just
// fits the two 45-packet bundles that the kernel makes of it on Ethernet. A third
// bundle for a few more bytes would cost nearly as much as a full one.
const MaxWrite = 126 << 10

const (
	smallBuffer = 4 << 10
	largeBuffer = MaxUnsent
	maxQueued   = 2 * MaxUnsent
)

// ErrBacklog reports a peer that keeps asking for replies and does not read them.
var ErrBacklog = errors.New("the peer is not reading")

var buffers = sync.Pool{New: func() any { return new([largeBuffer]byte) }}

// Conn is a net.Conn whose writes pass straight through until Cork is called.
type Conn struct {
	net.Conn
	stack Stack
	// Account, if set before the first read, counts what is read, and ends with the connection.
	Account *ledger.Account

	client net.Addr // for which a balancer has made the connection, if one has

	gathering atomic.Bool

	// Owned by the one reader.
	in      *[largeBuffer]byte // nil unless unread has bytes
	held    *[smallBuffer]byte // fillBlocking's
	unread  []byte
	emptied bool // see the method
	hurried bool // Read must not ask the kernel for more

	mu       sync.Mutex
	corked   bool
	draining bool               // Drain is writing bytes that precede queued
	taken    int                // the memory of those bytes
	out      *[largeBuffer]byte // the pooled buffer that queued started in, or nil
	queued   []byte
	written  uint64
	unsent   int // at the last reading, and all that has been queued since
}

// New wraps c.
func New(c net.Conn) *Conn { return &Conn{Conn: c, stack: StackOf(c)} }

// Adopt wraps c if it has a Stack. Any other connection would gain nothing.
func Adopt(c net.Conn) net.Conn {
	if s := New(c); s.stack != (opaque{}) {
		return s
	}
	return c
}

// SyscallConn gives access to the socket. There is none for a connection that
// wraps one, since the wrapper would be bypassed.
func (c *Conn) SyscallConn() (syscall.RawConn, error) {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// Peek waits for the next byte and returns it without consuming it.
func (c *Conn) Peek() (byte, error) {
	for len(c.unread) == 0 {
		if err := c.fill(); err != nil {
			return 0, err
		}
		// A reader that stops after a few bytes must not keep a large buffer.
		if c.Account.Read(len(c.unread)) && c.in != nil {
			unread := slices.Clone(c.unread)
			c.releaseIn()
			c.unread = unread
		}
	}
	return c.unread[0], nil
}

// Close closes the connection and its account.
func (c *Conn) Close() error {
	c.Account.Close()
	return c.Conn.Close()
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.hurried && len(c.unread) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	if _, err := c.Peek(); err != nil {
		return 0, err
	}
	if c.Account.Paced() {
		p = p[:min(len(p), len(c.unread), ledger.MaxStep)]
		c.Account.Await(len(p))
	}
	n := copy(p, c.unread)
	if c.unread = c.unread[n:]; len(c.unread) == 0 {
		c.releaseIn()
	}
	return n, nil
}

// ReadNow reads from secure, which reads from c, only as far as c has already taken bytes from the kernel.
// It returns 0 and nil at their end. TLS keeps a record that a deadline cuts short, and goes on with it later.
func (c *Conn) ReadNow(secure io.Reader, p []byte) (int, error) {
	c.hurried = true
	n, err := secure.Read(p)
	if c.hurried = false; errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	return n, err
}

// Emptied reports whether a read has taken all that the socket held, since the last call. It is for the one reader.
func (c *Conn) Emptied() (emptied bool) {
	emptied, c.emptied = c.emptied, false
	return emptied
}

// fillBlocking holds a buffer while it waits, so it is for connections that
// cannot be polled.
func (c *Conn) fillBlocking() error {
	if c.held == nil {
		c.held = new([smallBuffer]byte)
	}
	n, err := c.Conn.Read(c.held[:])
	c.emptied = c.emptied || n < len(c.held)
	if c.unread = c.held[:n]; n > 0 {
		return nil
	}
	return err
}

func (c *Conn) releaseIn() {
	if c.in != nil {
		buffers.Put(c.in)
	}
	c.in, c.unread = nil, nil
}

// Cork makes every later Write queue its bytes for Flush or Drain.
func (c *Conn) Cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corked = true
	c.stack.LimitUnsent(MaxUnsent)
}

func (c *Conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if c.written += uint64(len(p)); !c.corked {
		c.mu.Unlock()
		return c.Conn.Write(p)
	}
	defer c.mu.Unlock()
	if len(c.queued)+len(p) > maxQueued {
		return 0, ErrBacklog
	}
	// A few bytes that will wait behind a backlog do not deserve a large buffer.
	if c.queued == nil && !c.draining {
		c.out = buffers.Get().(*[largeBuffer]byte)
		c.queued = c.out[:0]
	}
	c.unsent += len(p)
	before := cap(c.queued)
	if c.queued = append(c.queued, p...); c.draining && cap(c.queued) != before {
		c.Account.Unsent(c.taken + cap(c.queued))
	}
	return len(p), nil
}

// LimitUnsent makes a write wait while the kernel holds MaxUnsent, so one that succeeds has nearly all gone.
func (c *Conn) LimitUnsent() { c.stack.LimitUnsent(MaxUnsent) }

// Written is the number of bytes that have been given to Write.
func (c *Conn) Written() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.written
}

// Queued is the number of bytes that wait for Flush.
func (c *Conn) Queued() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.queued)
}

// Flush gives the kernel what it will take now, and reports whether that was
// everything. If not, the caller must see that Drain runs; errors surface there.
func (c *Conn) Flush() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.flush()
}

func (c *Conn) flush() bool {
	if c.draining {
		return false
	}
	if len(c.queued) == 0 {
		return true
	}
	rest := c.queued[c.stack.WriteNow(c.queued):]
	// The rest may wait for as long as the peer likes, so it gets a buffer of its
	// own size.
	c.queued = append([]byte(nil), rest...)
	if c.out != nil {
		buffers.Put(c.out)
		c.out = nil
	}
	return len(c.queued) == 0
}

// Drain blocks until what is queued has been written and the kernel holds fewer
// than unsent bytes that it has not sent. Only one Drain may run at a time.
func (c *Conn) Drain(unsent int) error {
	c.mu.Lock()
	rest := c.queued
	c.queued, c.out, c.draining, c.taken = nil, nil, true, cap(rest)
	c.Account.Unsent(c.taken)
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		c.draining = false
		c.Account.Unsent(0)
		c.mu.Unlock()
	}()
	if len(rest) > 0 {
		if _, err := c.Conn.Write(rest); err != nil {
			return err
		}
	}
	if 2*unsent < MaxUnsent {
		c.stack.LimitUnsent(2 * unsent)
		defer c.stack.LimitUnsent(MaxUnsent)
	}
	return c.stack.AwaitRoom()
}

// Unsent is the number of bytes that the kernel has accepted and not yet sent.
func (c *Conn) Unsent() int { return c.UnsentAtMost(0) }

// UnsentAtMost returns Unsent, or a bound on it that is less than enough, which saves a system call.
func (c *Conn) UnsentAtMost(enough int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unsent < enough {
		return c.unsent
	}
	n := c.stack.Unsent()
	if c.unsent = n + len(c.queued); c.draining {
		c.unsent += c.taken
	}
	return n
}

// Send writes p to secure, which writes to c, and returns when the kernel has it all. It is
// for a Conn that is not corked and has one writer. The records share a system call,
// and one that need not wait keeps its thread's core.
func (c *Conn) Send(secure io.Writer, p []byte) error {
	for {
		part := p[:min(len(p), MaxWrite)]
		if err := c.Batch(func() error { _, err := secure.Write(part); return err }); err != nil || len(part) == len(p) {
			return err
		}
		p = p[len(part):]
	}
}

// Stage is Send, but leaves the records for the next Send, even of nothing. Together they may be MaxWrite at most.
func (c *Conn) Stage(secure io.Writer, p []byte) error {
	c.hold()
	_, err := secure.Write(p)
	return err
}

func (c *Conn) hold() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corked = true
}

// Batch is Send for whatever write writes to c, which is MaxWrite at most.
func (c *Conn) Batch(write func() error) error {
	c.hold()
	if err := write(); err != nil {
		return err
	}
	for rest := c.uncork(); len(rest) > 0; rest = c.uncork() {
		if _, err := c.Conn.Write(rest); err != nil {
			return err
		}
	}
	return nil
}

// uncork flushes, and hands over what the kernel would not take. If there is any, c stays
// corked, so that a record from TLS's reader cannot overtake it.
func (c *Conn) uncork() (rest []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corked = !c.flush()
	rest, c.queued = c.queued, nil
	return rest
}

// CloseWrite tells the peer that nothing more will be written.
func (c *Conn) CloseWrite() error {
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return c.Close()
}

// Abort closes the connection and drops what the kernel has not sent.
func (c *Conn) Abort() {
	if tcp, ok := c.Conn.(interface{ SetLinger(seconds int) error }); ok {
		_ = tcp.SetLinger(0)
	}
	_ = c.Close()
}
