package link

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/transport/socket"
)

func TestALaneIsBehindOnlyWhileBytesLieUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const part = 100_001
		near, far := net.Pipe()
		defer far.Close()
		go func() { _, _ = far.Write(make([]byte, 3*part)) }()
		sock := socket.New(near)
		n := newLane(tls.Client(sock, nil), nil)
		for _, want := range []time.Duration{time.Second, 2 * time.Second, 0} {
			time.Sleep(time.Second)
			if _, err := io.CopyN(io.Discard, sock, part); err != nil {
				t.Fatal(err)
			}
			if got := n.behind(); got != want {
				t.Errorf("behind by %v, want %v", got, want)
			}
		}
	})
}
