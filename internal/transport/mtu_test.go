package transport_test

import (
	"io"
	"net"
	"testing"

	"github.com/hitless/hitless/internal/transport"
)

// watchSizes forwards one client's datagrams to an address, and fails the test for any that the least MTU of IPv6 would not carry.
func watchSizes(t *testing.T, to string) (addr string) {
	t.Helper()
	const largest = 1280 - 40 - 8
	relay, conn := must(net.ResolveUDPAddr("udp", to)), must(net.ListenPacket("udp", "127.0.0.1:0"))
	most := make(chan int)
	t.Cleanup(func() {
		_ = conn.Close()
		if size := <-most; size > largest {
			t.Errorf("the client sent a datagram of %d bytes", size)
		}
	})
	go func() {
		var client net.Addr
		for size, b := 0, make([]byte, 2048); ; {
			switch n, from, err := conn.ReadFrom(b); {
			case err != nil:
				most <- size
				return
			case from.String() == relay.String():
				_, _ = conn.WriteTo(b[:n], client)
			default:
				client, size = from, max(size, n)
				_, _ = conn.WriteTo(b[:n], relay)
			}
		}
	}()
	return conn.LocalAddr().String()
}

func TestAClientsDatagramsFitAnyPath(t *testing.T) {
	for _, scheme := range []string{"moqt", "https"} {
		l, sessions := listen(t, transport.Config{Dev: true})
		client := must((&transport.Dialer{TLS: insecure}).DialFor(t.Context(), scheme+"://"+watchSizes(t, l.Addr().String()), transport.Publish))
		read := make(chan int64)
		await(t, sessions).Accept(func(s transport.RecvStream) { read <- must(io.Copy(io.Discard, s)) }, nil)
		must(0, must(client.OpenUni(t.Context())).WriteFrames(make([]byte, 1<<20), nil, true))
		await(t, read)
		client.Close(0, "")
	}
}
