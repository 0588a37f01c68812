package transport_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

// patience is how long a test waits for something that must happen.
const patience = 30 * time.Second

var insecure = &tls.Config{InsecureSkipVerify: true}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func await[T any](t *testing.T, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("timed out")
		panic("unreachable")
	}
}

// end is one end of a session, with the streams that the other end opened.
type end struct {
	transport.Session
	uni  chan transport.RecvStream
	bidi chan transport.Stream
}

func newEnd(s transport.Session) end {
	e := end{s, make(chan transport.RecvStream, 16), make(chan transport.Stream, 16)}
	s.Accept(func(r transport.RecvStream) { e.uni <- r }, func(b transport.Stream) { e.bidi <- b })
	return e
}

func listen(t *testing.T, cfg transport.Config) (*transport.Listener, <-chan transport.Session) {
	t.Helper()
	sessions := make(chan transport.Session, 16)
	cfg.OnSession = func(s transport.Session) { sessions <- s }
	l := must(transport.Listen("127.0.0.1:0", cfg))
	t.Cleanup(func() { _ = l.Close() })
	return l, sessions
}

var kinds = map[string]transport.Kind{
	"tls": transport.TLS, "ws": transport.WebSocket, "wss": transport.WebSocket,
	"moqt": transport.QUIC, "https": transport.WebTransport,
}

// overAll runs test on a session of every kind, with a as the relay and then as
// the client.
func overAll(t *testing.T, test func(t *testing.T, a, b end)) {
	t.Helper()
	for scheme := range kinds {
		for _, from := range []string{"relay", "client"} {
			t.Run(scheme+"/"+from, func(t *testing.T) {
				l, sessions := listen(t, transport.Config{Dev: true})
				d := transport.Dialer{TLS: insecure, StockWindows: scheme == "wss"}
				b := newEnd(must(d.Dial(t.Context(), scheme+"://"+l.Addr().String())))
				defer b.Close(0, "")
				a := newEnd(await(t, sessions))
				if from == "client" {
					a, b = b, a
				}
				test(t, a, b)
			})
		}
	}
}

func randomFrames(seed byte, count, maxSize int) (frames []media.Frame, joined []byte) {
	source := rand.NewChaCha8([32]byte{seed})
	for range count {
		f := make([]byte, rand.New(source).IntN(maxSize))
		_, _ = source.Read(f)
		frames, joined = append(frames, f), append(joined, f...)
	}
	return frames, joined
}

// endless is more than any window and socket buffer can hold.
func endless() []media.Frame {
	frame := make(media.Frame, 1<<20)
	frames := make([]media.Frame, 64)
	for i := range frames {
		frames[i] = frame
	}
	return frames
}

func wantStreamError(t *testing.T, err error, want transport.StreamError) {
	t.Helper()
	if got, ok := errors.AsType[*transport.StreamError](err); !ok || *got != want {
		t.Fatalf("got %v, want %v", err, &want)
	}
}

// echo checks that the session still carries a stream each way.
func echo(t *testing.T, a, b end) {
	t.Helper()
	out := must(a.OpenBidi(t.Context()))
	must(0, out.WriteConfirmed([]byte("ping"), nil))
	must(0, out.Close())
	in := await(t, b.bidi)
	must(0, in.WriteFrames(must(io.ReadAll(in)), nil, true))
	if got := must(io.ReadAll(out)); string(got) != "ping" {
		t.Fatalf("echoed %q", got)
	}
}

func TestHandshakeIsDescribed(t *testing.T) {
	l, sessions := listen(t, transport.Config{Dev: true})
	for scheme, kind := range kinds {
		for _, protocol := range []string{transport.Lite05, transport.Lite04} {
			d := transport.Dialer{TLS: insecure, Protocols: []string{protocol}, SharedSockets: 1}
			client := must(d.Dial(t.Context(), scheme+"://"+l.Addr().String()+"/news?jwt=x"))
			relay := await(t, sessions)
			for _, s := range []transport.Session{client, relay} {
				if s.Kind() != kind || s.Protocol() != protocol {
					t.Errorf("%s, %s: got %s, %s", scheme, protocol, s.Kind(), s.Protocol())
				}
			}
			hasRequest := kind == transport.WebSocket || kind == transport.WebTransport
			if u := relay.URL(); (u != nil) != hasRequest || u != nil && u.RequestURI() != "/news?jwt=x" {
				t.Errorf("%s: the relay saw URL %v", scheme, u)
			}
			client.Close(0, "")
			must(0, d.Close())
		}
	}
}

