package session_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/ledger"
)

// rig is a Server on real sockets, with a fake core that lists the calls it gets.
type rig struct {
	*testing.T
	server  *session.Server
	hub     *viewer.Hub
	addr    string
	stock   bool // peers have a stock client's limits
	calls   chan string
	pullers chan contract.Puller
	sinks   chan contract.Sink

	undescribed atomic.Bool            // tracks have no info until the test gives it
	barred      atomic.Pointer[string] // a channel that the line-up refuses
}

// newRig starts a server, after setUp has had it to itself.
func newRig(t *testing.T, authorizer session.Authorizer, setUp ...func(*session.Server)) *rig {
	t.Helper()
	return newRigWith(t, viewer.Options{}, authorizer, setUp...)
}

func newRigWith(t *testing.T, opts viewer.Options, authorizer session.Authorizer, setUp ...func(*session.Server)) *rig {
	t.Helper()
	t.Parallel()
	if authorizer == nil {
		authorizer = auth.Dev("test")
	}
	r := &rig{T: t, calls: make(chan string, 100), pullers: make(chan contract.Puller, 10), sinks: make(chan contract.Sink, 10)}
	hub := viewer.NewHub(r, viewer.NewDirectory(), opts)
	r.hub, r.server = hub, session.NewServer(r, hub, authorizer, slog.New(slog.DiscardHandler))
	for _, f := range setUp {
		f(r.server)
	}
	listener := must(transport.Listen("127.0.0.1:0", transport.Config{Dev: true, OnSession: r.server.Serve, Ledger: ledger.New(1<<30, runtime.GOMAXPROCS(0))}))
	r.addr = listener.Addr().String()
	t.Cleanup(func() {
		_ = listener.Close()
		hub.Close()
	})
	return r
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func receive[T any](t *testing.T, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(20 * time.Second):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

func (r *rig) expect(calls ...string) {
	r.Helper()
	for _, want := range calls {
		if got := receive(r.T, r.calls); got != want {
			r.Fatalf("the core got %q, want %q", got, want)
		}
	}
}

func (r *rig) note(words ...any) { r.calls <- strings.TrimSpace(fmt.Sprintln(words...)) }

func (r *rig) Attach(channel, name string, cost uint32, p contract.Puller) (contract.Ingest, error) {
	if barred := r.barred.Load(); barred != nil && *barred == channel {
		return nil, lineup.ErrWrongName
	}
	r.note("attach", channel, name, cost)
	p.Pull("video")
	r.pullers <- p
	return r, nil
}

func (*rig) Declare(string, media.Declaration)                {}
func (*rig) Born(string, media.Seq, time.Time, time.Duration) {}

func (r *rig) Info(_ string, info media.Info) { r.note("info", info.Timescale) }
func (r *rig) Begin(_ string, seq media.Seq)  { r.note("begin", seq) }
func (r *rig) End(_ string, seq media.Seq)    { r.note("end", seq) }
func (r *rig) Abort(_ string, seq media.Seq)  { r.note("abort", seq) }
func (r *rig) TrackOver(_ string, clean bool) { r.note("over", clean) }
func (r *rig) Leave(clean bool)               { r.note("leave", clean) }

func (r *rig) Frame(_ string, _ media.Seq, f media.Frame) {
	delta, payload, _ := f.Split()
	r.note("frame", string(payload), delta > 0)
}

type demand struct{}

func (demand) Set(int, time.Duration, time.Duration) {}
func (demand) Close()                                {}
func (*rig) IsState(track string) bool               { return track == "catalog.json" }

func (r *rig) Watch(channel, _ string, _ time.Duration, sink contract.Sink) (contract.Demand, error) {
	r.note("watch", channel)
	if !r.undescribed.Load() {
		sink.Info(media.Info{Timescale: 1000})
	}
	r.sinks <- sink
	return demand{}, nil
}

// peer is a client that the tests drive a message at a time.
type peer struct {
	transport.Session
	rig     *rig
	version lite.Version
	bidi    chan transport.Stream
	groups  chan transport.RecvStream
}

func (r *rig) dial(scheme, target string, version lite.Version, role lite.Role) *peer {
	dialer := transport.Dialer{
		TLS:          &tls.Config{InsecureSkipVerify: true},
		Protocols:    []string{version.String()},
		StockWindows: r.stock,
	}
	p := &peer{
		Session: must(dialer.Dial(r.Context(), scheme+"://"+r.addr+target)), rig: r, version: version,
		bidi: make(chan transport.Stream, 10), groups: make(chan transport.RecvStream, 10),
	}
	r.Cleanup(func() { p.Close(0, "") })
	p.Accept(func(s transport.RecvStream) {
		if typ, err := s.ReadByte(); err == nil && typ == lite.StreamGroup {
			p.groups <- s
		}
	}, func(s transport.Stream) { p.bidi <- s })
	if version >= lite.V05 {
		// The relay may have closed the session already.
		if s, err := p.OpenUni(r.Context()); err == nil {
			_ = s.WriteFrames(lite.Setup{Path: target, Role: role}.Append(nil), nil, true)
		}
	}
	return p
}

func (p *peer) request(message []byte) transport.Stream {
	s := must(p.OpenBidi(p.rig.Context()))
	must(s.Write(message))
	_ = s.SetReadDeadline(time.Now().Add(20 * time.Second))
	return s
}

// accept returns the relay's next stream and its type.
func (p *peer) accept() (transport.Stream, *lite.Reader, uint64) {
	s := receive(p.rig.T, p.bidi)
	r := lite.NewReader(s, p.version)
	return s, r, must(r.Type())
}

func (p *peer) expectClose(want lite.Code) {
	p.rig.Helper()
	receive(p.rig.T, p.Context().Done())
	var closed *transport.SessionError
	if _, err := p.OpenUni(p.rig.Context()); !errors.As(err, &closed) || !closed.Remote || uint32(closed.Code) != want.Closing() {
		p.rig.Fatalf("the session ended with %v, want %v", err, want)
	}
}

func (r *rig) expectReset(s transport.RecvStream, want lite.Code) {
	r.Helper()
	var err error
	for err == nil {
		_, err = s.ReadByte()
	}
	if reset := new(transport.StreamError); !errors.As(err, &reset) || lite.Code(reset.Code) != want {
		r.Fatalf("the stream ended with %v, want %v", err, want)
	}
}
