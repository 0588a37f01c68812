package h3

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/testutils/simnet"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/quic/server"
	"github.com/hitless/hitless/internal/transport/quic/state"
)

// phrases are what a client may say on its streams. The first two open a session.
var phrases = []string{
	"\x00\x04\x02\x33\x01",
	string(appendFrame(nil, headersFrame, []byte("\x00\x00\xcf\xd7\xc1\x50\x01a\x27\x02:protocol\x0cwebtransport\x27\x0fwt-available-protocols\x03\"p\""))),
	"\x01\x08\x00\x00\xd1\xd7\xc1\x50\x01a", // GET https://a/
	"\x40\x41\x00", "\x40\x54\x00", "\x40\x41\x04", "\x02\x20", "\x03", "\x21\x01x",
	"\x00\x07\x68\x43\x04\x00\x00\x00\x01", // the session's end
}

func serveAnything(w http.ResponseWriter, r *http.Request) {
	if !IsWebTransport(w) {
		_, _ = w.Write(make([]byte, 2*smallBody))
	} else if s, err := Upgrade(w, r, []string{"p"}); err == nil {
		s.Accept(func(in mux.RecvStream) {
			if n, _ := io.Copy(io.Discard, in); n > 8 {
				s.Close(1, "too much")
			}
		}, func(both mux.Stream) {
			_, _ = io.Copy(both, both)
			_ = both.Close()
		})
	}
}

// perform takes two bytes a step: what to do on which stream, and with what.
func perform(conn *quic.Conn, script []byte) {
	type writer interface {
		io.WriteCloser
		CancelWrite(quic.StreamErrorCode)
	}
	var streams []writer
	for ; len(script) > 1; script = script[2:] {
		step, value := script[0]%8, script[1]
		var s writer
		var err error
		switch {
		case step == 0:
			s, err = conn.OpenUniStream()
		case step == 1 || len(streams) == 0:
			s, err = conn.OpenStream()
		default:
			s = streams[int(script[0]/8)%len(streams)]
		}
		if err != nil {
			return
		}
		switch streams = append(streams, s); step {
		case 3:
			_, _ = s.Write([]byte{value})
		case 4:
			_ = s.Close()
		case 5:
			s.CancelWrite(sessionGone * quic.StreamErrorCode(value%2))
		case 6:
			if both, ok := s.(*quic.Stream); ok {
				both.CancelRead(firstWebCode)
			}
		case 7:
			time.Sleep(time.Millisecond << (value % 15))
		default:
			_, _ = io.WriteString(s, phrases[int(value)%len(phrases)])
		}
	}
}

const mostSteps = 16 // so that no write waits for a window

func withConn(t *testing.T, conf *tls.Config, f func(*testing.T, *quic.Conn)) {
	conf.NextProtos = []string{ALPN}
	synctest.Test(t, func(t *testing.T) {
		var router simnet.PerfectRouter
		near, far := simnet.NewSimConn(&net.UDPAddr{IP: net.IPv6loopback, Port: 1}, &router), simnet.NewSimConn(&net.UDPAddr{IP: net.IPv6loopback, Port: 2}, &router)
		defer far.Close()
		relay, _ := server.New([]net.PacketConn{near}, server.Config{
			TLS: conf, Limits: state.Limits{Data: 64 << 10, StreamData: 64 << 10, BidiStreams: mostSteps, UniStreams: mostSteps}, RetryAbove: 1, Unheard: new(atomic.Int64),
			Screen: func([]string, netip.Addr) server.Terms { return server.Terms{Idle: time.Minute, KeepAlive: patience} },
			Greet:  Greet, Serve: func(c *server.Conn) { Serve(c.Context(), c, http.HandlerFunc(serveAnything)) },
		})
		relay.Start()
		defer relay.Close()
		dialer := &quic.Transport{Conn: far}
		defer dialer.Close()
		conn, err := dialer.Dial(t.Context(), near.LocalAddr(), &tls.Config{InsecureSkipVerify: true, NextProtos: conf.NextProtos}, nil)
		if err != nil {
			t.Fatal(err)
		}
		f(t, conn)
	})
}

// Whatever a client does with its streams, nothing panics, and no goroutine outlasts the connection.
func FuzzStreams(f *testing.F) {
	conf := auth.Dev("dev").ServerTLS()
	for seed := range byte(30) {
		script := make([]byte, 20)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(script)
		f.Add(append([]byte{0, 0, 1, 1, 7, 5}, script...))
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		withConn(t, conf, func(_ *testing.T, conn *quic.Conn) {
			perform(conn, script[:min(len(script), 2*mostSteps)])
			time.Sleep(2 * patience)
		})
	})
}

func TestAnIdleConnectionSaysWhichRequestsItTookBeforeItCloses(t *testing.T) {
	withConn(t, auth.Dev("dev").ServerTLS(), func(t *testing.T, conn *quic.Conn) {
		get := func() error {
			s, err := conn.OpenStream()
			if err == nil {
				_, _ = io.WriteString(s, phrases[2])
				_, err = io.ReadAll(s)
			}
			return err
		}
		control, err := conn.AcceptUniStream(t.Context())
		if err = errors.Join(err, get()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(patience + time.Millisecond)
		if err := get(); !errors.Is(err, &quic.StreamError{StreamID: 4, ErrorCode: requestRejected, Remote: true}) {
			t.Errorf("a late request got %v", err)
		}
		said, err := io.ReadAll(control)
		if !bytes.HasSuffix(said, []byte{goAwayFrame, 1, 4}) || !errors.Is(err, &quic.ApplicationError{ErrorCode: noError, Remote: true}) {
			t.Errorf("the server said %x, and then %v", said, err)
		}
	})
}
