package qmux

import (
	"io"
	"net"
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/socket"
)

// wakeUps returns about how often a goroutine has been made to run. The runtime notes one in eight.
func wakeUps() (n uint64) {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	for _, count := range sample[0].Value.Float64Histogram().Counts {
		n += 8 * count
	}
	return n
}

func TestAWriteCostsNoMoreForThoseQueuedBehindIt(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // with more, waits for the lock would count too
	synctest.Test(t, func(t *testing.T) {
		const writers, each = 1024, 4
		limits := Limits{Session: 1 << 30, Stream: 1 << 20, Streams: writers * each}
		begin := func(conn net.Conn, client bool) *Session {
			sock := socket.New(conn)
			return Start(Config{Info: mux.Info{Over: mux.TLS}, Socket: sock, Conn: sock, Client: client, Limits: limits})
		}
		near, far := net.Pipe()
		source, relay := begin(near, true), begin(far, false)
		relay.Accept(func(s mux.RecvStream) { _, _ = io.Copy(io.Discard, s) }, nil)
		synctest.Wait()
		before := wakeUps()
		var all sync.WaitGroup
		for range writers {
			all.Go(func() {
				for range each {
					s, _ := source.OpenUni(t.Context())
					if err := s.WriteFrames(make([]byte, 160), nil, true); err != nil {
						t.Error(err)
					}
				}
			})
		}
		all.Wait()
		if n := (wakeUps() - before) / (writers * each); n > 50 {
			t.Errorf("each write took %d wake-ups", n)
		}
		source.Close(0, "")
		time.Sleep(2 * linger)
	})
}
