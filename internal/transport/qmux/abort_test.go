package qmux

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/socket"
)

type finCounter struct {
	*net.TCPConn
	socket.Stack
	fins int
}

func (c *finCounter) CloseWrite() error {
	err := c.TCPConn.CloseWrite()
	if err == nil {
		c.fins++
	}
	return err
}

func TestAnAbortSendsOnlyAReset(t *testing.T) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	far, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	conn := &finCounter{TCPConn: near, Stack: socket.StackOf(near)}
	start(conn, mux.TLS, true).Abort()
	if _, err := io.ReadAll(far); conn.fins > 0 || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("it sent %d FINs, and the peer read until %v", conn.fins, err)
	}
}
