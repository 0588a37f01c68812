package qmux

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/socket"
)

// reporting is a connection whose TCP always says the same.
type reporting struct {
	net.Conn
	socket.Stack
	info socket.Info
}

func (r *reporting) Info() socket.Info { return r.info }

func TestOnlyAConnectionThatKeepsLosingExpiredBytesIsAborted(t *testing.T) {
	for name, c := range map[string]struct {
		info   socket.Info
		aborts bool
	}{
		"lost again and again": {socket.Info{Bytes_acked: 1, Retransmits: 3}, true},
		"lost once":            {socket.Info{Bytes_acked: 1, Retransmits: 1}, false},
		"not read":             {socket.Info{Bytes_acked: 1}, false},
		"later bytes are lost": {socket.Info{Bytes_acked: 1000, Retransmits: 3}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			relay := start(&reporting{near, socket.StackOf(near), c.info}, mux.TLS, false)
			start(far, mux.TLS, true)
			relay.Expire(time.Now().Add(2 * time.Second))
			time.Sleep(1900 * time.Millisecond)
			early := relay.Context().Err() != nil
			time.Sleep(200 * time.Millisecond)
			if aborted := relay.Context().Err() != nil; early || aborted != c.aborts {
				t.Errorf("%s: aborted early %v, and at the time %v", name, early, aborted)
			}
			relay.Close(0, "")
			time.Sleep(time.Minute)
		})
	}
}
