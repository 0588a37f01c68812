package transport_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/quic-go/qpack"
	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/ledger"
)

func headersFrame(fields ...string) []byte {
	var block bytes.Buffer
	for e := qpack.NewEncoder(&block); len(fields) > 0; fields = fields[2:] {
		must(0, e.WriteField(qpack.HeaderField{Name: fields[0], Value: fields[1]}))
	}
	return append(quicvarint.Append([]byte{1}, uint64(block.Len())), block.Bytes()...)
}

func offering(alpn string) *tls.Config {
	return &tls.Config{InsecureSkipVerify: true, NextProtos: []string{alpn}}
}

// overHTTP3 returns a client that takes some steps on a connection which has sent no settings.
func overHTTP3(steps int, step func(context.Context, *quic.Conn) error) func(*testing.T, string) {
	return func(t *testing.T, addr string) {
		t.Helper()
		conn := must(quic.DialAddr(t.Context(), addr, offering("h3"), nil))
		t.Cleanup(func() { _ = conn.CloseWithError(0, "") })
		for range steps {
			if step(t.Context(), conn) != nil {
				return
			}
		}
	}
}

func overTLS(alpn, sends string) func(*testing.T, string) {
	return func(t *testing.T, addr string) {
		t.Helper()
		conn := must(tls.Dial("tcp", addr, offering(alpn)))
		raw := conn.NetConn()
		t.Cleanup(func() { _ = raw.Close() })
		must(conn.Write([]byte(sends)))
	}
}

func cancelRequests(request []byte) func(context.Context, *quic.Conn) error {
	return func(ctx context.Context, conn *quic.Conn) error {
		for range 50 {
			s, err := conn.OpenStreamSync(ctx)
			if err != nil {
				return err
			}
			_, _ = s.Write(request)
			_ = s.Close()
			defer s.CancelRead(0)
		}
		time.Sleep(30 * time.Millisecond)
		return nil
	}
}

func inUse() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // the first only moves what is in pools
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc + m.StackInuse)
}

func TestTheLedgerCountsWhatStrangersMakeARelayHold(t *testing.T) {
	const clients, eachClientHolds, slack = 8, 160 << 10, 1 << 20
	for name, client := range map[string]func(*testing.T, string){
		"half a request on HTTP/1.1": overTLS("http/1.1", "GET / HTTP/1.1\r\n"+strings.Repeat("a: b\r\n", 4000)),
		"no request on HTTP/2":       overTLS("h2", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"),
		"finished streams of no session": overHTTP3(1000, func(ctx context.Context, conn *quic.Conn) error {
			s, err := conn.OpenUniStreamSync(ctx)
			if err != nil {
				return err
			}
			_, _ = s.Write([]byte{0x40, 0x54, 0})
			return s.Close()
		}),
		"cancelled requests": overHTTP3(10, cancelRequests(headersFrame(":method", "GET", ":scheme", "https", ":authority", "a", ":path", "/"))),
		"cancelled requests for sessions": overHTTP3(10, cancelRequests(headersFrame(
			":method", "CONNECT", ":scheme", "https", ":authority", "a", ":path", "/", ":protocol", "webtransport", "wt-available-protocols", `"moq-lite-05"`))),
	} {
		t.Run(name, func(t *testing.T) {
			books := ledger.New(64<<30, 64)
			l, _ := listen(t, transport.Config{Dev: true, Ledger: books, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })})
			before := inUse()
			for range clients {
				client(t, l.Addr().String())
			}
			time.Sleep(200 * time.Millisecond)
			counted := books.Held()
			if held := inUse() - before; held > max(counted, books.Held())+clients*eachClientHolds+slack {
				t.Errorf("%d KiB are held, and %d counted", held>>10, counted>>10)
			} else {
				t.Logf("%d KiB are held, and %d counted", held>>10, counted>>10)
			}
		})
	}
}
