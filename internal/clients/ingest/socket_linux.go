package ingest

import (
	"encoding/binary"
	"errors"
	"net"
	"reflect"
	"runtime"
	"syscall"

	srt "github.com/datarhei/gosrt"
	"golang.org/x/sys/unix"
)

// onlyJoinedGroups keeps out the groups that other sockets have joined on the same port, which Linux would deliver too.
func onlyJoinedGroups(network, _ string, raw syscall.RawConn) (err error) {
	level, option := unix.IPPROTO_IP, unix.IP_MULTICAST_ALL
	if network == "udp6" {
		level, option = unix.IPPROTO_IPV6, unix.IPV6_MULTICAST_ALL
	}
	failed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), level, option, 0) })
	return errors.Join(failed, err)
}

// countDrops has each datagram say how many the socket has dropped.
func countDrops(conn *net.UDPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	failed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1) })
	return errors.Join(failed, err)
}

// dropsIn returns that count, or 0. It is the only control message that is asked for.
func dropsIn(control []byte) uint32 {
	if len(control) < unix.CmsgLen(4) {
		return 0
	}
	return binary.NativeEndian.Uint32(control[unix.CmsgLen(0):])
}

// srtSockets is how many share SRT's port. The library reads each on one goroutine, and the kernel keeps each sender to one.
func srtSockets() int { return min(runtime.NumCPU(), 16) }

func sharePort(_, _ string, raw syscall.RawConn) (err error) {
	failed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	return errors.Join(failed, err)
}

// allowFragments keeps a router's word that a datagram is too large from being an error of a caller's socket, at which the
// library hangs up. That has no way to set up such a socket, so it is taken from the library's own field.
func allowFragments(caller srt.Conn) (err error) {
	field := reflect.ValueOf(caller).Elem().FieldByName("pc")
	if !field.IsValid() || field.Type() != reflect.TypeFor[*net.UDPConn]() {
		return errors.New("the SRT library's socket was not found")
	}
	socket := (*net.UDPConn)(field.UnsafePointer())
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	level, option := unix.IPPROTO_IP, unix.IP_MTU_DISCOVER
	if to, ok := socket.RemoteAddr().(*net.UDPAddr); ok && to.IP.To4() == nil {
		level, option = unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER
	}
	failed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), level, option, unix.IP_PMTUDISC_DONT) })
	return errors.Join(failed, err)
}
