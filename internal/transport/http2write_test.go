package transport

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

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

func TestFullHTTP2FramesShareACallAndNoneIsLeftWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := callLog{calls: make(chan []byte, 100)}
		sock := socket.New(log)
		b := &frameBatcher{secure: sock, sock: sock}
		for _, c := range []struct {
			frames []int
			wait   time.Duration
		}{
			{[]int{17}, 0},
			{[]int{fullFrame, fullFrame, fullFrame, fullFrame}, 0},
			{[]int{fullFrame, 9}, 0},
			{[]int{fullFrame, fullFrame}, sequelWait}, // the client's window is used up
			{[]int{fullFrame}, sequelWait},
		} {
			var want []byte
			began := time.Now()
			for i, size := range c.frames {
				frame := bytes.Repeat([]byte{byte(i)}, size)
				if n, err := b.Write(frame); n != size || err != nil {
					t.Fatal(n, err)
				}
				want = append(want, frame...)
			}
			if got := <-log.calls; !bytes.Equal(got, want) || time.Since(began) != c.wait {
				t.Errorf("frames of %v: the first call had %d bytes, after %v", c.frames, len(got), time.Since(began))
			}
		}
	})
}
