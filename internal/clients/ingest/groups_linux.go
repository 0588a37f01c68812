package ingest

import (
	"errors"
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
