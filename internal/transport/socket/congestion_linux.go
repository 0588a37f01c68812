package socket

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// PreferBBR asks for BBR on a TCP socket, or on all that a listening socket accepts.
// CUBIC, the usual default, carries 1.5 Mbit/s at 80 ms and 1% loss.
func PreferBBR(fd uintptr) { _ = setBBR(int(fd)) }

func setBBR(fd int) error {
	return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

// CheckBBR says why PreferBBR has no effect in this process, and how to mend that.
// Anybody may use BBR once its module is loaded, but only root's request loads it.
func CheckBBR() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("opening a socket to ask for BBR: %w", err)
	}
	defer func() { _ = unix.Close(fd) }()
	return explainBBR(setBBR(fd))
}

func explainBBR(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, unix.ENOENT):
		return fmt.Errorf("%s: run `modprobe tcp_bbr` as root on the host", withoutBBR)
	case errors.Is(err, unix.EPERM):
		return fmt.Errorf("%s: add bbr to net.ipv4.tcp_allowed_congestion_control on the host", withoutBBR)
	}
	return fmt.Errorf("%s: %w", withoutBBR, err)
}

const withoutBBR = "the kernel refuses BBR, so a little loss will starve long TCP connections"
