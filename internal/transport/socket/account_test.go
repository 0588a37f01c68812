package socket_test

import (
	"io"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/transport/ledger"
	"github.com/hitless/hitless/internal/transport/socket"
)

func piped(t *testing.T, l *ledger.Ledger) (*socket.Conn, net.Conn) {
	near, far := net.Pipe()
	c := socket.New(near)
	c.Account = l.Open(1, func() { _ = near.Close() })
	t.Cleanup(func() { _ = c.Close() })
	return c, far
}

func TestRepliesThatAreNotTakenAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledger.New(8*200<<10, runtime.GOMAXPROCS(0))
		c, _ := piped(t, l)
		c.Cork()
		_, _ = c.Write(make([]byte, 100))
		go func() { _ = c.Drain(0) }()
		if synctest.Wait(); l.Evicted() != 0 {
			t.Fatal("one reply was too much")
		}
		for range 2000 {
			_, _ = c.Write(make([]byte, 100))
		}
		if l.Evicted() != 1 {
			t.Error("the connection has not given way")
		}
	})
}

func TestStrangersAndViewersAreReadAtAPace(t *testing.T) {
	for class, paced := range map[ledger.Class]bool{ledger.Stranger: true, ledger.Viewer: true, ledger.Source: false} {
		synctest.Test(t, func(t *testing.T) {
			c, far := piped(t, ledger.New(1<<30, runtime.GOMAXPROCS(0)))
			if class != ledger.Stranger {
				c.Account.Move(class)
			}
			go func() {
				_, _ = far.Write(make([]byte, runtime.GOMAXPROCS(0)<<19))
				_ = far.Close()
			}()
			began := time.Now()
			if _, err := io.Copy(io.Discard, c); err != nil || (time.Since(began) > 2*time.Second) != paced {
				t.Errorf("class %d: %v after %v", class, err, time.Since(began))
			}
		})
	}
}