func TestConcurrentGroupsArriveIntact(t *testing.T) {
	overAll(t, func(t *testing.T, a, b end) {
		var want [4][]byte
		var wg sync.WaitGroup
		for i := range want {
			var frames []media.Frame
			frames, want[i] = randomFrames(byte(i), 100, 10<<(4*i)/2+1)
			wg.Go(func() {
				out := must(a.OpenUni(t.Context()))
				must(0, out.SetWriteDeadline(time.Now().Add(patience)))
				must(0, out.WriteFrames([]byte{byte(i)}, frames, true))
			})
		}
		for range want {
			in := await(t, b.uni)
			wg.Go(func() {
				if i := must(in.ReadByte()); !bytes.Equal(must(io.ReadAll(in)), want[i]) {
					t.Errorf("group %d differs", i)
				}
			})
		}
		wg.Wait()
	})
}

func TestHeldWritesLeaveOnFlushOrWithALargeOne(t *testing.T) {
	overAll(t, func(t *testing.T, a, b end) {
		large, small := must(a.OpenUni(t.Context())), must(a.OpenUni(t.Context()))
		must(large.Write([]byte{0}))
		await(t, b.uni)
		must(small.Write([]byte{0}))
		in := await(t, b.uni)
		must(in.ReadByte())
		for _, release := range []func(){a.Flush, func() { must(large.Write(make([]byte, 5000))) }} {
			a.Hold()
			must(small.Write([]byte{1}))
			release()
			must(0, in.SetReadDeadline(time.Now().Add(5*time.Second))) // before a keep-alive would flush it
			must(in.ReadByte())
		}
	})
}

func TestStreamLimitIsReplenished(t *testing.T) {
	overAll(t, func(t *testing.T, a, b end) {
		for i := range 1200 {
			out := must(a.OpenUni(t.Context()))
			must(0, out.WriteFrames([]byte{byte(i)}, nil, i%2 == 0))
			in := await(t, b.uni)
			if must(in.ReadByte()) != byte(i) {
				t.Fatalf("stream %d differs", i)
			}
			in.Stop(0)
		}
	})
}

func TestASeriesCarriesConfirmedAndCrowdedStreams(t *testing.T) {
	overAll(t, func(t *testing.T, a, b end) {
		frames, joined := randomFrames(1, 10, 10_000)
		for i := range 12 {
			out := must(a.OpenUni(t.Context()))
			out.JoinSeries(1, 2)
			if i%4 == 0 {
				must(0, out.FinishConfirmed(nil, frames))
			} else {
				must(0, out.WriteFrames(nil, frames, true))
			}
		}
		for range 12 {
			if got := must(io.ReadAll(await(t, b.uni))); !bytes.Equal(got, joined) {
				t.Fatalf("got %d bytes of %d", len(got), len(joined))
			}
		}
	})
}

func TestResetReachesTheReader(t *testing.T) {
	overAll(t, func(t *testing.T, a, b end) {
		out := must(a.OpenUni(t.Context()))
		must(out.Write([]byte("part")))
		in := await(t, b.uni)
		out.Reset(70)
		_, err := io.ReadAll(in)
		wantStreamError(t, err, transport.StreamError{Code: 70, Remote: true})
		_, err = out.Write([]byte("more"))
		wantStreamError(t, err, transport.StreamError{Code: 70})
		wantStreamError(t, out.Close(), transport.StreamError{Code: 70})
	})
}

