//go:build linux

package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
)

func listenWithSecret(t *testing.T, addr, secret string) *Listener {
	t.Helper()
	l, err := Listen(addr, Config{Dev: true, RestartSecret: []byte(secret), OnSession: func(Session) {}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func TestAKeepAliveLearnsOfARestart(t *testing.T) {
	first := listenWithSecret(t, "127.0.0.1:0", "secret")
	addr := first.Addr().String()
	conn, err := quic.DialAddr(t.Context(), addr, &tls.Config{InsecureSkipVerify: true, NextProtos: served},
		&quic.Config{KeepAlivePeriod: 50 * time.Millisecond, DisablePathMTUDiscovery: true})
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(200 * time.Millisecond) // until it has only keep-alives to send
	_ = first.udp.close()              // as in a crash, this tells nobody
	_ = first.Close()
	listenWithSecret(t, addr, "secret")

	_, err = conn.AcceptStream(t.Context())
	if _, ok := errors.AsType[*quic.StatelessResetError](err); !ok {
		t.Errorf("the connection ended with %v", err)
	}
}

func TestResets(t *testing.T) {
	const idSize, tokenSize, leastReset, mostReset = 8, 16, 21, 43
	// ask sends packets of these sizes for another life, and returns the first answer.
	ask := func(l *Listener, sizes ...int) []byte {
		t.Helper()
		// The socket is connected, so it takes only what comes from that address.
		conn, err := net.Dial("udp", fmt.Sprint("127.0.0.2:", l.Addr().(*net.TCPAddr).Port))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		p := make([]byte, 1200)
		p[0] = 0x40
		for _, size := range sizes {
			_, _ = conn.Write(p[:size])
		}
		_ = conn.SetReadDeadline(time.Now().Add(30 * time.Second))
		n, err := conn.Read(p)
		if err != nil {
			t.Fatal(err)
		}
		return p[:n]
	}
	a, b := listenWithSecret(t, ":0", "secret"), listenWithSecret(t, "127.0.0.2:0", "secret")
	if got := len(ask(a, 1, idSize, leastReset, 30)); got != 29 {
		t.Errorf("the first answer has %d bytes: a packet too small for a shorter one was answered, or 30 bytes were not", got)
	}
	fromA, fromB := ask(a, 1200), ask(b, 1200)
	if len(fromA) != mostReset {
		t.Fatalf("a full packet was answered with %d bytes", len(fromA))
	}
	if bytes.HasSuffix(fromB, fromA[mostReset-tokenSize:]) {
		t.Error("a listener gives out the tokens of one on another address")
	}
}
