package transport_test

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/transport"
)

func TestAPlayersFurtherConnectionDoesNotWaitBehindNewcomers(t *testing.T) {
	var stuck atomic.Bool
	formed := make(chan struct{})
	queue := transport.HandshakeQueue{Cores: 1, OnRefusal: func() {}, Pause: func(transport.Purpose) time.Duration {
		if stuck.Swap(false) {
			close(formed)
			<-t.Context().Done()
		}
		return 0
	}}
	allow := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if transport.Allow(r); r.URL.Path == "/allowed" {
			transport.Plays(r)
		}
	})
	l, _ := listen(t, transport.Config{TLS: queue.Guard(auth.Dev("a").ServerTLS()), Handler: allow})
	get := func(host byte, path string) error {
		from := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
		client := http.Client{Transport: &http.Transport{DialTLSContext: (&tls.Dialer{Config: insecure, NetDialer: &from}).DialContext, DisableKeepAlives: true}}
		answer, err := client.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+l.Addr().String()+path, nil)))
		if err != nil {
			return err
		}
		return answer.Body.Close()
	}
	must(0, get(2, "/allowed"))
	must(0, get(3, "/refused"))
	stuck.Store(true)
	go func() { _ = get(4, "/allowed") }()
	await(t, formed)
	if err := get(2, "/allowed"); err != nil {
		t.Errorf("the player got %v", err)
	}
	if get(3, "/allowed") == nil {
		t.Error("a stranger passed the queue")
	}
}
