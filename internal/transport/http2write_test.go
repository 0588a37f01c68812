package transport

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/hitless/hitless/internal/transport/socket"
)

// callLog keeps what each system call would have written.
type callLog struct {
	net.Conn
	calls chan []byte
}

func (l callLog) Write(p []byte) (int, error) {
	l.calls <- slices.Clone(p)
	return len(p), nil
}

func TestAnAnswerOnHTTP2SharesACallAndNoneIsLeftWaiting(t *testing.T) {
	frame := func(kind http2.FrameType, flags http2.Flags, size int) []byte {
		var b bytes.Buffer
		_ = http2.NewFramer(&b, nil).WriteRawFrame(kind, flags, 1, bytes.Repeat([]byte{byte(size)}, size))
		return b.Bytes()
	}
	fields, full := frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 40), frame(http2.FrameData, 0, 16<<10)
	end, pong := frame(http2.FrameData, http2.FlagDataEndStream, 0), frame(http2.FramePing, http2.FlagPingAck, 8)
	synctest.Test(t, func(t *testing.T) {
		log := callLog{calls: make(chan []byte, 100)}
		sock := socket.New(log)
		b := &frameBatcher{out: records{secure: sock, sock: sock}}
		for i, c := range []struct {
			writes [][]byte
			wait   time.Duration
		}{
			{[][]byte{pong}, 0},
			{[][]byte{fields, full, full, full, full, end}, 0},
			{[][]byte{full[:100], slices.Concat(full[100:], end[:4]), end[4:]}, 0},
			{[][]byte{full, pong}, 0},
			{[][]byte{full, full}, sequelWait}, // the client's window is used up
			{[][]byte{fields}, sequelWait},
		} {
			began := time.Now()
			for _, p := range c.writes {
				if n, err := b.Write(p); n != len(p) || err != nil {
					t.Fatal(n, err)
				}
			}
			if got := <-log.calls; !bytes.Equal(got, slices.Concat(c.writes...)) || time.Since(began) != c.wait {
				t.Errorf("case %d: the first call had %d bytes, after %v", i, len(got), time.Since(began))
			}
		}
	})
}
