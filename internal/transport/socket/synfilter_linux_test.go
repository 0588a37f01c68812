package socket_test

import (
	"net"
	"net/netip"
	"strconv"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport/socket"
)

func TestAListenerIgnoresSYNsButThoseOfTheExempt(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		t.Run(host, func(t *testing.T) {
			t.Parallel()
			l, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
			if err != nil {
				t.Skip(err)
			}
			defer l.Close()
			connects := func(within time.Duration) bool {
				conn, err := net.DialTimeout("tcp", net.JoinHostPort(host, strconv.Itoa(l.Addr().(*net.TCPAddr).Port)), within)
				return err == nil && conn.Close() == nil
			}
			others := make([]netip.Addr, socket.MostExempt-1)
			for i := range others {
				others[i] = netip.AddrFrom4([4]byte{192, 0, byte(i >> 8), byte(i)})
			}
			if socket.AnswerSYNs(l, 0, others); connects(200 * time.Millisecond) {
				t.Error("a stranger was answered")
			}
			if socket.AnswerSYNs(l, 0, append(others, netip.MustParseAddr(host))); !connects(10 * time.Second) {
				t.Error("one who is exempt was not")
			}
			socket.AnswerSYNs(l, 0, nil)
			if socket.AnswerSYNs(l, 1, nil); !connects(10 * time.Second) {
				t.Error("the filter stayed")
			}
		})
	}
}
