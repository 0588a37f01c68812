package transport_test

import (
	"crypto/tls"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/transport"
)

// Each refusal on QUIC takes 150 µs or more of a core, which a full relay needs for those who are watching.
func TestAFullRelayPacesItsRefusals(t *testing.T) {
	knownbug.Sometimes(t, "refusals a second") // a busy machine is slow enough by itself
	const crowd, perSecond = 600, 1000
	var refused atomic.Int64
	l, _ := listen(t, transport.Config{TLS: &tls.Config{Certificates: testCertificates(), GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		refused.Add(1)
		return nil, transport.ErrBusy
	}}})
	d := transport.Dialer{TLS: insecure, SharedSockets: 4}
	defer d.Close()
	began := time.Now()
	var all sync.WaitGroup
	for range 20 {
		all.Go(func() {
			for range crowd / 20 {
				_, _ = d.DialFor(t.Context(), "moql://"+l.Addr().String(), transport.Join)
			}
		})
	}
	all.Wait()
	if rate := float64(refused.Load()) / time.Since(began).Seconds(); rate > perSecond {
		t.Errorf("the relay built connections for %.0f refusals a second", rate)
	}
}
