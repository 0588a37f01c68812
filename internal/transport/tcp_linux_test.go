package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/transport/socket"
)

func dialTCP(t *testing.T, addr net.Addr) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", addr.String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

// lateConn runs between, once, when the first answer to its hello has come.
type lateConn struct {
	net.Conn
	between func()
}

func (c *lateConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if between := c.between; between != nil {
		c.between = nil
		between()
	}
	return n, err
}

func TestSilentConnectionsNeitherHoldUpNorPushOutAPeer(t *testing.T) {
	if socket.FileLimit() < 3*maxHandshakes {
		t.Skip("too few open files are allowed")
	}
	mesh := auth.Dev("dev").ServerTLS()
	mesh.NextProtos = []string{MeshALPN}
	l, err := Listen("127.0.0.1:0", Config{Dev: true, MeshTLS: mesh, OnMesh: func(c *tls.Conn) {
		_, _ = io.WriteString(c, "peer")
		c.Close()
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	conn := tls.Client(&lateConn{dialTCP(t, l.Addr()), func() {
		first := dialTCP(t, l.Addr())
		for range maxHandshakes {
			_, _ = dialTCP(t, l.Addr()).Write([]byte{tlsHandshake}) // the start of a hello is no better
		}
		// Were it left to its timeout, the peer's earlier one would pass too.
		_, _ = first.Read(make([]byte, 1))
	}}, &tls.Config{InsecureSkipVerify: true, NextProtos: mesh.NextProtos})
	if got, err := io.ReadAll(conn); string(got) != "peer" {
		t.Errorf("the peer read %q: %v", got, err)
	}
}

func TestAConnectionThatWaitsForTheRelayIsNotEvicted(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	_, _ = dialTCP(t, l.Addr()).Write([]byte("hi"))
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	var p pending
	p.add(conn)
	for _, want := range []bool{false, true} {
		_, _ = conn.Read(make([]byte, 1))
		if got := p.evict(); got != want {
			t.Errorf("evicted: %v, want %v", got, want)
		}
	}
}

func TestBothEndsAskForBBR(t *testing.T) {
	if err := socket.CheckBBR(); err != nil {
		t.Skip(err)
	}
	check := func(end string, conn net.Conn) {
		var name string
		socket.WithFile(conn, func(fd uintptr) { name, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
		if name != "bbr" {
			t.Errorf("the %s uses %q", end, name)
		}
	}
	conf := auth.Dev("dev").ServerTLS()
	conf.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		check("relay", hello.Conn)
		return nil, nil
	}
	l, err := Listen("127.0.0.1:0", Config{TLS: conf, OnSession: func(Session) {}})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	conn := dialTCP(t, l.Addr())
	socket.WithFile(conn, func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") })
	d := Dialer{TLS: &tls.Config{InsecureSkipVerify: true}, NetDial: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}
	if _, err := d.Dial(t.Context(), "tls://"+l.Addr().String()); err != nil {
		t.Fatal(err)
	}
	check("client", conn)
}

func TestAClientThatIsEvictedJustBeforeItsHelloHearsThatTheRelayIsBusy(t *testing.T) {
	l, err := Listen("127.0.0.1:0", Config{Dev: true})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	conn := dialTCP(t, l.Addr())
	for !l.tcp.silent.evict() { // until it has been accepted
		time.Sleep(time.Millisecond)
	}
	if err := tls.Client(conn, &tls.Config{InsecureSkipVerify: true}).Handshake(); !refusedAsBusy(err) {
		t.Errorf("its handshake ended with %v", err)
	}
}
