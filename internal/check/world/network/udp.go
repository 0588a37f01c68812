package network

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// datagramCost is what a datagram takes of a socket's buffer, beside its bytes.
const datagramCost = 768

// fullDatagram is the least that QUIC takes a path to carry.
const fullDatagram = 1200

// socket is one of UDP.
type socket struct {
	host   *Host
	port   uint16
	file   int
	closed bool
	used   time.Duration

	readers    waiter
	queue      []*packet
	held, room float64

	lastTo   netip.AddrPort
	lastAt   time.Duration
	lastFull bool
	greeted  map[netip.AddrPort]bool // by a QUIC server's hello; nil for a client's socket
}

// ListenPacket opens a UDP socket. Port 0 picks a free one.
func (h *Host) ListenPacket(port uint16) (net.PacketConn, error) {
	h.n.mu.Lock()
	defer h.n.mu.Unlock()
	s := &socket{host: h, port: port, room: 208 << 10}
	if port == 0 {
		s.port = h.freePort()
	} else if s.greeted = map[netip.AddrPort]bool{}; h.sockets[port] != nil {
		return nil, opError("listen", syscall.EADDRINUSE)
	}
	var err error
	if s.file, err = h.openFile(s); err != nil {
		return nil, opError("listen", err)
	}
	s.readers.init(h.n)
	h.sockets[s.port] = s
	return s, nil
}

func opError(op string, err error) error { return &net.OpError{Op: op, Err: err} }

func (s *socket) receive(p *packet, now time.Duration) {
	if s.held < s.room && !s.host.forgot(&s.used, now) {
		s.held += p.weight * float64(len(p.data)+datagramCost)
		s.queue = append(s.queue, p)
		s.readers.Signal()
	}
}

func (s *socket) ReadFrom(b []byte) (int, net.Addr, error) {
	s.host.n.mu.Lock()
	defer s.host.n.mu.Unlock()
	for ; !s.closed; s.readers.wait() {
		if s.readers.expired() {
			return 0, nil, opError("read", os.ErrDeadlineExceeded)
		}
		if len(s.queue) > 0 {
			p := shift(&s.queue)
			s.held -= p.weight * float64(len(p.data)+datagramCost)
			s.host.work(UDPRead, 1, p.from)
			return copy(b, p.data), net.UDPAddrFromAddrPort(netip.AddrPortFrom(p.from.Addr, p.fromPort)), nil
		}
	}
	return 0, nil, opError("read", net.ErrClosed)
}

// shift takes the first item off a queue.
func shift[T any](queue *[]T) T {
	first := (*queue)[0]
	if clear((*queue)[:1]); len(*queue) == 1 {
		*queue = (*queue)[:0] // which keeps its memory
	} else {
		*queue = (*queue)[1:]
	}
	return first
}

func (s *socket) WriteTo(b []byte, addr net.Addr) (int, error) {
	h, to := s.host, addr.(*net.UDPAddr).AddrPort()
	h.n.mu.Lock()
	defer h.n.mu.Unlock()
	if s.closed {
		return 0, opError("write", net.ErrClosed)
	}
	now, far := h.n.now(), h.n.hosts[to.Addr().Unmap()]
	if h.forgot(&s.used, now) {
		delete(h.sockets, s.port)
		s.port, s.used = h.freePort(), now
		h.sockets[s.port] = s
	}
	inRun := to == s.lastTo && now == s.lastAt
	if h.work(UDPByte, len(b), far); !inRun {
		h.work(UDPWrite, 1, far)
	}
	inRun = inRun && s.lastFull // only the last of a run may be short
	s.lastTo, s.lastAt, s.lastFull = to, now, len(b) >= fullDatagram && b[0]&0x80 == 0
	if s.greeted != nil && isQUICHello(b) && !s.greeted[to] {
		s.greeted[to] = true
		h.work(QUICHandshake, 1, far)
	}
	if !h.NoUDP {
		h.send(&packet{to: far, fromPort: s.port, toPort: to.Port(), data: bytes.Clone(b), inRun: inRun}, now)
	}
	return len(b), nil
}

// isQUICHello reports whether a datagram begins with an Initial packet, and is padded as a refusal is not.
func isQUICHello(b []byte) bool { return len(b) >= fullDatagram && b[0]&0xb0 == 0x80 }

func (s *socket) Close() error {
	s.host.n.Change(s.close)
	return nil
}

func (s *socket) close() {
	if !s.closed {
		s.closed, s.queue = true, nil
		delete(s.host.sockets, s.port)
		s.host.closeFile(s.file)
		s.readers.Broadcast()
	}
}

func (s *socket) LocalAddr() (addr net.Addr) {
	s.host.n.Change(func() { addr = net.UDPAddrFromAddrPort(netip.AddrPortFrom(s.host.Addr, s.port)) })
	return addr
}

// SetReadBuffer grants twice what is asked, as Linux does.
func (s *socket) SetReadBuffer(size int) error {
	s.host.n.Change(func() { s.room = 2 * float64(size) })
	return nil
}

func (s *socket) SetReadDeadline(t time.Time) error { return s.readers.setDeadline(t) }
func (s *socket) SetDeadline(t time.Time) error     { return s.readers.setDeadline(t) }

// A write never waits.
func (*socket) SetWriteDeadline(time.Time) error { return nil }
func (*socket) SetWriteBuffer(int) error         { return nil }
