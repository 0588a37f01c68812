package transport_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/transport"
)

var secureSchemes = []string{"tls", "wss", "moqt", "https"}

// guarded is a listener behind a HandshakeQueue that counts what gets past it.
type guarded struct {
	transport.HandshakeQueue
	addr            string
	signed, refused atomic.Int64
}

func newGuarded(t *testing.T, busy func(mover bool) bool, pause func(transport.Purpose) time.Duration) *guarded {
	g := new(guarded)
	g.Busy = func(p transport.Purpose, _ netip.Addr) bool { return busy(p == transport.Move) }
	g.Pause, g.OnRefusal = pause, func() { g.refused.Add(1) }
	conf := auth.Dev("dev").ServerTLS()
	certificate := conf.GetCertificate
	conf.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		g.signed.Add(1)
		return certificate(hello)
	}
	l := must(transport.Listen("127.0.0.1:0", transport.Config{TLS: g.Guard(conf), OnSession: func(transport.Session) {}}))
	t.Cleanup(func() { _ = l.Close() })
	g.addr = l.Addr().String()
	return g
}

func (g *guarded) dial(t *testing.T, scheme string, p transport.Purpose) error {
	s, err := (&transport.Dialer{TLS: insecure}).DialFor(t.Context(), scheme+"://"+g.addr, p)
	if err == nil {
		s.Close(0, "")
	}
	return err
}

func noPause(transport.Purpose) time.Duration { return 0 }

func TestBusyRelayRefusesViewersBeforeTheKeyExchange(t *testing.T) {
	for _, roomForMovers := range []bool{false, true} {
		g := newGuarded(t, func(mover bool) bool { return !mover || !roomForMovers }, noPause)
		want := map[transport.Purpose]bool{
			transport.Join: false, transport.Move: roomForMovers, transport.Publish: true, transport.Unstated: true,
		}
		var in, out int64
		for _, scheme := range secureSchemes {
			for purpose, admitted := range want {
				switch err := g.dial(t, scheme, purpose); {
				case admitted && err == nil:
					in++
				case !admitted && errors.Is(err, transport.ErrBusy):
					out++
				default:
					t.Errorf("%s, purpose %d, room for movers %v: %v", scheme, purpose, roomForMovers, err)
				}
			}
		}
		if g.signed.Load() != in || g.refused.Load() < out {
			t.Errorf("%d in and %d out made %d signatures and %d refusals", in, out, g.signed.Load(), g.refused.Load())
		}
	}
}

func TestDeadRelayIsNotBusy(t *testing.T) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		conn := must(l.Accept())
		_ = l.Close()
		_, _ = conn.Read(make([]byte, 1))
		_ = conn.Close()
	}()
	for range 2 { // reset in the handshake, and then refused by the kernel
		if err := (&guarded{addr: l.Addr().String()}).dial(t, "tls", transport.Move); err == nil || errors.Is(err, transport.ErrBusy) {
			t.Errorf("got %v", err)
		}
	}
}

// leaver hangs up as soon as it has sent its hello.
type leaver struct{ *net.TCPConn }

func (l leaver) Write(p []byte) (int, error) {
	defer func() { _ = l.CloseWrite() }()
	return l.TCPConn.Write(p)
}

func TestNoHandshakeForAClientThatLeftTheQueue(t *testing.T) {
	cores := runtime.GOMAXPROCS(0)
	var inside atomic.Int64
	blocked, release := make(chan struct{}), make(chan struct{})
	g := newGuarded(t, func(bool) bool { return false }, func(transport.Purpose) time.Duration {
		if inside.Add(1) <= int64(cores) {
			blocked <- struct{}{}
			<-release
		}
		return 0
	})
	var all sync.WaitGroup
	for range cores {
		all.Go(func() { must(0, g.dial(t, "tls", transport.Unstated)) })
		<-blocked
	}
	var leavers []*net.TCPConn
	for range 20 {
		conn := must(net.Dial("tcp", g.addr)).(*net.TCPConn)
		defer conn.Close()
		must(0, conn.SetReadDeadline(time.Now())) // so that Handshake returns after the hello
		_ = tls.Client(leaver{conn}, insecure).Handshake()
		leavers = append(leavers, conn)
	}
	// Other purposes have queues of their own.
	must(0, g.dial(t, "tls", transport.Publish))
	close(release)
	all.Wait()
	for _, conn := range leavers {
		must(0, conn.SetReadDeadline(time.Time{}))
		_, _ = io.Copy(io.Discard, conn)
	}
	if got := g.signed.Load(); got != int64(cores)+1 {
		t.Errorf("%d handshakes were done for %d clients that stayed", got, cores+1)
	}
}

func TestASpareIsRefusedLikeANewcomerButNotCounted(t *testing.T) {
	g := newGuarded(t, func(mover bool) bool { return !mover }, noPause)
	for _, scheme := range secureSchemes {
		if err := g.dial(t, scheme, transport.Spare); !errors.Is(err, transport.ErrBusy) {
			t.Errorf("%s: got %v", scheme, err)
		}
	}
	if signed, refused := g.signed.Load(), g.refused.Load(); signed != 0 || refused != 0 {
		t.Errorf("%d signatures, and %d refusals counted", signed, refused)
	}
}
