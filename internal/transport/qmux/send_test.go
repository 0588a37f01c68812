package qmux

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport/mux"
)

func TestSendWholeKeepsWithinThePeersLimits(t *testing.T) {
	for _, c := range []struct {
		limit      string
		size, want int
	}{{"streams", 10, 4}, {"session", 2500, 2}, {"stream", 5001, 0}} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			relay, viewer := start(near, mux.TLS, false), start(far, mux.TLS, true)
			opened := make(chan mux.RecvStream, 10)
			viewer.Accept(func(s mux.RecvStream) { opened <- s }, nil)
			payload, sent := bytes.Repeat([]byte("0123456789"), 501)[:c.size], 0
			for range cap(opened) {
				if synctest.Wait(); relay.SendWhole(payload[:3], []media.Frame{payload[3:5], payload[5:]}) {
					sent++
				}
			}
			if synctest.Wait(); sent != c.want || len(opened) != sent {
				t.Errorf("the limit on the %s let %d be sent, and %d came", c.limit, sent, len(opened))
			}
			for range len(opened) {
				if got, err := io.ReadAll(<-opened); err != nil || !bytes.Equal(got, payload) {
					t.Errorf("read %d bytes of %d: %v", len(got), c.size, err)
				}
			}
			relay.Close(0, "")
			time.Sleep(time.Minute)
		})
	}
}
