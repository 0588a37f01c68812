//go:build unix

package transport_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/ledger"
)

// withFewFiles reports whether the test goes on, with a limit of 400 open files. The limit is the whole
// process's, so the first call runs the test in one of its own.
func withFewFiles(t *testing.T) bool {
	t.Helper()
	const child = "HITLESS_TEST_FEW_FILES"
	if os.Getenv(child) == "" {
		cmd := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), child+"=1")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return false
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 400, Max: 400}); err != nil {
		t.Fatal(err)
	}
	return true
}

func TestTheLastFilesAreKeptForPeersAndSources(t *testing.T) {
	if !withFewFiles(t) {
		return
	}
	store, peers := auth.Dev("dev"), make(chan *tls.Conn, 1)
	mesh := store.PeerServerTLS()
	mesh.NextProtos = []string{transport.MeshALPN}
	l, err := transport.Listen("127.0.0.1:0", transport.Config{
		TLS: store.ServerTLS(), OnSession: func(transport.Session) {}, MeshTLS: mesh, OnMesh: func(c *tls.Conn) { peers <- c },
	})
	if err != nil {
		t.Fatal(err)
	}
	dialer := &transport.Dialer{TLS: &tls.Config{InsecureSkipVerify: true}}
	admitted := -1
	for err == nil {
		admitted++
		_, err = dialer.DialFor(context.Background(), "tls://"+l.Addr().String(), transport.Move)
	}
	if admitted < 170 || !errors.Is(err, transport.ErrBusy) {
		t.Fatalf("only %d viewers were admitted: %v", admitted, err)
	}
	if _, err := dialer.DialFor(context.Background(), "tls://"+l.Addr().String(), transport.Publish); err != nil {
		t.Fatalf("a source was kept out by %d viewers: %v", admitted, err)
	}
	conf := auth.Dev("peer").PeerClientTLS()
	conf.NextProtos = mesh.NextProtos
	if _, err := tls.Dial("tcp", l.Addr().String(), conf); err != nil {
		t.Fatalf("a peer was kept out by %d viewers: %v", admitted, err)
	}
	<-peers
}

// A hello may claim any purpose, so an HLS player can come by a file that is kept for sources.
func TestAPlayerWithOneOfTheLastFilesGivesWayEvenWhileItIsAnswered(t *testing.T) {
	if !withFewFiles(t) {
		return
	}
	answering := make(chan context.Context)
	l, err := transport.Listen("127.0.0.1:0", transport.Config{
		TLS: auth.Dev("dev").ServerTLS(), Ledger: ledger.New(1<<30, runtime.GOMAXPROCS(0)), OnSession: func(transport.Session) {},
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			transport.Allow(r)
			answering <- r.Context()
			<-r.Context().Done()
		}),
	})
	if err != nil {
		t.Fatal(err)
	}
	ask := func() context.Context {
		conn, err := tls.Dial("tcp", l.Addr().String(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"http/1.1", "hitless-publish"}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		_, _ = io.WriteString(conn, "GET /hls/tv/index.m3u8 HTTP/1.1\r\nHost: a\r\n\r\n")
		return <-answering
	}
	first := ask()
	for fd := 0; fd < 390; {
		if fd, err = syscall.Dup(0); err != nil {
			t.Fatal(err)
		}
	}
	last := ask()
	for deadline := time.Now().Add(30 * time.Second); last.Err() == nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if conn, err := net.Dial("tcp", l.Addr().String()); err == nil { // a newcomer has the relay look for a file
			conn.Close()
		}
	}
	if first.Err() != nil || last.Err() == nil {
		t.Errorf("the first player's request has %v, and the last's %v", first.Err(), last.Err())
	}
}
