package transport_test

import (
	"crypto/tls"
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

func TestARefusedHandshakeSaysWhenToComeBack(t *testing.T) {
	const wait = 2500 * time.Millisecond
	l, _ := listen(t, transport.Config{
		TurnAway: func(transport.Purpose, netip.Addr) bool { return true },
		TLS:      &tls.Config{Certificates: testCertificates(), GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, transport.ErrBusy }},
		Retry: func(p transport.Purpose) time.Duration {
			return map[transport.Purpose]time.Duration{transport.Move: wait}[p]
		},
	})
	for _, scheme := range secureSchemes {
		for p, want := range map[transport.Purpose]time.Duration{transport.Move: wait, transport.Spare: 0} {
			_, err := (&transport.Dialer{TLS: insecure}).DialFor(t.Context(), scheme+"://"+l.Addr().String(), p)
			if got := transport.RetryIn(err); !errors.Is(err, transport.ErrBusy) || got != want {
				t.Errorf("%s, %q: told to wait %v: %v", scheme, p, got, err)
			}
		}
	}
}
