package relay

import (
	"crypto/tls"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/link"
	"github.com/hitless/hitless/internal/transport"
)

// tracks are state tracks in these tests, so that no group goes stale on a slow machine.
var tracks = []string{"video", "audio"}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type logBuffer struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *logBuffer) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *logBuffer) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

// start runs a relay that dials peers.
func start(t *testing.T, name string, peers ...*Relay) *Relay {
	t.Helper()
	return startLogged(t, io.Discard, name, peers...)
}

func startLogged(t *testing.T, log io.Writer, name string, peers ...*Relay) *Relay {
	t.Helper()
	cfg := Config{Name: name, Listen: "127.0.0.1:0", Dev: true, Auth: auth.Dev(name), StateTracks: tracks, Log: slog.New(slog.NewTextHandler(log, nil))}
	cfg.shards = 2 + len(name) // so that no two ends of a link agree
	for _, p := range peers {
		cfg.Peers = append(cfg.Peers, link.Peer{Addr: p.Addr().String(), Cost: 1})
	}
	r := must(Start(cfg))
	t.Cleanup(func() { _ = r.Close() })
	return r
}

// publish announces channels on one TLS session. Each subscription is given to send, with group 7 open.
func publish(t *testing.T, r *Relay, channels []string, send func(lite.Subscribe, transport.SendStream)) {
	t.Helper()
	dialer := transport.Dialer{TLS: &tls.Config{InsecureSkipVerify: true}, Protocols: []string{lite.V05.String()}}
	conn := must(dialer.Dial(t.Context(), "tls://"+r.Addr().String()+"/"))
	t.Cleanup(func() { conn.Close(0, "") })
	conn.Accept(func(transport.RecvStream) {}, func(stream transport.Stream) {
		in := lite.NewReader(stream, lite.V05)
		switch kind, _ := in.Type(); kind {
		case lite.StreamAnnounce:
			b := lite.AnnounceOK{Hop: 1, Active: uint64(len(channels))}.Append(nil)
			for _, path := range channels {
				b = lite.Announce{Active: true, Suffix: path}.Append(b)
			}
			_, _ = stream.Write(b)
		case lite.StreamTrack:
			_ = stream.WriteFrames(lite.TrackInfo{Info: media.Info{Timescale: 1000}}.Append(nil), nil, true)
			stream.Stop(0)
		case lite.StreamSubscribe:
			request, _ := in.Subscribe()
			if !slices.Contains(tracks, request.Track) {
				return // as a stock publisher may, it leaves a name that it lacks unanswered
			}
			if group, err := conn.OpenUni(t.Context()); err == nil {
				_, _ = group.Write(lite.GroupHeader{Subscription: request.ID, Seq: 7}.Append(nil))
				send(request, group)
			}
		}
	})
	_ = must(conn.OpenUni(t.Context())).WriteFrames(lite.Setup{Path: "/?source=main", Role: lite.RolePublisher}.Append(nil), nil, true)
}

// sink passes on the groups of one track.
type sink chan *media.Group

func (s sink) Deliver(g *media.Group) {
	select {
	case s <- g:
	default:
	}
}

func (sink) Info(media.Info)                   {}
func (sink) Open(media.Seq, time.Time)         {}
func (sink) Append(media.Frame)                {}
func (sink) Cut()                              {}
func (sink) Lapsed(bool)                       {}
func (sink) Failover()                         {}
func (sink) Signal(contract.Condition, string) {}

func watch(r *Relay, channel, track string) sink {
	s := make(sink, 1)
	must(r.engine.Watch(channel, track, media.DefaultBudget, s))
	return s
}

// receive gives up only so that a failure has a message.
func receive[T any](t *testing.T, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(time.Minute):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}
