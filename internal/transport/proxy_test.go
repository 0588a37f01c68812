package transport_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/transport"
)

// headed sends a header with its first bytes, as a balancer may.
type headed struct {
	net.Conn
	header string
}

func (c *headed) Write(p []byte) (int, error) {
	_, err := io.WriteString(c.Conn, c.header+string(p))
	c.header = ""
	return len(p), err
}

func TestOnlyANamedBalancerSaysWhoItsClientIs(t *testing.T) {
	const (
		signature = "\r\n\r\n\x00\r\nQUIT\n"
		text      = "PROXY TCP4 192.0.2.7 192.0.2.1 5000 443\r\n"
		binary    = signature + "\x21\x11\x00\x0c\xc0\x00\x02\x07\xc0\x00\x02\x01\x13\x88\x01\xbb"
		local     = signature + "\x20\x00\x00\x00" // a balancer's own check
	)
	for _, c := range []struct{ balancer, header, want string }{
		{"127.0.0.0/8", text, "192.0.2.7:5000"},
		{"127.0.0.0/8", binary, "192.0.2.7:5000"},
		{"127.0.0.0/8", local, "127.0.0.1:"},
		{"127.0.0.0/8", "", "127.0.0.1:"},
		{"127.0.0.0/8", "PROXY nonsense\r\n", "refused"},
		{"192.0.2.0/24", text, "refused"},
	} {
		l, _ := listen(t, transport.Config{Dev: true, Balancers: []netip.Prefix{netip.MustParsePrefix(c.balancer)},
			Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.RemoteAddr) })})
		conn := tls.Client(&headed{must(net.Dial("tcp", l.Addr().String())), c.header}, insecure)
		_, _ = io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
		got := "refused"
		if answer, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
			got = string(must(io.ReadAll(answer.Body)))
			_ = answer.Body.Close()
		}
		if _ = conn.Close(); !strings.HasPrefix(got, c.want) {
			t.Errorf("%q from %s gave %s, want %s", c.header, c.balancer, got, c.want)
		}
	}
}
