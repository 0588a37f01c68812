package source_test

import (
	"crypto/tls"
	"log/slog"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/source"
	"github.com/hitless/hitless/internal/transport"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// core pulls one track, and reports the size of its first group.
type core struct {
	size  int
	whole chan int
}

func (c *core) Attach(_, _ string, _ uint32, p contract.Puller) (contract.Ingest, error) {
	p.Pull("video")
	return c, nil
}

func (c *core) Frame(_ string, _ media.Seq, f media.Frame)     { c.size += len(f) }
func (c *core) End(string, media.Seq)                          { c.whole <- c.size }
func (*core) Declare(string, media.Declaration)                {}
func (*core) Born(string, media.Seq, time.Time, time.Duration) {}
func (*core) Info(string, media.Info)                          {}
func (*core) Begin(string, media.Seq)                          {}
func (*core) Abort(string, media.Seq)                          {}
func (*core) TrackOver(string, bool)                           {}
func (*core) Leave(bool)                                       {}

// watched notes that a stream was postponed.
type watched struct {
	transport.RecvStream
	postponed chan struct{}
}

func (w watched) Postpone() {
	w.RecvStream.Postpone()
	close(w.postponed)
}

// A relay stops reading a connection for a stream that it is not reading, and the info is behind the group.
func TestGroupAheadOfItsTracksInfoIsPostponed(t *testing.T) {
	c, postponed := &core{whole: make(chan int, 1)}, make(chan struct{})
	listener := must(transport.Listen("127.0.0.1:0", transport.Config{Dev: true, OnSession: func(conn transport.Session) {
		s := source.New(source.Config{
			Session: conn, Version: lite.V05, Grant: must(auth.Dev("test").Authorize("/", "")), Origin: c,
			Hop: 2, Log: slog.New(slog.DiscardHandler), Fail: func(err error) { t.Error(err) },
		})
		conn.Accept(func(stream transport.RecvStream) {
			r := lite.NewReader(stream, lite.V05)
			must(r.Type())
			s.Group(watched{stream, postponed}, must(r.GroupHeader()))
		}, nil)
		s.Discover()
	}}))
	defer listener.Close()

	dialer := transport.Dialer{TLS: &tls.Config{InsecureSkipVerify: true}}
	peer := must(dialer.Dial(t.Context(), "tls://"+listener.Addr().String()+"/"))
	defer peer.Close(0, "")
	frame := media.AppendFrame(nil, 0, make([]byte, 1<<20))
	sent := make(chan struct{})
	peer.Accept(func(transport.RecvStream) {}, func(stream transport.Stream) {
		switch must(lite.NewReader(stream, lite.V05).Type()) {
		case lite.StreamAnnounce:
			_, _ = stream.Write(lite.Announce{Active: true, Suffix: "one"}.Append(lite.AnnounceOK{Hop: 1, Active: 1}.Append(nil)))
		case lite.StreamSubscribe:
			defer close(sent)
			_ = must(peer.OpenUni(t.Context())).WriteFrames(lite.GroupHeader{Seq: 7}.Append(nil), []media.Frame{frame}, true)
		case lite.StreamTrack:
			<-sent
			<-postponed
			_ = stream.WriteFrames(lite.TrackInfo{Info: media.Info{Timescale: 1000}}.Append(nil), nil, true)
		}
	})
	select {
	case size := <-c.whole:
		if size != len(frame) {
			t.Errorf("the core got %d bytes of %d", size, len(frame))
		}
	case <-time.After(20 * time.Second):
		t.Error("the group was not postponed, or never came")
	}
}

func (*core) IsState(string) bool                { return false }
func (*core) Enrol(string) (func(), error)       { return func() {}, nil }
func (*core) Reserve(string, int, func()) func() { return func() {} }
