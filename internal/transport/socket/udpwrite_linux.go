package socket

import (
	"encoding/binary"
	"net"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// UDP is a socket for quic-go that many cores can send on at once. Package net lets
// one writer in at a time, which holds all of QUIC to what one core can send.
type UDP struct {
	*net.UDPConn
	raw    syscall.RawConn
	ipv4   bool
	reader udpReader
}

// NewUDP wraps c.
func NewUDP(c *net.UDPConn) *UDP {
	raw, _ := c.SyscallConn()
	u := &UDP{UDPConn: c, raw: raw}
	u.reader.receive = u.reader.recvmmsg
	_ = raw.Control(func(fd uintptr) {
		family, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DOMAIN)
		u.ipv4 = family == unix.AF_INET
	})
	return u
}

// WriteMsgUDP leaves waiting, errors and unusual addresses to package net.
func (u *UDP) WriteMsgUDP(b, oob []byte, addr *net.UDPAddr) (n, oobn int, err error) {
	if addr.Zone == "" && (!u.ipv4 || addr.IP.To4() != nil) && u.send(b, oob, addr) {
		return len(b), len(oob), nil
	}
	return u.UDPConn.WriteMsgUDP(b, oob, addr)
}

func (u *UDP) send(b, oob []byte, addr *net.UDPAddr) bool {
	m := messages.Get().(*message)
	defer messages.Put(m)
	port := [2]byte{byte(addr.Port >> 8), byte(addr.Port)}
	m.data = unix.Iovec{Base: unsafe.SliceData(b)}
	m.data.SetLen(len(b))
	m.header = unix.Msghdr{Iov: &m.data, Iovlen: 1, Control: unsafe.SliceData(oob)}
	m.header.SetControllen(len(oob))
	if u.ipv4 {
		m.to4 = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: binary.NativeEndian.Uint16(port[:]), Addr: [4]byte(addr.IP.To4())}
		m.header.Name, m.header.Namelen = (*byte)(unsafe.Pointer(&m.to4)), unix.SizeofSockaddrInet4
	} else {
		m.to6 = unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: binary.NativeEndian.Uint16(port[:]), Addr: addr.AddrPort().Addr().As16()}
		m.header.Name, m.header.Namelen = (*byte)(unsafe.Pointer(&m.to6)), unix.SizeofSockaddrInet6
	}
	return u.raw.Control(m.send) == nil && m.errno == 0
}

// message is the arguments of one sendmsg, pooled so that it allocates nothing.
type message struct {
	header unix.Msghdr
	data   unix.Iovec
	to4    unix.RawSockaddrInet4
	to6    unix.RawSockaddrInet6
	send   func(fd uintptr)
	errno  syscall.Errno
}

var messages = sync.Pool{New: func() any {
	m := new(message)
	m.send = func(fd uintptr) {
		_, _, m.errno = unix.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&m.header)), 0)
	}
	return m
}}
