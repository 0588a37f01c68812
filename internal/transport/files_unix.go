//go:build unix

package transport

import (
	"errors"
	"math"
	"net"
	"syscall"

	"github.com/hitless/hitless/internal/transport/socket"
)

// shortOfFiles reports whether over share of the process's files are open. The last
// are kept for peers: a relay full of viewers must still be able to mend its links.
// The kernel gives out the lowest free number, so a high one means that few are left.
func shortOfFiles(conn net.Conn, share float64) (short bool) {
	socket.WithFile(conn, func(fd uintptr) { short = float64(fd) >= share*fileLimit() })
	return short
}

func fileLimit() float64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.Inf(1)
	}
	return float64(limit.Cur)
}

// abandoned reports whether a TCP client has hung up since its hello. A QUIC
// client that gives up a handshake says nothing.
func abandoned(conn net.Conn) bool {
	n, err := peekByte(conn)
	return n == 0 && err == nil || errors.Is(err, syscall.ECONNRESET)
}

// hasUnread reports whether bytes wait in a TCP connection's socket.
func hasUnread(conn net.Conn) bool {
	n, _ := peekByte(conn)
	return n > 0
}

func peekByte(conn net.Conn) (n int, err error) {
	err = errors.ErrUnsupported
	socket.WithFile(conn, func(fd uintptr) {
		n, _, err = syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK) // the socket never blocks
	})
	return n, err
}
