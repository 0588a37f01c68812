package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
)

// pausedListener accepts nothing until it has woken.
type pausedListener struct {
	net.Listener
	woken chan struct{}
}

func (l pausedListener) Accept() (net.Conn, error) {
	<-l.woken
	return l.Listener.Accept()
}

func TestDialsThatAPauseHasPiledUpAreResetOnlyInACrowd(t *testing.T) {
	for name, c := range map[string]struct {
		pressure      Pressure
		source, reset bool
		caches        []netip.Prefix
	}{
		"crowd": {Sparing, false, true, nil}, "no crowd": {Easy, false, false, nil}, "source": {Sparing, true, false, nil},
		"cache": {Sparing, false, false, []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			woken, sources := make(chan struct{}), new(Regulars)
			l, err := Listen("127.0.0.1:0", Config{TLS: auth.Dev("a").ServerTLS(), Handler: http.NotFoundHandler(), Sources: sources, Caches: c.caches,
				Bind: func(addr string) (net.Listener, []net.PacketConn, error) {
					tcp, udp, err := Bind(addr)
					return pausedListener{tcp, woken}, udp, err
				}})
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			l.SetPressure(c.pressure)
			conn := dialTCP(t, l.Addr())
			if c.source {
				sources.Note(conn.LocalAddr())
			}
			wake := &writtenConn{conn, func() { time.AfterFunc(2*time.Second, func() { close(woken) }) }}
			err = tls.Client(wake, &tls.Config{InsecureSkipVerify: true}).HandshakeContext(t.Context())
			if c.reset && !errors.Is(err, syscall.ECONNRESET) || !c.reset && err != nil {
				t.Errorf("its handshake ended with %v", err)
			}
		})
	}
}

// writtenConn runs then, once, after its hello.
type writtenConn struct {
	net.Conn
	then func()
}

func (c *writtenConn) Write(p []byte) (int, error) {
	if then := c.then; then != nil {
		c.then = nil
		defer then()
	}
	return c.Conn.Write(p)
}
