package qmux

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/socket"
)

// timed notes when its connection is written to.
type timed struct {
	net.Conn
	writes chan time.Time
}

func (c timed) Write(p []byte) (int, error) {
	c.writes <- time.Now()
	return c.Conn.Write(p)
}

func TestKeepAlivesRideWithTheGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, groups = 1500 * time.Millisecond, 400
		near, far := net.Pipe()
		writes, began := make(chan time.Time, 4*groups), time.Now()
		sock, limits := socket.New(timed{far, writes}), testLimits
		limits.Session, limits.Stream = 1<<30, 1<<30
		relay := start(timed{near, writes}, mux.TLS, false)
		viewer := Start(Config{Info: mux.Info{Over: mux.TLS}, Socket: sock, Conn: sock, Client: true, Limits: limits})
		viewer.Accept(func(s mux.RecvStream) { _, _ = io.Copy(io.Discard, s) }, nil)
		s, _ := relay.OpenUni(t.Context())
		time.Sleep(time.Millisecond)
		for range groups {
			if _, err := s.Write(make([]byte, 5000)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(period)
		}
		for range len(writes) {
			if at := (<-writes).Sub(began); at%period > time.Millisecond {
				t.Errorf("a write between groups, at %v", at)
			}
		}
		relay.Close(0, "")
		time.Sleep(2 * linger)
	})
}
