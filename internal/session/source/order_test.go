package source_test

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/source"
	"github.com/hitless/hitless/internal/transport"
)

// sorter is a core that pulls a track, and reports when its groups begin and end.
type sorter struct {
	core
	events bool
	calls  chan string
}

func (c *sorter) Attach(_, _ string, _ uint32, p contract.Puller) (contract.Ingest, error) {
	p.Pull("cues")
	return c, nil
}

func (c *sorter) HoldsEvents(string) bool            { return c.events }
func (c *sorter) Begin(_ string, seq media.Seq)      { c.calls <- fmt.Sprint("begin ", seq) }
func (c *sorter) End(_ string, seq media.Seq)        { c.calls <- fmt.Sprint("end ", seq) }
func (*sorter) Frame(string, media.Seq, media.Frame) {}

func (c *sorter) next(t *testing.T, count int) (calls []string) {
	t.Helper()
	for range count {
		select {
		case call := <-c.calls:
			calls = append(calls, call)
		case <-time.After(20 * time.Second):
			t.Fatalf("the core got only %q", calls)
		}
	}
	return calls
}

// publishTo connects a stock publisher, and returns what opens a group's stream. That returns what sends the group.
func publishTo(t *testing.T, scheme string, c *sorter) (open func(media.Seq) (send func())) {
	c.calls = make(chan string, 16)
	listener := must(transport.Listen("127.0.0.1:0", transport.Config{Dev: true, OnSession: func(conn transport.Session) {
		s := source.New(source.Config{
			Session: conn, Version: lite.V05, Grant: must(auth.Dev("test").Authorize("/", "")), Origin: c,
			Hop: 2, Log: slog.New(slog.DiscardHandler), Fail: func(err error) { t.Error(err) },
		})
		conn.Accept(func(stream transport.RecvStream) {
			r := lite.NewReader(stream, lite.V05)
			if _, err := r.Type(); err == nil {
				s.Group(stream, must(r.GroupHeader()))
			}
		}, func(transport.Stream) {})
		s.Discover()
	}}))
	t.Cleanup(func() { _ = listener.Close() })
	dialer := transport.Dialer{TLS: &tls.Config{InsecureSkipVerify: true}}
	peer := must(dialer.Dial(t.Context(), scheme+"://"+listener.Addr().String()+"/"))
	t.Cleanup(func() { peer.Close(0, "") })
	open = func(seq media.Seq) func() {
		stream := must(peer.OpenUni(t.Context()))
		return func() {
			_ = stream.WriteFrames(lite.GroupHeader{Seq: seq}.Append(nil), []media.Frame{media.AppendFrame(nil, 0, []byte("cue"))}, true)
		}
	}
	peer.Accept(func(transport.RecvStream) {}, func(stream transport.Stream) {
		switch kind, _ := lite.NewReader(stream, lite.V05).Type(); kind {
		case lite.StreamAnnounce:
			_, _ = stream.Write(lite.Announce{Active: true, Suffix: "one"}.Append(lite.AnnounceOK{Hop: 1, Active: 1}.Append(nil)))
		case lite.StreamSubscribe:
			open(1)()
		case lite.StreamTrack:
			_ = stream.WriteFrames(lite.TrackInfo{Info: media.Info{Timescale: 1000}}.Append(nil), nil, true)
		}
	})
	c.next(t, 2)
	return open
}

func TestEventsReachTheCoreInTheOrderOfTheirStreams(t *testing.T) {
	for _, scheme := range []string{"tls", "ws", "moql", "https"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			c := &sorter{events: true}
			open := publishTo(t, scheme, c)
			// The first and the last have one low byte, so the core can't have both open.
			first, second, third := open(90000), open(90001), open(90256)
			third()
			second()
			time.Sleep(20 * time.Millisecond)
			first()
			calls := c.next(t, 6)
			at := func(call string) int { return slices.Index(calls, call) }
			if at("begin 90000") > at("begin 90001") || at("begin 90001") > at("begin 90256") || at("end 90000") > at("begin 90256") {
				t.Errorf("the core got %q", calls)
			}
		})
	}
}

func TestAStreamThatNeverComesDoesNotKeepAGroupOut(t *testing.T) {
	for _, events := range []bool{false, true} {
		c := &sorter{events: events}
		open := publishTo(t, "tls", c)
		open(2)
		open(3)()
		if calls := c.next(t, 2); calls[1] != "end 3" {
			t.Errorf("the core got %q", calls)
		}
	}
}
