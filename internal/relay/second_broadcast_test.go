package relay

import (
	"context"
	"crypto/tls"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

// studio is a stock source of the channel tv. It answers each subscription to its one state track with the group that it has then.
type studio struct {
	transport.Session
	announcements transport.Stream
	subscriptions chan transport.Stream
	seq           atomic.Uint64
}

func openStudio(t *testing.T, r *Relay, seq uint64) *studio {
	dialer := transport.Dialer{TLS: &tls.Config{InsecureSkipVerify: true}, Protocols: []string{lite.V05.String()}}
	s := &studio{Session: must(dialer.Dial(t.Context(), "tls://"+r.Addr().String()+"/")), subscriptions: make(chan transport.Stream, 16)}
	t.Cleanup(func() { s.Close(0, "") })
	s.seq.Store(seq)
	asked := make(chan transport.Stream, 1)
	s.Accept(func(transport.RecvStream) {}, func(stream transport.Stream) {
		in := lite.NewReader(stream, lite.V05)
		switch kind, _ := in.Type(); kind {
		case lite.StreamAnnounce:
			_, _ = stream.Write(lite.AnnounceOK{Hop: 1}.Append(nil))
			asked <- stream
		case lite.StreamTrack:
			_ = stream.WriteFrames(lite.TrackInfo{Info: media.Info{Timescale: 1000}}.Append(nil), nil, true)
			stream.Stop(0)
		case lite.StreamSubscribe:
			request, _ := in.Subscribe()
			if group, err := s.OpenUni(t.Context()); err == nil && request.Track == tracks[0] {
				seq := s.seq.Load()
				_ = group.WriteFrames(media.AppendFrame(lite.GroupHeader{Subscription: request.ID, Seq: media.Seq(seq)}.Append(nil), 0, []byte{byte(seq)}), nil, true)
				s.subscriptions <- stream
			}
		}
	})
	_ = must(s.OpenUni(t.Context())).WriteFrames(lite.Setup{Path: "/?source=main", Role: lite.RolePublisher}.Append(nil), nil, true)
	s.announcements = receive(t, asked)
	s.announce(t, r, true)
	return s
}

func (s *studio) announce(t *testing.T, r *Relay, active bool) {
	must(s.announcements.Write(lite.Announce{Active: active, Suffix: "tv"}.Append(nil)))
	await(t, "the announcement", func() bool { return len(r.Routes("tv")) > 0 == active })
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatalf("%s never took effect", what)
		}
	}
}

func TestTheCrashOfAStockSourcesSecondBroadcastIsNoEnd(t *testing.T) {
	t.Parallel()
	r := start(t, "a")
	s := openStudio(t, r, 0)
	s.announce(t, r, false)
	s.announce(t, r, true)
	s.Close(0, "")
	await(t, "the loss", func() bool { return slices.Contains(r.LostChannels(), "tv") })
}

func TestAStockSourcesStateMayCountAfreshOnOneConnection(t *testing.T) {
	for name, restart := range map[string]func(*testing.T, *Relay, *studio){
		"in its next broadcast": func(t *testing.T, r *Relay, s *studio) {
			s.announce(t, r, false)
			s.announce(t, r, true)
		},
		"when it is asked again": func(t *testing.T, _ *Relay, s *studio) {
			receive(t, s.subscriptions).Reset(transport.Code(lite.CodeCancel))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := start(t, "a")
			s := openStudio(t, r, 5)
			w := must(client.NewWatcher(client.WatcherConfig{Mesh: client.Mesh{Relays: []string{"ws://" + r.Addr().String()}}}))
			defer w.Close()
			sub := must(w.Subscribe("tv", tracks[0], client.SubscribeOptions{}))
			expect := func(want byte) {
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				for {
					event, err := sub.Next(ctx)
					if err != nil {
						t.Fatalf("state %d never came: %v", want, err)
					}
					if g, ok := event.(*client.Group); ok && g.Frames[0].Payload[0] == want {
						return
					}
				}
			}
			expect(5)
			s.seq.Store(0)
			restart(t, r, s)
			expect(0)
		})
	}
}
