package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
)

// records writes in pieces, as TLS does.
type records struct{ to io.Writer }

func (r records) Write(p []byte) (int, error) {
	for record := range slices.Chunk(p, 16<<10) {
		if _, err := r.to.Write(record); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func tcpPair(t *testing.T) (near, far net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if near, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if far, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	return near, far
}

func TestSendWaitsForRoomAndKeepsTheOrder(t *testing.T) {
	want := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	for name, pair := range map[string]func(*testing.T) (net.Conn, net.Conn){
		"a socket": tcpPair, "a pipe": func(*testing.T) (net.Conn, net.Conn) { return net.Pipe() },
	} {
		near, far := pair(t)
		c := New(near)
		c.stack.LimitUnsent(16 << 10)
		sent := make(chan error)
		go func() {
			last := len(want) - 100
			err := c.Send(records{c}, want[:last])
			_, after := c.Write(want[last:]) // it passes straight through again
			sent <- errors.Join(err, after, c.Close())
		}()
		got, err := io.ReadAll(far)
		if err = errors.Join(err, <-sent, far.Close()); err != nil || !bytes.Equal(got, want) {
			t.Errorf("over %s: %d bytes of %d came, or not the same ones; error %v", name, len(got), len(want), err)
		}
		if c.Send(records{c}, want[:1]) == nil {
			t.Errorf("over %s: sending succeeded after Close", name)
		}
	}
}
