package transport_test

import (
	"crypto/tls"
	"errors"
	"net/netip"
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
	l, sessions := listen(t, transport.Config{TurnAway: func(p transport.Purpose, _ netip.Addr) bool { return p == transport.Join && full.Load() }, TLS: &tls.Config{Certificates: testCertificates(), GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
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

// Browsers and stock clients state no purpose and may be sources, so each still costs a connection while their queue moves.
func TestAFullRelayPacesItsRefusalsOfOtherClients(t *testing.T) {
	knownbug.Sometimes(t, "refusals a second") // a busy machine is slow enough by itself
	const crowd, perSecond = 600, 1000
	var refused atomic.Int64
	l, _ := listen(t, transport.Config{TurnAway: func(p transport.Purpose, _ netip.Addr) bool { return p != transport.Unstated }, TLS: &tls.Config{Certificates: testCertificates(), GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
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

func TestEveryPurposeIsReadFromTheFirstPacket(t *testing.T) {
	var read atomic.Uint32
	l, _ := listen(t, transport.Config{TLS: &tls.Config{Certificates: testCertificates()}, TurnAway: func(p transport.Purpose, _ netip.Addr) bool {
		read.Store(uint32(p))
		return true
	}})
	long := insecure.Clone() // its hello takes two packets
	long.CurvePreferences, long.ServerName = []tls.CurveID{tls.X25519MLKEM768}, "relay.example"
	for _, conf := range []*tls.Config{insecure, long} {
		for _, scheme := range []string{"moql://", "https://"} {
			for _, p := range []transport.Purpose{transport.Join, transport.Unstated, transport.Move, transport.Publish, transport.Spare} {
				_, err := (&transport.Dialer{TLS: conf}).DialFor(t.Context(), scheme+l.Addr().String(), p)
				if got := transport.Purpose(read.Load()); got != p || !errors.Is(err, transport.ErrBusy) {
					t.Errorf("%s, %v: %q was read as %q, and got %v", scheme, conf.CurvePreferences, p, got, err)
				}
			}
		}
	}
}

// It repeats its first packet while it waits.
func TestAClientThatWaitsForItsHandshakeIsNotRefusedWithThoseBehindIt(t *testing.T) {
	var asked atomic.Int64
	l, sessions := listen(t, transport.Config{
		TurnAway: func(transport.Purpose, netip.Addr) bool { return asked.Add(1) > 1 },
		TLS: &tls.Config{Certificates: testCertificates(), GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(700 * time.Millisecond)
			return nil, nil
		}},
	})
	s, err := (&transport.Dialer{TLS: insecure}).DialFor(t.Context(), "moql://"+l.Addr().String(), transport.Publish)
	if err != nil {
		t.Fatal(err)
	}
	await(t, sessions)
	s.Close(0, "")
}

func TestARelaysNameIsNotTakenForAPurpose(t *testing.T) {
	var read atomic.Uint32
	l, _ := listen(t, transport.Config{TLS: &tls.Config{Certificates: testCertificates()}, TurnAway: func(p transport.Purpose, _ netip.Addr) bool {
		read.Store(uint32(p))
		return true
	}})
	for _, name := range []string{"hitless-spare.relays.example.com", "hitless-join.relays.example.com"} {
		conf := insecure.Clone()
		conf.ServerName = name
		for _, p := range []transport.Purpose{transport.Unstated, transport.Move, transport.Publish} {
			_, err := (&transport.Dialer{TLS: conf}).DialFor(t.Context(), "moql://"+l.Addr().String(), p)
			if got := transport.Purpose(read.Load()); got != p || !errors.Is(err, transport.ErrBusy) {
				t.Errorf("at %s, %q was read as %q, and got %v", name, p, got, err)
			}
		}
	}
}
