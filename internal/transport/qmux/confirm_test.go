package qmux

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/socket"
)

// slowly copies 100 bytes at a time, at 100,000 a second, from behind a deep queue.
func slowly(to, from net.Conn) {
	queue := make(chan []byte, 1<<14)
	go func() {
		defer close(queue)
		for {
			b := make([]byte, 100)
			n, err := from.Read(b)
			if err != nil {
				return
			}
			queue <- b[:n]
		}
	}()
	for b := range queue {
		time.Sleep(time.Millisecond)
		_, _ = to.Write(b)
	}
	to.Close()
}

func overSlowLine() (relay, viewer *Session) {
	a, b := net.Pipe()
	c, d := net.Pipe()
	go slowly(c, b)
	go slowly(b, c)
	begin := func(conn net.Conn, client bool) *Session {
		sock := socket.New(conn)
		limits := Limits{Session: 1 << 20, Stream: 1 << 20, Streams: 4, Idle: time.Minute}
		return Start(Config{Info: mux.Info{Over: mux.TLS}, Socket: sock, Conn: sock, Client: client, Limits: limits})
	}
	return begin(a, false), begin(d, true)
}

// A small group is confirmed in 50 ms. By then another track has a second's worth on the line.
func TestConfirmedFINIsNotLateBehindAnotherStream(t *testing.T) {
	for allowed, want := range map[time.Duration]error{700 * time.Millisecond: os.ErrDeadlineExceeded, 1500 * time.Millisecond: nil} {
		synctest.Test(t, func(t *testing.T) {
			relay, viewer := overSlowLine()
			deadline := time.Now().Add(allowed)
			finished := make(chan time.Time, 1)
			viewer.Accept(func(s mux.RecvStream) {
				if _, err := io.Copy(io.Discard, s); err == nil {
					finished <- time.Now()
				}
			}, nil)
			small, _ := relay.OpenUni(t.Context())
			large, _ := relay.OpenUni(t.Context())
			go func() {
				for range 3 {
					time.Sleep(20 * time.Millisecond)
					_, _ = large.Write(make([]byte, 100_000))
					time.Sleep(500 * time.Millisecond)
				}
			}()
			_ = small.SetWriteDeadline(deadline)
			if err := small.FinishConfirmed(make([]byte, 5000), nil); !errors.Is(err, want) {
				t.Errorf("with %v allowed: %v", allowed, err)
			} else if err == nil {
				if late := (<-finished).Sub(deadline); late > 0 {
					t.Errorf("with %v allowed, the FIN was %v late", allowed, late)
				}
			}
			time.Sleep(5 * time.Second)
			relay.Close(0, "")
			viewer.Close(0, "")
			time.Sleep(time.Minute)
		})
	}
}

func TestMarkIsPassedOnceThePeerHasReadThatFar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay, viewer := overSlowLine()
		s, _ := relay.OpenUni(t.Context())
		_, _ = s.Write(make([]byte, 100_000))
		s.Reset(0)
		passed := relay.Mark()
		if time.Sleep(900 * time.Millisecond); passed() {
			t.Error("passed while bytes before it were on the line")
		}
		if time.Sleep(200 * time.Millisecond); !passed() {
			t.Error("not passed although the line is empty")
		}
		relay.Close(0, "")
		viewer.Close(0, "")
		time.Sleep(time.Minute)
	})
}
