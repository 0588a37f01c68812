package sealer

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// server is that end of a connection. Its peers are crypto/tls and OpenSSL, which share no code with a Sealer.
type server struct {
	net.Conn
	Sealer
	secure *tls.Conn
}

var serverConfig = auth.Dev("test").ServerTLS()

func listen(t *testing.T) (addr string, accept func() *server) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	return listener.Addr().String(), func() *server {
		s, conf := &server{Conn: must(listener.Accept())}, serverConfig.Clone()
		t.Cleanup(func() { s.Close() })
		_ = s.SetDeadline(time.Now().Add(time.Minute))
		conf.KeyLogWriter, conf.GetConfigForClient = &s.Sealer, nil
		conf.SetSessionTicketKeys([][32]byte{{1}})
		s.secure = tls.Server(s, conf)
		return s
	}
}

func (s *server) Write(p []byte) (int, error) {
	p, err := s.Pass(p)
	if err != nil {
		return 0, err
	}
	return s.Conn.Write(p)
}

func (s *server) send(text string) {
	if s.Active() {
		must(s.Conn.Write(s.Seal(nil, append([]byte(text), Data))))
	} else {
		must(s.secure.Write([]byte(text)))
	}
}

func expect(t *testing.T, r io.Reader, want string) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(r, got); err != nil || string(got) != want {
		t.Fatalf("read %.20q and %v, want %.20q", got, err, want)
	}
}

func connect(t *testing.T, conf *tls.Config) (*server, *tls.Conn) {
	addr, accept := listen(t)
	conf.InsecureSkipVerify, conf.ServerName = true, "test"
	client := tls.Client(must(net.Dial("tcp", addr)), conf)
	t.Cleanup(func() { client.Close() })
	_ = client.SetDeadline(time.Now().Add(time.Minute))
	s, done := accept(), make(chan error)
	go func() { done <- client.Handshake() }()
	if err := errors.Join(s.secure.Handshake(), <-done); err != nil {
		t.Fatal(err)
	}
	if client.ConnectionState().CipherSuite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		t.Skip("this machine has no AES instructions")
	}
	return s, client
}

func TestItTakesOverAtAnyRecordAfterAnyHandshake(t *testing.T) {
	tickets := tls.NewLRUClientSessionCache(1)
	for _, before := range []int{0, 1, 40} {
		for _, conf := range []*tls.Config{{}, {ClientSessionCache: tickets}, {ClientSessionCache: tickets}, {CurvePreferences: []tls.CurveID{tls.CurveP384}}, {MaxVersion: tls.VersionTLS12}} {
			s, client := connect(t, conf)
			for i := range before + 5 {
				if i == before {
					s.Want()
				}
				text := strings.Repeat("x\x00", []int{1, 500, 8192}[max(i-before, 0)%3]) // zeros at the end are no padding
				s.send(text)
				expect(t, client, text)
			}
			if s.Active() != (conf.MaxVersion == 0) {
				t.Errorf("after %d records, with TLS up to %#x, it has taken over: %t", before, conf.MaxVersion, s.Active())
			}
			must(0, s.secure.CloseWrite())
			if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
				t.Errorf("crypto/tls's own alert was read as %v", err)
			}
		}
	}
}

// A client that asks for a KeyUpdate before the takeover leaves the Sealer with a key that is out of date.
func TestItFollowsAKeyUpdateOrStaysOut(t *testing.T) {
	for _, early := range []bool{false, true} {
		var log bytes.Buffer
		s, client := connect(t, &tls.Config{KeyLogWriter: &log})
		var asker Sealer // crypto/tls asks for no update
		must(0, asker.setKey(must(hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(log.String())[1]))))
		for round := range 4 {
			if early || round > 0 {
				records := asker.Seal(nil, []byte{keyUpdate, 0, 0, 1, 1, handshake})
				must(0, asker.setKey(must(expand(asker.secret, "traffic upd", len(asker.secret)))))
				must(client.NetConn().Write(asker.Seal(records, []byte{'?', Data})))
				expect(t, s.secure, "?")
			}
			s.Want()
			for range 3 {
				s.send("answer")
				expect(t, client, "answer")
			}
		}
		if s.Active() == early {
			t.Errorf("with an early update (%t), it has taken over: %t", early, s.Active())
		}
	}
}

func TestOpenSSLReadsEverySuite(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip(err)
	}
	for suite, taken := range map[string]bool{"TLS_AES_128_GCM_SHA256": true, "TLS_AES_256_GCM_SHA384": true, "TLS_CHACHA20_POLY1305_SHA256": false} {
		addr, accept := listen(t)
		client := exec.CommandContext(t.Context(), "openssl", "s_client", "-quiet", "-ciphersuites", suite, "-connect", addr)
		out := must(client.StdoutPipe())
		must(0, client.Start())
		t.Cleanup(func() { _ = client.Wait() })
		s := accept()
		must(0, s.secure.Handshake())
		s.Want()
		for i := range 300 {
			s.send(fmt.Sprintln(i))
			expect(t, out, fmt.Sprintln(i))
		}
		if s.Active() != taken {
			t.Errorf("%s: it has taken over: %t", suite, s.Active())
		}
	}
}
