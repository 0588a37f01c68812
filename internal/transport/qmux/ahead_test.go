package qmux

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/socket"
)

func TestConnectionWaitsOnlyForAReaderThatIsUnderWay(t *testing.T) {
	const record, records, ahead = 8000, 100, 64 << 10
	for name, c := range map[string]struct {
		first  int64 // bytes that the reader takes before it stalls
		waits  bool
		resume func(*Session, mux.RecvStream)
	}{
		"goes on":      {record, true, func(_ *Session, st mux.RecvStream) { _, _ = io.CopyN(io.Discard, st, (records-1)*record) }},
		"stops":        {record, true, func(_ *Session, st mux.RecvStream) { st.Stop(0) }},
		"closes":       {record, true, func(s *Session, _ mux.RecvStream) { s.Close(0, "") }},
		"has a header": {10, false, func(*Session, mux.RecvStream) {}},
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
			if waited := taken.Load()*record <= ahead+2*record; waited != c.waits {
				t.Errorf("a reader that %s: the session took %d records", name, taken.Load())
			}
			c.resume(s, st)
			if synctest.Wait(); taken.Load() != records-1 {
				t.Errorf("a reader that %s: the session took only %d records in the end", name, taken.Load())
			}
		})
	}
}
