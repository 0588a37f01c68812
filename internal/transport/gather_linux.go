package transport

import "syscall"

func cork(fd uintptr, on int) {
	_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CORK, on)
}

// delayAcks lets a new connection's acknowledgements ride on its answers. Linux
// otherwise gives each of the first sixteen packets one of its own.
func delayAcks(fd uintptr) {
	_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0)
}
