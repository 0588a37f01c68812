package transport

import (
	"syscall"
	"time"

	"github.com/hitless/hitless/internal/transport/socket"
)

// gatherFor is long enough for a session's opening messages, which half a dozen
// goroutines write, and short beside the round trip that they save.
const gatherFor = 2 * time.Millisecond

// gather lets what is written to sock in the next moment share packets.
func gather(sock syscall.Conn) {
	socket.WithFile(sock, func(fd uintptr) { cork(fd, 1) })
	time.AfterFunc(gatherFor, func() { socket.WithFile(sock, func(fd uintptr) { cork(fd, 0) }) })
}