func TestResetAfterFinishChangesNothing(t *testing.T) {
	overAll(t, func(t *testing.T, a, b end) {
		out := must(a.OpenUni(t.Context()))
		must(0, out.WriteFrames([]byte("whole"), nil, true))
		out.Reset(1)
		if _, err := out.Write([]byte("more")); !errors.Is(err, transport.ErrFinished) {
			t.Errorf("write after the end: %v", err)
		}
		echo(t, a, b)
		if got := must(io.ReadAll(await(t, b.uni))); string(got) != "whole" {
			t.Errorf("got %q", got)
		}
	})
}

func TestStopFailsTheWriter(t *testing.T) {
	overAll(t, func(t *testing.T, a, b end) {
		failed := make(chan error)
		go func() { failed <- must(a.OpenUni(t.Context())).WriteFrames(nil, endless(), true) }()
		in := await(t, b.uni)
		in.Stop(71)
		wantStreamError(t, await(t, failed), transport.StreamError{Code: 71, Remote: true})
		_, err := in.ReadByte()
		wantStreamError(t, err, transport.StreamError{Code: 71})
		echo(t, a, b)
	})
}

func TestLateGroupIsNeverFinished(t *testing.T) {
	overAll(t, func(t *testing.T, a, b end) {
		out := must(a.OpenUni(t.Context()))
		must(out.Write([]byte{0}))
		must(0, out.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
		if err := out.WriteFrames(nil, endless(), true); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("got %v, want a timeout", err)
		}
		if out.Close() == nil {
			t.Error("a torn stream was finished")
		}
		out.Reset(2)
		_, err := io.Copy(io.Discard, await(t, b.uni))
		wantStreamError(t, err, transport.StreamError{Code: 2, Remote: true})
		echo(t, a, b)
	})
}

func TestAWriteThatTimedOutCanBeContinued(t *testing.T) {
	overAll(t, func(t *testing.T, a, b end) {
		out, want := must(a.OpenUni(t.Context())), []byte("a notice")
		must(0, out.SetWriteDeadline(time.Now().Add(-time.Millisecond)))
		n, err := out.Write(want)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("got %v, want a timeout", err)
		}
		must(0, out.SetWriteDeadline(time.Now().Add(patience)))
		must(out.Write(want[n:]))
		must(0, out.Close())
		if got := must(io.ReadAll(await(t, b.uni))); !bytes.Equal(got, want) {
			t.Errorf("got %q", got)
		}
	})
}

func TestCloseCarriesItsCodeAndIsNoFIN(t *testing.T) {
	overAll(t, func(t *testing.T, a, b end) {
		out := must(a.OpenBidi(t.Context()))
		must(out.Write([]byte("part")))
		in := await(t, b.bidi)
		a.Close(72, "go away")
		want := transport.SessionError{Code: 72, Reason: "go away", Remote: true}
		_, readErr := io.ReadAll(in)
		await(t, b.Context().Done())
		_, openErr := b.OpenUni(t.Context())
		for _, err := range []error{readErr, openErr, context.Cause(b.Context())} {
			if got, ok := errors.AsType[*transport.SessionError](err); !ok || *got != want {
				t.Errorf("got %v, want %v", err, &want)
			}
		}
		want.Remote = false
		_, err := out.ReadByte()
		if got, ok := errors.AsType[*transport.SessionError](err); !ok || *got != want {
			t.Errorf("got %v, want %v", err, &want)
		}
	})
}

func TestWaitingForData(t *testing.T) {
	overAll(t, func(t *testing.T, a, b end) {
		out := must(a.OpenUni(t.Context()))
		must(out.Write([]byte{1}))
		in := await(t, b.uni)
		must(in.ReadByte())
		must(0, in.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
		if _, err := in.ReadByte(); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("got %v, want a timeout", err)
		}
		must(0, in.SetReadDeadline(time.Time{}))

		ready := make(chan bool, 1)
		in.WhenReadable(func() { ready <- true })
		echo(t, a, b)
		if len(ready) > 0 {
			t.Fatal("readable with nothing to read")
		}
		must(out.Write([]byte{2}))
		await(t, ready)
		if got := must(in.ReadByte()); got != 2 {
			t.Fatalf("read %d", got)
		}
		in.WhenReadable(func() { ready <- true })
		a.Close(0, "")
		await(t, ready)
	})
}
