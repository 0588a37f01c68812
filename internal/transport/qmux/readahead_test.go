package qmux

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/socket"
)

func TestConnectionWaitsForAReaderThatLags(t *testing.T) {
	const record, records, ahead = 8000, 100, 64 << 10
	for name, c := range map[string]struct {
		first  int64 // bytes that the reader takes before it stalls
		resume func(*Session, mux.RecvStream)
	}{
		"goes on":       {record, func(_ *Session, st mux.RecvStream) { _, _ = io.CopyN(io.Discard, st, (records-1)*record) }},
		"starts late":   {0, func(_ *Session, st mux.RecvStream) { _, _ = io.CopyN(io.Discard, st, records*record) }},
		"stops":         {record, func(_ *Session, st mux.RecvStream) { st.Stop(0) }},
		"closes":        {record, func(s *Session, _ mux.RecvStream) { s.Close(0, "") }},
		"postpones":     {10, func(_ *Session, st mux.RecvStream) { st.Postpone() }},
		"never goes on": {10, func(*Session, mux.RecvStream) { time.Sleep(patience) }},
	} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			defer far.Close()
			sock, streams := socket.New(near), make(chan mux.RecvStream, 1)
			limits := Limits{Session: 1 << 20, Stream: 1 << 20, Streams: 4, ReadAhead: ahead}
			s := Start(Config{Info: mux.Info{Over: mux.TLS}, Socket: sock, Conn: sock, Limits: limits})
			s.Accept(func(st mux.RecvStream) { streams <- st }, nil)
			go func() { _, _ = io.Copy(io.Discard, far) }()
			_, _ = far.Write(sized(greeting(), data(0, 2, record)))
			st := <-streams
			_, _ = io.CopyN(io.Discard, st, c.first)

			var taken atomic.Int64
			go func() {
				for range records - 1 {
					_, _ = far.Write(sized(data(0, 2, record))) // it fails once the session has closed
					taken.Add(1)
				}
			}()
			synctest.Wait()
			if taken.Load()*record > ahead+2*record {
				t.Errorf("a reader that %s: the session took %d records", name, taken.Load())
			}
			c.resume(s, st)
			if synctest.Wait(); taken.Load() != records-1 {
				t.Errorf("a reader that %s: the session took only %d records in the end", name, taken.Load())
			}
		})
	}
}
