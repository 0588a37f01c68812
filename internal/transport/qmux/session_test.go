package qmux

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/socket"
)

var testLimits = Limits{Session: 6000, Stream: 5000, Streams: 4, Idle: 30 * time.Second}

func start(conn net.Conn, over mux.Kind, client bool) *Session {
	sock := socket.New(conn)
	return Start(Config{Info: mux.Info{Over: over}, Socket: sock, Conn: sock, Client: client, Limits: testLimits})
}

func frame(vs ...uint64) []byte { return appendVarints(nil, vs...) }

func data(kind, id uint64, size int) []byte {
	return append(frame(frameStream|flagLength|kind, id, uint64(size)), make([]byte, size)...)
}

func greeting() []byte {
	params := testLimits.appendParameters(nil)
	return append(frame(frameParameters, uint64(len(params))), params...)
}

func sized(records ...[]byte) (b []byte) {
	for _, r := range records {
		b = append(appendVarints(b, uint64(len(r))), r...)
	}
	return b
}

func message(op ws.OpCode, fin bool, payload []byte) []byte {
	return ws.MustCompileFrame(ws.MaskFrameWith(ws.NewFrame(op, fin, payload), [4]byte{1, 2, 3, 4}))
}

// feed gives a server's session the input and then silence. It returns why the
// session ended and what it sent. It must run in a synctest bubble.
func feed(t *testing.T, over mux.Kind, input []byte, use func(*Session)) (*mux.SessionError, []byte) {
	t.Helper()
	near, far := net.Pipe()
	s := start(near, over, false)
	use(s)
	go func() { _, _ = far.Write(input) }()
	output, _ := io.ReadAll(far)
	<-s.Context().Done()
	synctest.Wait()
	err := context.Cause(s.Context())
	why, ok := errors.AsType[*mux.SessionError](err)
	if !ok || errors.Is(err, io.EOF) {
		t.Fatalf("ended with %#v", err)
	}
	return why, output
}

func TestMalformedInputEndsTheSessionWithAReason(t *testing.T) {
	after := func(records ...[]byte) []byte { return append(sized(greeting()), sized(records...)...) }
	for _, c := range []struct {
		over   mux.Kind
		input  []byte
		reason string
	}{
		{mux.TLS, sized(data(0, 2, 1)), "must come first"},
		{mux.TLS, after(greeting()), "must come first"},
		{mux.TLS, sized(frame(frameParameters, 6, paramData, 1, 1, paramData, 1, 1)), "repeated"},
		{mux.TLS, frame(maxRecord + 1), "exceeds the limit"},
		{mux.TLS, after(frame(0x21)), "unknown type"},
		{mux.TLS, after(frame(frameStream|flagLength, 2, 9)), "truncated"},
		{mux.TLS, after(frame(frameResetStream, 2)), "truncated"},
		{mux.TLS, after(data(0, 3, 1)), "does not flow that way"},
		{mux.TLS, after(frame(frameStopSending, 2, 0)), "does not flow that way"},
		{mux.TLS, after(data(0, 1, 1)), "never opened"},
		{mux.TLS, after(data(0, 4<<2|2, 1)), "more than 4 streams"},
		{mux.TLS, after(data(0, 2, 5001)), "flow control"},
		{mux.TLS, after(data(0, 2, 5000), data(0, 6, 1001)), "flow control"},
		{mux.TLS, after(frame(frameResetStream, 2, 0, 1<<40)), "flow control"},
		{mux.TLS, after(frame(frameStream|flagOffset, 2, 7, 0)), "continues at offset 7"},
		{mux.WebSocket, message(ws.OpText, true, nil), "text message"},
		{mux.WebSocket, message(ws.OpContinuation, true, nil), "continuation"},
		{mux.WebSocket, message(ws.OpBinary, true, make([]byte, maxRecord+1)), "exceeds the limit"},
		{mux.WebSocket, ws.MustCompileFrame(ws.NewBinaryFrame(greeting())), "must be masked"},
	} {
		synctest.Test(t, func(t *testing.T) {
			why, output := feed(t, c.over, c.input, func(*Session) {})
			if !why.Lost || !strings.Contains(why.Reason, c.reason) || !bytes.Contains(output, []byte(c.reason)) {
				t.Errorf("want %q at both ends; got %v, and sent %q", c.reason, why, output)
			}
		})
	}
}

