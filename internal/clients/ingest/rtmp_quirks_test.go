package ingest

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/transmux"
)

// rtmpMessage returns one that fits a chunk.
func rtmpMessage(kind byte, ms int, body string) string {
	return string([]byte{3, byte(ms >> 16), byte(ms >> 8), byte(ms), 0, 0, byte(len(body)), kind, 0, 0, 0, 0}) + body
}

// sendRTMP fails the test unless all of a sender's messages are taken. The sender reads nothing once it is publishing.
func sendRTMP(t *testing.T, messages string) {
	synctest.Test(t, func(t *testing.T) {
		const command = 20
		ours, theirs := net.Pipe()
		quiet := slog.New(slog.DiscardHandler)
		go func() {
			defer theirs.Close()
			_ = theirs.SetWriteDeadline(time.Now().Add(time.Minute))
			_ = theirs.SetReadDeadline(time.Now().Add(time.Second))
			go func() {
				_, _ = io.WriteString(theirs, "\x03"+strings.Repeat("\x00", 2*1536)+rtmpMessage(command, 0, "\x02\x00\x07publish\x05\x05\x02\x00\x02tv"))
			}()
			_, _ = io.Copy(io.Discard, theirs)
			_, _ = io.WriteString(theirs, messages+rtmpMessage(command, 0, "\x02\x00\x0cdeleteStream"))
		}()
		s := &rtmpSender{tcp: ours, log: quiet, unwatch: func() bool { return true }}
		defer s.close()
		o, no := s.read()
		if no != nil {
			t.Fatal(no)
		}
		p, err := client.NewPublisher(client.PublisherConfig{Channel: "tv", Mesh: client.Mesh{
			Relays: []string{"ws://127.0.0.1:1"}, Logger: quiet,
			Dial: func(ctx context.Context, _, _ string) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() },
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer p.Abort()
		if _, err = s.accept(o); err == nil {
			err = transmux.Publish(t.Context(), transmux.Config{Publisher: p, Group: time.Second, Log: quiet}, func(f *transmux.Feed) error { return s.pump(f, new(line)) })
		}
		if !errors.Is(err, errHungUp) || int(s.conn.Received()) < len(messages) {
			t.Errorf("the feed ended after %d bytes, with: %v", s.conn.Received(), err)
		}
	})
}

func TestAnRTMPSenderNeedNotReadItsAcknowledgements(t *testing.T) {
	const window, data = 5, 18
	sendRTMP(t, rtmpMessage(window, 0, "\x00\x00\x10\x00")+strings.Repeat(rtmpMessage(data, 0, strings.Repeat("x", 100)), 10_000))
}

func TestAnRTMPSendersSoundMayChangeItsCodec(t *testing.T) {
	const sound = 8
	var messages strings.Builder
	for n, body := range []string{"\x91Opus\xfc\xff\xfe", "\x72G.711", "\x82G.711", "\xaf\x00\x11\x90", "\xaf\x01AAC", "\x91Opus\xfc\xff\xfe"} {
		messages.WriteString(rtmpMessage(sound, 20*n, body))
	}
	sendRTMP(t, messages.String())
}
