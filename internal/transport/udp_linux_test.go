package transport

import (
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"testing"

	"github.com/quic-go/quic-go"

	"github.com/hitless/hitless/internal/transport/socket"
)

func TestAConnectionKeepsItsSocketWhenItsAddressChanges(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16))
	l, err := Listen("127.0.0.1:0", Config{Dev: true, OnSession: func(s Session) {
		s.Accept(nil, func(st Stream) {
			_, _ = io.Copy(st, st)
			_ = st.Close()
		})
	}})
	check(t, err)
	defer l.Close()
	if udpSockets() != 17 {
		t.Fatalf("16 cores have %d sockets", udpSockets())
	}
	from := func() *quic.Transport {
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		check(t, err)
		t.Cleanup(func() { socket.Close() })
		return &quic.Transport{Conn: socket}
	}
	for range 16 {
		conn, err := from().Dial(t.Context(), net.UDPAddrFromAddrPort(l.Addr().(*net.TCPAddr).AddrPort()), &tls.Config{InsecureSkipVerify: true, NextProtos: served}, nil)
		check(t, err)
		path, err := conn.AddPath(from())
		check(t, err)
		check(t, path.Probe(t.Context()))
		check(t, path.Switch())
		st, err := conn.OpenStream()
		check(t, err)
		_, _ = io.WriteString(st, "moved")
		check(t, st.Close())
		if echo, err := io.ReadAll(st); string(echo) != "moved" {
			t.Fatalf("read %q: %v", echo, err)
		}
	}
}

func TestAPortThatAnotherListenerSharesIsTaken(t *testing.T) {
	first, err := socket.ListenSteered("127.0.0.1:0", 1, 0)
	check(t, err)
	addr := first[0].LocalAddr().String()
	first[0].Close()
	shared, err := socket.ListenSteered(addr, 2, 0)
	check(t, err)
	if _, err := socket.ListenSteered(addr, 2, 0); err == nil {
		t.Error("a second listener joined the first one's sockets")
	}
	for _, conn := range shared {
		conn.Close()
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
