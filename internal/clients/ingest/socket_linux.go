package ingest

import (
	"errors"
	"runtime"
	"syscall"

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

// srtSockets is how many share SRT's port. The library reads each on one goroutine, and the kernel keeps each sender to one.
func srtSockets() int { return min(runtime.NumCPU(), 16) }

func sharePort(_, _ string, raw syscall.RawConn) (err error) {
	failed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	return errors.Join(failed, err)
}
