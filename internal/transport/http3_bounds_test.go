package transport_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/quic-go/quic-go/http3"

	"github.com/hitless/hitless/internal/transport"
)

// Its stream is over, so the limit on streams would not bound such handlers.
func TestAnHTTP3RequestThatIsCancelledEndsItsHandler(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	l, _ := listen(t, transport.Config{Dev: true, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		cancel()
		<-r.Context().Done()
		close(ended)
	})})
	client := &http3.Transport{TLSClientConfig: insecure.Clone()}
	defer client.Close()
	if answer, err := client.RoundTrip(must(http.NewRequestWithContext(ctx, http.MethodGet, "https://"+l.Addr().String(), nil))); err == nil {
		_ = answer.Body.Close()
	}
	select {
	case <-ended:
	case <-time.After(20 * time.Second):
		t.Error("the handler still waits")
	}
}
