package socket

import (
	"net"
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
	m := departures.Get().(*departure)
	defer departures.Put(m)
	m.message = m.header(b)
	m.message.Control = unsafe.SliceData(oob)
	m.message.SetControllen(len(oob))
	m.setRemote(addr.AddrPort(), u.ipv4)
	return u.raw.Control(m.try) == nil && m.errno == 0
}
