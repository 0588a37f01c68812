package transport_test

import (
	"crypto/tls"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/transport"
)

func TestOneAddressDoesNotFillTheHandshakeQueue(t *testing.T) {
	formed := make(chan struct{})
	var turns int
	var mu sync.Mutex
	queue := transport.HandshakeQueue{Cores: 1, OnRefusal: func() {}, Pause: func(transport.Purpose) time.Duration {
		mu.Lock()
		defer mu.Unlock()
		if turns++; turns == 10 {
			close(formed)
		}
		return 100 * time.Millisecond
	}}
	l, _ := listen(t, transport.Config{TLS: queue.Guard(auth.Dev("a").ServerTLS())})
	dial := func(host byte) error {
		d := tls.Dialer{Config: insecure, NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}}
		conn, err := d.DialContext(t.Context(), "tcp", l.Addr().String())
		if err == nil {
			_ = conn.Close()
		}
		return err
	}
	for range 100 {
		go func() { _ = dial(2) }()
	}
	await(t, formed)
	began := time.Now()
	if err := dial(3); err != nil || time.Since(began) > 2*time.Second {
		t.Errorf("a client at another address waited for %v, and got %v", time.Since(began), err)
	}
}
