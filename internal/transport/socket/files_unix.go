//go:build unix

package socket

import (
	"math"
	"syscall"
)

// FileLimit returns how many files the process may have open.
func FileLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// FileUse relies on the kernel giving out the lowest free number.
func (k *kernel) FileUse() (share float64) {
	k.control(func(fd uintptr) { share = float64(fd) / float64(FileLimit()) })
	return share
}

func (k *kernel) PeekByte() (n int, err error) {
	if closed := k.raw.Control(func(fd uintptr) {
		n, _, err = syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK) // the socket never blocks
	}); closed != nil {
		return 0, closed
	}
	return n, err
}

// control runs f on the socket, unless it is closed.
func (k *kernel) control(f func(fd uintptr)) { _ = k.raw.Control(f) }
