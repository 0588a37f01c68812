package main

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// ordinarySegments gives a connection on loopback the segment size of Ethernet.
func ordinarySegments(_, _ string, raw syscall.RawConn) error {
	var refused error
	err := raw.Control(func(fd uintptr) { refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1460) })
	return errors.Join(err, refused)
}

func segments(conn *net.TCPConn) (in, out int64) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				in, out = int64(info.Segs_in), int64(info.Segs_out)
			}
		})
	}
	return in, out
}
