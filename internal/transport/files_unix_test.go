//go:build unix

package transport_test

import (
	"context"
	"crypto/tls"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/transport"
)

func TestTheLastFilesAreKeptForPeersAndSources(t *testing.T) {
	// The limit is the whole process's, so the test lowers it in one of its own.
	const child = "HITLESS_TEST_FEW_FILES"
	if os.Getenv(child) == "" {
		cmd := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), child+"=1")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 400, Max: 400}); err != nil {
		t.Fatal(err)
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
