package socket

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// receiveAtOnce is how many datagrams one system call of a Port returns.
	receiveAtOnce = 128
	// portBuffer is what a Port asks the kernel to queue, each way.
	portBuffer = 7 << 20
	// controlSize holds a datagram's mark, its local address in both families, and its size.
	controlSize = 128
)

// kernelPort receives and sends many datagrams with each system call. None of those waits, so they bypass the scheduler.
type kernelPort struct {
	file  *os.File
	raw   syscall.RawConn
	bell  *doorbell
	full  sync.Mutex // held by the one sender that waits in the kernel
	ipv4  bool
	noGSO atomic.Bool

	// The rest is Receive's.
	look    func(epoll uintptr) bool // these two are made once, to save allocating them
	receive func(fd uintptr)
	epoll   uintptr // to arm if nothing has come, or 0
	count   int
	headers [receiveAtOnce]struct {
		unix.Msghdr
		size uint32
	}
	slots [receiveAtOnce]envelope
	in    [receiveAtOnce]Datagram
	data  *[receiveAtOnce][maxDatagram]byte
}

// envelope is what a message's header points to.
type envelope struct {
	vector  unix.Iovec
	control [controlSize]byte
	address unix.RawSockaddrInet6
}

func (e *envelope) header(data []byte) unix.Msghdr {
	e.vector.Base = unsafe.SliceData(data)
	e.vector.SetLen(len(data))
	return unix.Msghdr{Name: (*byte)(unsafe.Pointer(&e.address)), Namelen: unix.SizeofSockaddrInet6, Iov: &e.vector, Iovlen: 1, Control: &e.control[0]}
}

// NewPort returns a Port that takes the place of conn. An option that the kernel refuses costs only speed.
func NewPort(conn net.PacketConn) (Port, error) {
	udp, ok := conn.(*net.UDPConn)
	if !ok {
		return &plainPort{PacketConn: conn}, nil
	}
	p := &kernelPort{data: new([receiveAtOnce][maxDatagram]byte), count: receiveAtOnce}
	if err := p.takeOver(udp); err != nil {
		return nil, err
	}
	p.receive = p.recvmmsg
	p.look = func(epoll uintptr) bool {
		p.epoll = epoll
		p.bell.answer(epoll)
		return p.raw.Control(p.receive) != nil || p.count > 0
	}
	_ = p.raw.Control(func(fd uintptr) {
		set := func(level, option, value int) { _ = unix.SetsockoptInt(int(fd), level, option, value) }
		family, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DOMAIN)
		_, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_SEGMENT)
		p.ipv4 = family == unix.AF_INET
		p.noGSO.Store(err != nil)
		for _, option := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF, unix.SO_RCVBUFFORCE, unix.SO_SNDBUFFORCE} {
			set(unix.SOL_SOCKET, option, portBuffer)
		}
		set(unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
		set(unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
		set(unix.IPPROTO_IP, unix.IP_RECVTOS, 1)
		set(unix.IPPROTO_IPV6, unix.IPV6_RECVTCLASS, 1)
		if udp.LocalAddr().(*net.UDPAddr).IP.IsUnspecified() {
			set(unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
			set(unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
		}
	})
	return p, nil
}

// takeOver moves the socket to a file that Go's poller does not watch, since it blocks.
func (p *kernelPort) takeOver(udp *net.UDPConn) error {
	defer udp.Close()
	socket, err := -1, net.ErrClosed
	WithFile(udp, func(fd uintptr) { socket, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	_ = unix.SetNonblock(socket, false)
	p.file = os.NewFile(uintptr(socket), "udp")
	p.raw, _ = p.file.SyscallConn()
	p.bell, err = newDoorbell(socket)
	return err
}

func (p *kernelPort) SetReadDeadline(t time.Time) error { return p.bell.setDeadline(t) }

func (p *kernelPort) Close() error { return errors.Join(p.bell.file.Close(), p.file.Close()) }

func (p *kernelPort) recvmmsg(fd uintptr) {
	for i := range p.count {
		p.headers[i].Msghdr = p.slots[i].header(p.data[i][:])
		p.headers[i].SetControllen(controlSize)
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&p.headers)), receiveAtOnce, unix.MSG_DONTWAIT, 0, 0)
	if p.count = 0; errno == 0 {
		p.count = int(n)
	} else if p.epoll != 0 && !p.bell.armed {
		p.bell.arm(p.epoll, fd)
	}
}

func (p *kernelPort) Receive() ([]Datagram, bool, error) {
	p.bell.rest(p.count, p.count < receiveAtOnce)
	err := p.bell.raw.Read(p.look)
	if errors.Is(err, os.ErrDeadlineExceeded) { // package os has not looked
		p.epoll = 0
		err = p.raw.Control(p.receive)
	}
	if err != nil {
		return nil, false, net.ErrClosed
	}
	for i := range p.count {
		p.in[i] = Datagram{Bytes: p.data[i][:p.headers[i].size], Remote: p.slots[i].remote()}
		readControl(&p.in[i], p.slots[i].control[:p.headers[i].Controllen])
	}
	return p.in[:p.count], p.count == receiveAtOnce, nil
}

func (e *envelope) port() []byte { return (*[2]byte)(unsafe.Pointer(&e.address.Port))[:] }

func (e *envelope) asIPv4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&e.address))
}

