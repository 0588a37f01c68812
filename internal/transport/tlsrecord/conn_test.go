package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/transport/socket"
)

var serverConfig = func() *tls.Config {
	conf := auth.Dev("test").ServerTLS()
	conf.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return hello.Conn.(*Handshake).Configure(conf), nil
	}
	return conf
}()

// eager holds the client's Finished back, so that it shares a packet with the first request.
type eager struct {
	net.Conn
	writes int
	held   []byte
}

func (e *eager) Write(p []byte) (int, error) {
	if e.writes++; e.writes == 2 && p[0] != typeHandshake {
		e.held = bytes.Clone(p)
		return len(p), nil
	}
	_, err := e.Conn.Write(append(e.held, p...))
	e.held = nil
	return len(p), err
}

// connect returns both ends of a connection, once the server has read a greeting.
// The client is crypto/tls, which shares no code with Conn.
func connect(t *testing.T, conf *tls.Config) (server net.Conn, client *tls.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	near, err := listener.Accept()
	must(t, err)
	for _, c := range []net.Conn{near, far} {
		must(t, c.SetDeadline(time.Now().Add(time.Minute)))
		t.Cleanup(func() { c.Close() })
	}
	conf.InsecureSkipVerify, conf.ServerName = true, "test"
	client = tls.Client(&eager{Conn: far}, conf)
	greeted := make(chan error)
	go func() {
		_, err := client.Write([]byte("hello"))
		greeted <- err
	}()
	under := Begin(socket.New(near))
	secure := tls.Server(under, serverConfig)
	must(t, secure.Handshake())
	server, err = under.Finish(secure)
	must(t, errors.Join(err, <-greeted))
	expect(t, server, []byte("hello"))
	return server, client
}

func connectOurs(t *testing.T) (*Conn, *tls.Conn) {
	t.Helper()
	server, client := connect(t, &tls.Config{})
	if client.ConnectionState().CipherSuite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		t.Skip("this machine has no AES instructions")
	}
	return server.(*Conn), client
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expect(t *testing.T, r io.Reader, want []byte) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(r, got); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("reading %d bytes: error %v, equal %v", len(want), err, bytes.Equal(got, want))
	}
}

// exchange sends each way at sizes around a record's.
func exchange(t *testing.T, a, b net.Conn) {
	t.Helper()
	for _, size := range []int{1, 100, MaxPayload - 1, MaxPayload, MaxPayload + 1, 100_000} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data[:size/2]) // the zeros after it are no padding
		for _, way := range [][2]net.Conn{{a, b}, {b, a}} {
			sent := make(chan error, 1)
			go func() {
				_, err := way[0].Write(data)
				sent <- err
			}()
			expect(t, way[1], data)
			must(t, <-sent)
		}
	}
}

func TestEveryKindOfHandshakeCarriesOn(t *testing.T) {
	tickets := tls.NewLRUClientSessionCache(1)
	for _, c := range []struct {
		name string
		conf *tls.Config
	}{
		{"no ticket", &tls.Config{}},
		{"a ticket", &tls.Config{ClientSessionCache: tickets}},
		{"resumed", &tls.Config{ClientSessionCache: tickets}},
		{"TLS 1.2", &tls.Config{MaxVersion: tls.VersionTLS12}},
	} {
		t.Run(c.name, func(t *testing.T) {
			server, client := connect(t, c.conf)
			exchange(t, server, client)
			if client.ConnectionState().DidResume != (c.name == "resumed") {
				t.Error("resumption went the other way")
			}
			must(t, server.Close())
			if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
				t.Errorf("after Close the client read %v", err)
			}
		})
	}
}

func TestKeysAreUpdatedBothWays(t *testing.T) {
	server, client := connectOurs(t)
	for range 3 {
		// crypto/tls starts no update, but answers a request for one.
		in := server.in.secret
		server.seal([]byte(keyUpdate + "\x01\x16"))
		must(t, server.out.update())
		exchange(t, server, client)
		if bytes.Equal(in, server.in.secret) {
			t.Fatal("the client's key is the same")
		}
	}
	theirs, out := server.in, server.out.secret
	request := theirs.seal(nil, []byte(keyUpdate+"\x01\x16"))
	must(t, theirs.update())
	_, err := client.NetConn().Write(theirs.seal(request, []byte("after\x17\x00\x00\x00")))
	must(t, err)
	expect(t, server, []byte("after"))
	must(t, server.WriteRecord([]byte("answer")))
	if expect(t, client, []byte("answer")); bytes.Equal(out, server.out.secret) {
		t.Error("the server did not update its key when asked to")
	}
}

func TestReadGoesOnAfterATimeoutAnywhereInARecord(t *testing.T) {
	server, client := connectOurs(t)
	theirs := server.in
	record := theirs.seal(nil, []byte("whole\x17"))
	for i := range len(record) - 1 {
		_, err := client.NetConn().Write(record[i : i+1])
		must(t, errors.Join(err, server.SetReadDeadline(time.Now().Add(time.Millisecond))))
		if n, err := server.Read(make([]byte, 9)); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("after %d bytes: %d, %v", i+1, n, err)
		}
	}
	_, err := client.NetConn().Write(record[len(record)-1:])
	must(t, errors.Join(err, server.SetReadDeadline(time.Time{})))
	expect(t, server, []byte("whole"))
}

func TestBadRecordsEndTheConnection(t *testing.T) {
	sealed := func(contents ...string) func(*keys) []byte {
		return func(k *keys) (b []byte) {
			for _, content := range append(contents, "never\x17") {
				b = k.seal(b, []byte(content))
			}
			return b
		}
	}
	flipped := func(i int) func(*keys) []byte {
		return func(k *keys) []byte {
			b := sealed("data\x17")(k)
			b[i] ^= 1
			return b
		}
	}
	for _, c := range []struct {
		input func(*keys) []byte
		want  string
	}{
		{flipped(0), "of type 22"},
		{flipped(2), "authentication"},
		{flipped(4), "authentication"},
		{flipped(headerSize), "authentication"},
		{func(k *keys) []byte { k.seq--; return sealed()(k) }, "authentication"},
		{func(*keys) []byte { return []byte{typeData, 3, 3, 0, 0} }, "authentication"},
		{func(k *keys) []byte { return sealed()(k)[:9] }, "unexpected EOF"},
		{sealed(strings.Repeat("x", MaxPayload+1) + "\x17"), "16407 bytes"},
		{sealed("\x00\x00"), "no type"},
		{sealed("\x01\x14"), "unexpected message"},
		{sealed(keyUpdate + "\x02\x16"), "unexpected message"},
		{sealed("\x02\x28\x15"), "alert 40"},
		{sealed("\x01\x00\x15"), "EOF"},
		{sealed(slices.Repeat([]string{"\x17"}, maxEmpty+1)...), "too many"},
	} {
		server, client := connectOurs(t)
		theirs := server.in
		_, err := client.NetConn().Write(c.input(&theirs))
		must(t, errors.Join(err, client.NetConn().Close()))
		for range 2 {
			if n, err := server.Read(make([]byte, 9)); n > 0 || err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("read %d bytes and %v, want %q", n, err, c.want)
			}
		}
	}
}
