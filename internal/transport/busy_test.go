package transport_test

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

func TestADialReadsTheWaitThatFollowsAnAlert(t *testing.T) {
	const alert = "\x15\x03\x03\x00\x02\x02\x50"
	for _, scheme := range []string{"tls", "wss"} {
		for answer, want := range map[string]time.Duration{alert: 0, alert + lite.WithRetry("full", 7*time.Second): 7 * time.Second} {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			go func() {
				if conn, err := listener.Accept(); err == nil {
					_, _ = conn.Read(make([]byte, 4096))
					_, _ = conn.Write([]byte(answer))
					_ = conn.Close()
				}
			}()
			dialer := transport.Dialer{TLS: &tls.Config{InsecureSkipVerify: true}}
			_, err = dialer.DialFor(t.Context(), scheme+"://"+listener.Addr().String(), transport.Join)
			if got := transport.RetryIn(err); !errors.Is(err, transport.ErrBusy) || got != want {
				t.Errorf("%s: got %v and a wait of %v, want %v", scheme, err, got, want)
			}
			_ = listener.Close()
		}
	}
}
