package transport_test

import (
	"context"
	"io"
	"runtime"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/ledger"
)

func TestOnQUICOnlyASourceGetsRoomToSendMedia(t *testing.T) {
	for _, scheme := range []string{"moql", "https"} {
		t.Run(scheme, func(t *testing.T) {
			l, sessions := listen(t, transport.Config{Dev: true, Ledger: ledger.New(1<<30, runtime.GOMAXPROCS(0))})
			client := must((&transport.Dialer{TLS: insecure}).Dial(t.Context(), scheme+"://"+l.Addr().String()))
			defer client.Close(0, "")
			relay := await(t, sessions)
			relay.Accept(func(transport.RecvStream) {}, func(transport.Stream) {}) // it reads nothing
			send := func(streams, size int, wait time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), wait)
				defer cancel()
				for range streams {
					s, err := client.OpenUni(ctx)
					if err != nil {
						return err
					}
					_ = s.SetWriteDeadline(time.Now().Add(wait))
					if _, err := s.Write(make([]byte, size)); err != nil {
						return err
					}
				}
				return nil
			}
			transport.Trust(relay, ledger.Viewer)
			if send(1, 100_000, 200*time.Millisecond) == nil || send(40, 0, 200*time.Millisecond) == nil {
				t.Error("a viewer has a source's room")
			}
			transport.Trust(relay, ledger.Source)
			must(0, send(4000, 10, time.Minute))
			must(0, send(2, 3<<20, time.Minute))
		})
	}
}

func TestStreamsCountUntilTheyEnd(t *testing.T) {
	for scheme := range kinds {
		t.Run(scheme, func(t *testing.T) {
			l, sessions := listen(t, transport.Config{Dev: true, Ledger: ledger.New(16<<20, runtime.GOMAXPROCS(0))})
			client := must((&transport.Dialer{TLS: insecure}).Dial(t.Context(), scheme+"://"+l.Addr().String()))
			defer client.Close(0, "")
			relay := await(t, sessions)
			transport.Trust(relay, ledger.Viewer)
			relay.Accept(func(transport.RecvStream) {}, func(s transport.Stream) {
				if _, err := io.ReadAll(s); err == nil {
					_ = s.Close()
				}
			})
			for range 600 {
				s := must(client.OpenBidi(t.Context()))
				must(0, s.WriteFrames(make([]byte, 10), nil, true))
				must(io.ReadAll(s))
			}
			for range 300 {
				if s, err := client.OpenBidi(client.Context()); err == nil {
					_, _ = s.Write([]byte{0})
				}
			}
			await(t, client.Context().Done())
		})
	}
}
