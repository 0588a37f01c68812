package transport

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"testing"

	"golang.org/x/net/http2"

	"github.com/hitless/hitless/internal/transport/ledger"
)

// looped reads what has been written to it.
type looped struct {
	net.Conn
	frames bytes.Buffer
}

func (l *looped) Read(p []byte) (int, error)  { return l.frames.Read(p) }
func (l *looped) Write(p []byte) (int, error) { return l.frames.Write(p) }

func TestHTTP2PingsCountUntilTheyAreAnswered(t *testing.T) {
	for _, answered := range []bool{true, false} {
		l, wire := ledger.New(8*500<<10, runtime.GOMAXPROCS(0)), new(looped)
		c := &countedHTTP2{Conn: wire, out: wire, httpConn: &httpConn{account: l.Open(1, func() {})}}
		for range 9000 {
			_ = http2.NewFramer(wire, nil).WritePing(false, [8]byte{})
			if _, _ = io.Copy(io.Discard, c); answered {
				_ = http2.NewFramer(c, nil).WritePing(true, [8]byte{})
				wire.frames.Reset()
			}
		}
		if gaveWay := l.Evicted() > 0; gaveWay == answered {
			t.Errorf("answered: %v; gave way: %v", answered, gaveWay)
		}
	}
}
