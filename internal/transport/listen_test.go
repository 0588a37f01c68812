package transport_test

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

func testCertificates() []tls.Certificate {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return server.TLS.Certificates
}

func get(url string, h2 bool) (string, error) {
	rt := &http.Transport{TLSClientConfig: insecure.Clone(), Protocols: new(http.Protocols)}
	rt.Protocols.SetHTTP1(!h2)
	rt.Protocols.SetHTTP2(h2)
	defer rt.CloseIdleConnections()
	resp, err := (&http.Client{Transport: rt}).Get(url)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return string(body), err
}

var sayProtocol = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Proto) })

func TestPlaintextAndFingerprintAreForDevOnly(t *testing.T) {
	certs := testCertificates()
	for _, dev := range []bool{false, true} {
		l, _ := listen(t, transport.Config{TLS: &tls.Config{Certificates: certs}, Dev: dev, Handler: sayProtocol})
		addr := l.Addr().String()
		if h1, h2 := must(get("https://"+addr, false)), must(get("https://"+addr, true)); h1 != "HTTP/1.1" || h2 != "HTTP/2.0" {
			t.Errorf("served %q and %q", h1, h2)
		}
		if body, _ := get("http://"+addr, false); (body == "HTTP/1.1") != dev {
			t.Errorf("dev %v: plaintext got %q", dev, body)
		}
		hash := fmt.Sprintf("%x", sha256.Sum256(certs[0].Certificate[0]))
		if body := must(get("https://"+addr+"/certificate.sha256", false)); (body == hash) != dev {
			t.Errorf("dev %v: the fingerprint is %q", dev, body)
		}
		if _, err := new(transport.Dialer).Dial(t.Context(), "ws://"+addr); (err == nil) != dev {
			t.Errorf("dev %v: ws:// gave %v", dev, err)
		}
	}
}

func TestMeshNeedsAClientCertificate(t *testing.T) {
	const alpn = transport.MeshALPN + "/1"
	certs := testCertificates()
	l, _ := listen(t, transport.Config{
		Dev:     true,
		MeshTLS: &tls.Config{Certificates: certs, ClientAuth: tls.RequireAnyClientCert, NextProtos: []string{alpn}},
		OnMesh: func(c *tls.Conn) {
			fmt.Fprint(c, "peer")
			c.Close()
		},
	})
	for _, mine := range [][]tls.Certificate{nil, certs} {
		conn := must(tls.Dial("tcp", l.Addr().String(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{alpn}, Certificates: mine}))
		got, err := io.ReadAll(conn)
		if (string(got) == "peer") != (mine != nil) {
			t.Errorf("with %d certificates: %q, %v", len(mine), got, err)
		}
		conn.Close()
	}
}

func TestDialVerifiesAndKeepsTokensOutOfErrors(t *testing.T) {
	l, _ := listen(t, transport.Config{Dev: true})
	for _, scheme := range []string{"tls", "wss", "moqt", "https", "ftp", "%"} {
		_, err := new(transport.Dialer).Dial(t.Context(), scheme+"://"+l.Addr().String()+"/?jwt=secret")
		if err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: %v", scheme, err)
		}
	}
	for scheme := range kinds {
		d := transport.Dialer{TLS: insecure, Protocols: []string{"moq-lite-99"}}
		if _, err := d.Dial(t.Context(), scheme+"://"+l.Addr().String()); err == nil {
			t.Errorf("%s: an unknown protocol was accepted", scheme)
		}
	}
}

func TestClosingTheListenerEndsSessions(t *testing.T) {
	for scheme := range kinds {
		l, sessions := listen(t, transport.Config{Dev: true})
		client := must((&transport.Dialer{TLS: insecure}).Dial(t.Context(), scheme+"://"+l.Addr().String()))
		relay := await(t, sessions)
		must(0, l.Close())
		await(t, relay.Context().Done())
		await(t, client.Context().Done())
	}
}

// gate is a connection whose reads wait while it is locked.
type gate struct {
	net.Conn
	sync.Mutex
}

func (g *gate) Read(p []byte) (int, error) {
	n, err := g.Conn.Read(p)
	g.Lock()
	defer g.Unlock()
	return n, err
}

// The client's windows are far larger than its socket, so the relay is stopped
// by the kernel, in the middle of a TLS record.
func TestFullSocketHoldsLittleAndSurvivesAReset(t *testing.T) {
	l, sessions := listen(t, transport.Config{Dev: true})
	const receiveBuffer = 64 << 10
	var g gate
	d := transport.Dialer{TLS: insecure, NetDial: func(_ context.Context, network, addr string) (net.Conn, error) {
		g.Conn = must(net.Dial(network, addr))
		return &g, g.Conn.(*net.TCPConn).SetReadBuffer(receiveBuffer)
	}}
	client := newEnd(must(d.Dial(t.Context(), "tls://"+l.Addr().String())))
	relay := newEnd(await(t, sessions))
	echo(t, relay, client)

	out := must(relay.OpenUni(t.Context()))
	g.Lock()
	small := must(relay.OpenBidi(t.Context()))
	must(0, small.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
	if err := small.WriteConfirmed([]byte("unread"), nil); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("confirming what was not read: %v", err)
	}
	must(0, out.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	n, err := out.Write(make([]byte, 4<<20))
	if !errors.Is(err, os.ErrDeadlineExceeded) || n > 2*receiveBuffer+256<<10 {
		t.Errorf("wrote %d bytes to a peer that does not read: %v", n, err)
	}
	out.Reset(2)
	g.Unlock()
	await(t, client.bidi)
	_, err = io.Copy(io.Discard, await(t, client.uni))
	wantStreamError(t, err, transport.StreamError{Code: 2, Remote: true})
	echo(t, relay, client)
}

func TestBrokenConnectionIsNoFIN(t *testing.T) {
	l, sessions := listen(t, transport.Config{Dev: true})
	for _, scheme := range []string{"tls", "wss", "moqt", "https"} {
		var conn net.Conn
		d := transport.Dialer{TLS: insecure, SharedSockets: 1, NetDial: func(_ context.Context, network, addr string) (net.Conn, error) {
			conn = must(net.Dial(network, addr))
			return conn, nil
		}}
		client := must(d.Dial(t.Context(), scheme+"://"+l.Addr().String()))
		relay := newEnd(await(t, sessions))
		t.Run(scheme, func(t *testing.T) {
			must(must(client.OpenUni(t.Context())).Write([]byte("part")))
			in := await(t, relay.uni)
			if must(0, d.Close()); conn != nil {
				conn.Close()
			}
			t.Parallel()
			_, err := io.ReadAll(in)
			if got, ok := errors.AsType[*transport.SessionError](err); !ok || !got.Lost {
				t.Errorf("got %v, want a lost session", err)
			}
		})
	}
}
