package transport

import (
	"net"
	"time"

	"github.com/hitless/hitless/internal/transport/socket"
)

// gatherFor is long enough for a session's opening messages, which half a dozen
// goroutines write, and short beside the round trip that they save.
const gatherFor = 2 * time.Millisecond

// gather lets what is written to sock in the next moment share packets.
func gather(conn net.Conn) {
	stack := socket.StackOf(conn)
	stack.Gather(true)
	time.AfterFunc(gatherFor, func() { stack.Gather(false) })
}