func TestFragmentedMessageWithAPingInside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		record := append(frame(frameStream|flagFin, 2), "whole"...)
		input := bytes.Join([][]byte{
			message(ws.OpBinary, true, greeting()), message(ws.OpBinary, true, nil),
			message(ws.OpBinary, false, record[:4]), message(ws.OpPing, true, []byte("knock")),
			message(ws.OpContinuation, true, record[4:]),
		}, nil)
		var got []byte
		_, output := feed(t, mux.WebSocket, input, func(s *Session) {
			s.Accept(func(r mux.RecvStream) { got, _ = io.ReadAll(r) }, nil)
		})
		if string(got) != "whole" || !bytes.Contains(output, []byte("\x8a\x05knock")) {
			t.Errorf("read %q, and sent %q", got, output)
		}
	})
}

func TestSilenceIsNoFIN(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var readErr error
		why, _ := feed(t, mux.TLS, sized(greeting(), data(0, 2, 10)), func(s *Session) {
			s.Accept(func(r mux.RecvStream) { _, readErr = io.ReadAll(r) }, nil)
		})
		if waited := time.Since(began); why.Reason != "idle timeout" || waited < testLimits.Idle || waited > 2*testLimits.Idle {
			t.Errorf("ended after %v with %v", waited, why)
		}
		if !errors.Is(readErr, why) {
			t.Errorf("the reader got %v", readErr)
		}
	})
}

func TestQuietSessionsKeepEachOtherAlive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		server, client := start(near, mux.TLS, false), start(far, mux.TLS, true)
		time.Sleep(time.Hour)
		if err := errors.Join(context.Cause(server.ctx), context.Cause(client.ctx)); err != nil {
			t.Error(err)
		}
		server.Close(0, "")
		time.Sleep(2 * linger)
	})
}

func TestPeerThatPingsWithoutReadingIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		s := start(near, mux.TLS, false)
		pings := sized(bytes.Repeat(frame(framePing, 1), 1000))
		_, err := far.Write(sized(greeting()))
		for err == nil && s.ctx.Err() == nil {
			_, err = far.Write(pings)
		}
		if why := context.Cause(s.ctx); !strings.Contains(why.Error(), socket.ErrBacklog.Error()) {
			t.Errorf("ended with %v", why)
		}
		time.Sleep(2 * linger)
	})
}

// FuzzSession checks that no input panics, hangs, leaves a goroutine behind or
// makes the session hold more than its limits, while an application echoes.
func FuzzSession(f *testing.F) {
	for _, records := range [][][]byte{
		{data(flagFin, 0, 4200), data(0, 2, 3), frame(frameResetStream, 2, 1, 9)},
		{data(0, 8, 1), frame(frameStopSending, 8, 1), frame(frameMaxStreamData, 4, 99), frame(framePing, 0)},
		{frame(frameMaxData, 1<<50), frame(frameMaxStreams, 1<<61), frame(frameCloseApplication, 1, 0)},
	} {
		f.Add(false, sized(records...))
		f.Add(true, message(ws.OpBinary, true, bytes.Join(records, nil)))
	}
	f.Fuzz(func(t *testing.T, websocket bool, input []byte) {
		over, hello := mux.TLS, sized(greeting())
		if websocket {
			over, hello = mux.WebSocket, message(ws.OpBinary, true, greeting())
		}
		synctest.Test(t, func(t *testing.T) {
			var s *Session
			_, _ = feed(t, over, append(hello, input...), func(started *Session) {
				s = started
				s.Accept(func(mux.RecvStream) {}, func(b mux.Stream) {
					_, _ = io.Copy(b, b)
					_ = b.Close()
					b.Stop(0)
				})
			})
			var held uint64
			for _, st := range s.streams {
				for _, c := range st.chunks {
					held += uint64(len(c.data))
				}
			}
			if held != s.recv.used-s.recv.freed || held > testLimits.Session || uint64(len(s.streams)) > 2*testLimits.Streams {
				t.Errorf("holds %d bytes in %d streams; window %+v", held, len(s.streams), s.recv)
			}
		})
	})
}

func TestSendingAllocatesNothingForEachFrame(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if far, err := listener.Accept(); err == nil {
			params := Limits{Session: 1 << 40, Stream: 1 << 40, Streams: 1 << 40}.appendParameters(nil)
			_, _ = far.Write(sized(append(frame(frameParameters, uint64(len(params))), params...)))
			_, _ = io.Copy(io.Discard, far)
			far.Close()
		}
	}()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	s := start(near, mux.TLS, false)
	defer s.Close(0, "")
	frames := slices.Repeat([]media.Frame{make([]byte, 50)}, 1000)
	allocations := testing.AllocsPerRun(50, func() {
		if st, err := s.OpenUni(t.Context()); err != nil || st.WriteFrames(nil, frames, true) != nil {
			t.Fatal("cannot send", err)
		}
	})
	// The stream is one; waiting for the socket and the race detector's pools add a few.
	if allocations > 20 {
		t.Errorf("%v allocations for a group of %d frames", allocations, len(frames))
	}
}
