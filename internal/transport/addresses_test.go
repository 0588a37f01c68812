package transport_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/hitless/hitless/internal/transport"
)

// nameServer is the address that names are looked up at. The resolver itself is set only once, since a lookup may outlive its test.
var nameServer atomic.Value

func init() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		addr, _ := nameServer.Load().(string)
		return net.Dial("udp", addr)
	}}
}

// resolveTo has every name looked up at a server that gives these addresses, or never answers if there are none.
func resolveTo(t *testing.T, ips ...[4]byte) {
	server := must(net.ListenPacket("udp", "127.0.0.1:0"))
	go func() {
		for b := make([]byte, 1500); len(ips) > 0; {
			n, from, err := server.ReadFrom(b)
			var m dnsmessage.Message
			if err != nil || m.Unpack(b[:n]) != nil {
				return
			}
			m.Response, m.RecursionAvailable = true, true
			for _, ip := range ips {
				if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
					m.Answers = append(m.Answers, dnsmessage.Resource{
						Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: ip},
					})
				}
			}
			_, _ = server.WriteTo(must(m.Pack()), from)
		}
	}()
	nameServer.Store(server.LocalAddr().String())
	t.Cleanup(func() { _ = server.Close() })
}

func TestANameWithSeveralAddressesReachesTheOneThatLives(t *testing.T) {
	l, _ := listen(t, transport.Config{Dev: true})
	_, port, _ := net.SplitHostPort(l.Addr().String())
	resolveTo(t, [4]byte{127, 0, 0, 2}, [4]byte{127, 0, 0, 3}, [4]byte{127, 0, 0, 1})
	for _, scheme := range []string{"tls", "moql", "https"} {
		s, err := (&transport.Dialer{TLS: insecure}).Dial(t.Context(), scheme+"://edges.invalid.:"+port)
		if err != nil {
			t.Fatal(err)
		}
		s.Close(0, "")
	}
}

func TestADialObeysItsContextWhileANameIsLookedUp(t *testing.T) {
	resolveTo(t)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	began := time.Now()
	_, err := new(transport.Dialer).Dial(ctx, "moql://silent.invalid.:443")
	if took := time.Since(began); !errors.Is(err, context.DeadlineExceeded) || took > 4*time.Second {
		t.Errorf("after %v: %v", took, err)
	}
}
