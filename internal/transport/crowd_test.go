package transport_test

import (
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/transport"
)

// A connection that is built only to be refused takes 150 µs or more of a core, which a full relay needs for those who are watching.
func TestAFullRelayRefusesNewcomersOnQUICWithoutBuildingConnections(t *testing.T) {
	var full atomic.Bool
	var built atomic.Int64
	l, sessions := listen(t, transport.Config{TurnAway: full.Load, TLS: &tls.Config{Certificates: testCertificates(), GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		built.Add(1)
		return nil, nil
	}}})
	for _, scheme := range []string{"moql://", "https://"} {
		for _, sockets := range []int{0, 2} {
			d := transport.Dialer{TLS: insecure, SharedSockets: sockets}
			full.Store(true)
			before := built.Load()
			for range 50 {
				if _, err := d.DialFor(t.Context(), scheme+l.Addr().String(), transport.Join); !errors.Is(err, transport.ErrBusy) {
					t.Fatalf("%s: a newcomer got %v", scheme, err)
				}
			}
			if n := built.Load() - before; n > 0 {
				t.Errorf("%s: %d connections were built", scheme, n)
			}
			for _, p := range []transport.Purpose{transport.Move, transport.Publish, transport.Unstated, transport.Join} {
				full.Store(p != transport.Join)
				s, err := d.DialFor(t.Context(), scheme+l.Addr().String(), p)
				if err != nil {
					t.Fatalf("%s, purpose %q: %v", scheme, p, err)
				}
				await(t, sessions)
				s.Close(0, "")
			}
			_ = d.Close()
		}
	}
}

// Browsers, stock clients and the first release's library show no purpose in their first packet, so each still costs a connection.
func TestAFullRelayPacesItsRefusalsOfOtherClients(t *testing.T) {
	knownbug.Sometimes(t, "refusals a second") // a busy machine is slow enough by itself
	const crowd, perSecond = 600, 1000
	var refused atomic.Int64
	l, _ := listen(t, transport.Config{TurnAway: func() bool { return true }, TLS: &tls.Config{Certificates: testCertificates(), GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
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
				_, _ = d.DialFor(t.Context(), "moql://"+l.Addr().String(), transport.Unstated)
			}
		})
	}
	all.Wait()
	if rate := float64(refused.Load()) / time.Since(began).Seconds(); rate > perSecond {
		t.Errorf("the relay built connections for %.0f refusals a second", rate)
	}
}
