package transport

import (
	"syscall"
	"time"
)

// gatherFor is long enough for a session's opening messages, which half a dozen
// goroutines write, and short beside the round trip that they save.
const gatherFor = 2 * time.Millisecond

// gather lets what is written to sock in the next moment share packets.
func gather(sock syscall.Conn) {
	withFile(sock, func(fd uintptr) { cork(fd, 1) })
	time.AfterFunc(gatherFor, func() { withFile(sock, func(fd uintptr) { cork(fd, 0) }) })
}

// withFile runs f on conn's socket, if it has one to itself that is still open.
func withFile(conn any, f func(fd uintptr)) {
	if sock, ok := conn.(syscall.Conn); ok {
		if raw, err := sock.SyscallConn(); err == nil {
			_ = raw.Control(f)
		}
	}
}
