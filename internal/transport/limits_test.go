package transport_test

import (
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go/http3"
	"golang.org/x/net/http2"

	"github.com/hitless/hitless/internal/transport"
)

func TestARequestMustComeWithinTenSeconds(t *testing.T) {
	t.Parallel()
	const (
		opening = http2.ClientPreface + "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
		request = "\x00\x00\x06\x01\x05\x00\x00\x00\x01\x82\x87\x84\x01\x01a"
	)
	l, _ := listen(t, transport.Config{Dev: true})
	var all sync.WaitGroup
	for name, c := range map[string]struct {
		alpn, sends string
		lasts       bool
	}{
		"half a request on HTTP/1.1": {"http/1.1", "GET /", false},
		"no request":                 {"h2", opening, false},
		"half a frame":               {"h2", opening + request[:12], false},
		"fields that never end":      {"h2", opening + request + "\x00\x00\x01\x01\x00\x00\x00\x00\x03\x82", false},
		"a whole request":            {"h2", opening + request, true},
	} {
		all.Go(func() {
			conn := must(tls.Dial("tcp", l.Addr().String(), offering(c.alpn)))
			defer conn.Close()
			must(io.WriteString(conn, c.sends))
			end := time.Now().Add(15 * time.Second)
			must(0, conn.SetReadDeadline(end))
			if _, _ = io.Copy(io.Discard, conn); time.Now().Before(end) == c.lasts {
				t.Errorf("%s: the connection lasted until %v before the end", name, time.Until(end))
			}
		})
	}
	all.Wait()
}

func TestHTTP2And3Serve250RequestsAtOnceWithLargeHeaders(t *testing.T) {
	for _, alpn := range []string{"h2", "h3"} {
		var begun atomic.Int64
		full, release := make(chan struct{}), make(chan struct{})
		l, _ := listen(t, transport.Config{Dev: true, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			if begun.Add(1) == 250 {
				close(full)
			}
			<-release
		})})
		var client interface {
			http.RoundTripper
			io.Closer
		} = &http3.Transport{TLSClientConfig: offering(alpn)}
		if alpn == "h2" {
			h2 := &http.Transport{TLSClientConfig: offering(alpn), Protocols: new(http.Protocols)}
			h2.Protocols.SetHTTP2(true)
			client = must(h2.NewClientConn(t.Context(), "https", l.Addr().String()))
		}
		var all sync.WaitGroup
		for i := range 300 {
			all.Go(func() {
				r := must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+l.Addr().String(), nil))
				if i == 0 {
					r.Header.Set("Cookie", strings.Repeat("a", 30_000))
				}
				if answer, err := client.RoundTrip(r); err != nil || answer.Body.Close() != nil || answer.StatusCode != http.StatusOK {
					t.Errorf("%s: request %d got %v, %v", alpn, i, answer, err)
				}
			})
		}
		await(t, full)
		if time.Sleep(200 * time.Millisecond); begun.Load() != 250 {
			t.Errorf("%s: %d are in progress", alpn, begun.Load())
		}
		close(release)
		all.Wait()
		_ = client.Close()
	}
}
