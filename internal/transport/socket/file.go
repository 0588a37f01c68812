package socket

import "syscall"

// WithFile runs f on conn's socket, if it has one to itself that is still open.
func WithFile(conn any, f func(fd uintptr)) {
	if sock, ok := conn.(syscall.Conn); ok {
		if raw, err := sock.SyscallConn(); err == nil {
			_ = raw.Control(f)
		}
	}
}