func (e *envelope) remote() netip.AddrPort {
	addr := netip.AddrFrom16(e.address.Addr).Unmap()
	if e.address.Family == unix.AF_INET {
		addr = netip.AddrFrom4(e.asIPv4().Addr)
	} else if e.address.Scope_id != 0 {
		addr = addr.WithZone(strconv.Itoa(int(e.address.Scope_id)))
	}
	return netip.AddrPortFrom(addr, binary.BigEndian.Uint16(e.port()))
}

func (e *envelope) setRemote(to netip.AddrPort, ipv4 bool) {
	if ipv4 {
		*e.asIPv4() = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: to.Addr().As4()}
	} else {
		e.address = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: to.Addr().As16()}
	}
	if zone := to.Addr().Zone(); zone != "" {
		index, _ := strconv.Atoi(zone)
		e.address.Scope_id = uint32(index)
	}
	binary.BigEndian.PutUint16(e.port(), to.Port())
}

func readControl(d *Datagram, control []byte) {
	const ecnBits = 3
	for len(control) > 0 {
		h, body, rest, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			return
		}
		switch control = rest; [2]int32{h.Level, h.Type} {
		case [2]int32{unix.IPPROTO_IP, unix.IP_TOS}:
			d.ECN = body[0] & ecnBits
		case [2]int32{unix.IPPROTO_IPV6, unix.IPV6_TCLASS}:
			d.ECN = uint8(binary.NativeEndian.Uint32(body) & ecnBits)
		case [2]int32{unix.IPPROTO_IP, unix.IP_PKTINFO}:
			d.Local = netip.AddrFrom4((*unix.Inet4Pktinfo)(unsafe.Pointer(&body[0])).Addr)
		case [2]int32{unix.IPPROTO_IPV6, unix.IPV6_PKTINFO}:
			d.Local = netip.AddrFrom16([16]byte(body)).Unmap()
		}
	}
}

// departure is the arguments of one sendmsg, pooled so that it allocates nothing.
type departure struct {
	envelope
	message unix.Msghdr
	errno   syscall.Errno
	try     func(fd uintptr)
}

var departures = sync.Pool{New: func() any {
	m := new(departure)
	m.try = func(fd uintptr) {
		_, _, m.errno = unix.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&m.message)), unix.MSG_DONTWAIT)
	}
	return m
}}

func addControl[T any](m *departure, level, kind int32, value T) {
	at, size := int(m.message.Controllen), int(unsafe.Sizeof(value))
	h := (*unix.Cmsghdr)(unsafe.Pointer(&m.control[at]))
	h.Level, h.Type = level, kind
	h.SetLen(unix.CmsgLen(size))
	*(*T)(unsafe.Pointer(&m.control[at+unix.CmsgLen(0)])) = value
	m.message.SetControllen(at + unix.CmsgSpace(size))
}

func (p *kernelPort) Send(d Datagram, size int) {
	// A device that can't compute checksums can't cut datagrams either.
	if !p.noGSO.Load() && p.sendmsg(d, size) != unix.EIO {
		return
	}
	p.noGSO.Store(true)
	for d.Bytes = range slices.Chunk(d.Bytes, size) {
		_ = p.sendmsg(d, size)
	}
}

func (p *kernelPort) sendmsg(d Datagram, size int) syscall.Errno {
	m := departures.Get().(*departure)
	defer departures.Put(m)
	m.message = m.header(d.Bytes)
	if m.setRemote(d.Remote, p.ipv4); len(d.Bytes) > size {
		addControl(m, unix.IPPROTO_UDP, unix.UDP_SEGMENT, uint16(size))
	}
	if d.Remote.Addr().Is4() {
		addControl(m, unix.IPPROTO_IP, unix.IP_TOS, int32(d.ECN))
	} else {
		addControl(m, unix.IPPROTO_IPV6, unix.IPV6_TCLASS, int32(d.ECN))
	}
	if d.Local.Is4() {
		addControl(m, unix.IPPROTO_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: d.Local.As4()})
	} else if d.Local.Is6() {
		addControl(m, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: d.Local.As16()})
	}
	if p.raw.Control(m.try) != nil {
		return unix.EBADF
	}
	if m.errno == unix.EAGAIN {
		p.full.Lock()
		defer p.full.Unlock()
		_ = p.raw.Control(func(fd uintptr) {
			_, _, m.errno = unix.Syscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&m.message)), 0)
		})
	}
	return m.errno
}
