package socket

import (
	"encoding/binary"
	"net"
	"os"
	"strconv"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// readAtOnce is how many datagrams one system call returns. Under GRO each may be 64 KB.
const readAtOnce = 8

// SplitsDatagrams says that UDP takes a datagram of over fullPacket bytes, which quic-go would cut short, for packets of that size.
const SplitsDatagrams, fullPacket = true, 1452

// datagrams is the arguments and results of one recvmmsg.
type datagrams struct {
	headers [readAtOnce]struct {
		unix.Msghdr
		size uint32
	}
	vectors [readAtOnce]unix.Iovec
	from    [readAtOnce]unix.RawSockaddrInet6
	control [readAtOnce][128]byte // as much as quic-go takes
	data    *[readAtOnce][64 << 10]byte
}

var datagramPool = sync.Pool{New: func() any {
	d := &datagrams{data: new([readAtOnce][64 << 10]byte)}
	for i := range d.headers {
		d.vectors[i].Base = &d.data[i][0]
		d.vectors[i].SetLen(len(d.data[i]))
		d.headers[i].Msghdr = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&d.from[i])), Iov: &d.vectors[i], Iovlen: 1, Control: &d.control[i][0]}
	}
	return d
}}

// udpReader holds a buffer only while there are packets in it. Its system call cannot block,
// so it bypasses the scheduler, whose monitor thread each ordinary call would wake.
type udpReader struct {
	receive func(fd uintptr) bool // made once, to save allocating it
	errno   syscall.Errno

	in           *datagrams // nil once all are handed over
	next, count  int        // of the datagrams in it
	offset, step int        // of the packets in the next datagram

	lastFrom unix.RawSockaddrInet6
	lastAddr *net.UDPAddr
}

func (r *udpReader) recvmmsg(fd uintptr) (done bool) {
	d := datagramPool.Get().(*datagrams)
	for i := range d.headers {
		d.headers[i].Namelen = unix.SizeofSockaddrInet6
		d.headers[i].SetControllen(len(d.control[i]))
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&d.headers)), readAtOnce, 0, 0, 0)
	if r.errno = errno; errno != 0 {
		datagramPool.Put(d)
		return errno != unix.EAGAIN
	}
	r.in, r.next, r.count = d, 0, int(n)
	return true
}

// EnableGRO lets the kernel pass a run of packets as one datagram. That saves both ends
// work, since QUIC then acknowledges the run once. Do not use it on a steered socket,
// where a run that holds the packets of several connections would go by its first.
func (u *UDP) EnableGRO() {
	_ = u.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_GRO, 1) })
}

// ReadBatch is how quic-go reads, from one goroutine. Each message gets one packet.
func (u *UDP) ReadBatch(batch []ipv4.Message, _ int) (n int, err error) {
	r := &u.reader
	if r.in == nil {
		if err := u.raw.Read(r.receive); err != nil {
			return 0, err
		}
		if r.errno != 0 {
			return 0, &net.OpError{Op: "read", Net: "udp", Err: os.NewSyscallError("recvmmsg", r.errno)}
		}
	}
	for ; n < len(batch) && r.next < r.count; n++ {
		r.take(&batch[n])
	}
	if r.next == r.count {
		datagramPool.Put(r.in)
		r.in = nil
	}
	return n, nil
}

func (r *udpReader) take(m *ipv4.Message) {
	header := &r.in.headers[r.next]
	data, control := r.in.data[r.next][:header.size], r.in.control[r.next][:header.Controllen]
	if r.offset == 0 {
		r.step = min(packetSize(control, len(data)), fullPacket)
	}
	end := min(r.offset+r.step, len(data))
	m.N, m.NN, m.Addr = copy(m.Buffers[0], data[r.offset:end]), copy(m.OOB, control), r.addr(&r.in.from[r.next])
	if r.offset = end; end == len(data) {
		r.next, r.offset = r.next+1, 0
	}
}

// packetSize is the size of all but the last of the packets in a datagram.
func packetSize(control []byte, whole int) int {
	for len(control) > 0 {
		header, body, rest, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			break
		}
		if header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO {
			return int(binary.NativeEndian.Uint32(body))
		}
		control = rest
	}
	return whole
}

// addr allocates only when the sender changes.
func (r *udpReader) addr(from *unix.RawSockaddrInet6) *net.UDPAddr {
	if r.lastAddr != nil && *from == r.lastFrom {
		return r.lastAddr
	}
	a := new(struct {
		net.UDPAddr
		ip [net.IPv6len]byte
	})
	a.Port = int(binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(&from.Port))[:]))
	if from.Family == unix.AF_INET {
		a.IP = append(a.ip[:0], (*unix.RawSockaddrInet4)(unsafe.Pointer(from)).Addr[:]...)
	} else if a.IP = append(a.ip[:0], from.Addr[:]...); from.Scope_id != 0 {
		a.Zone = strconv.Itoa(int(from.Scope_id))
	}
	r.lastFrom, r.lastAddr = *from, &a.UDPAddr
	return r.lastAddr
}
