package transport

import (
	"errors"
	"net"
	"syscall"

	"github.com/hitless/hitless/internal/transport/socket"
)

// shortOfFiles reports whether over share of the process's files were open when conn came. The last
// are kept for peers: a relay full of viewers must still be able to mend its links.
func shortOfFiles(conn net.Conn, share float64) bool { return socket.StackOf(conn).FileUse() >= share }

// abandoned reports whether a TCP client has hung up since its hello. A QUIC
// client that gives up a handshake says nothing.
func abandoned(conn net.Conn) bool {
	n, err := socket.StackOf(conn).PeekByte()
	return n == 0 && err == nil || errors.Is(err, syscall.ECONNRESET)
}

// hasUnread reports whether bytes wait in a TCP connection's socket.
func hasUnread(conn net.Conn) bool {
	n, _ := socket.StackOf(conn).PeekByte()
	return n > 0
}
