package transport_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"

	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/ledger"
)

// Their streams are over, so nothing would count them while they wait for the strangers' pace.
func TestCancelledHTTP3RequestsDoNotWaitForTheirTurn(t *testing.T) {
	l, _ := listen(t, transport.Config{Dev: true, Ledger: ledger.New(1<<30, 1), Handler: http.NotFoundHandler()})
	conf := insecure.Clone()
	conf.NextProtos = []string{http3.NextProtoH3}
	conn := must(quic.DialAddr(t.Context(), l.Addr().String(), conf, nil))
	defer func() { _ = conn.CloseWithError(0, "") }()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	for s, err := conn.OpenStreamSync(ctx); err == nil; s, err = conn.OpenStreamSync(ctx) {
		_, _ = io.WriteString(s, "\x01\x08\x00\x00\xd1\xd7\xc1\x50\x01a") // GET https://a/
		_ = s.Close()
		s.CancelRead(0)
	}
	stacks := make([]byte, 64<<20)
	if n := bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte(".AwaitRequestUntil(")); n > 576 {
		t.Errorf("%d requests wait, which is more than may be open", n)
	}
}
