package ingest

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/transmux"
)

// Null packets have no counter, so only the socket knows of the loss.
func TestWhatTheSocketDropsCountsAsLost(t *testing.T) {
	quiet := slog.New(slog.DiscardHandler)
	port, err := listenUDP("127.0.0.1:0", "", "", quiet)
	if err != nil {
		t.Fatal(err)
	}
	defer port.shut()
	nowhere := func(ctx context.Context, _, _ string) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() }
	p, err := client.NewPublisher(client.PublisherConfig{Channel: "tv", Mesh: client.Mesh{Relays: []string{"ws://127.0.0.1:1"}, Dial: nowhere}})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Abort()
	sender, err := net.Dial("udp", port.conn.LocalAddr().String())
	if err != nil || port.conn.SetReadBuffer(16<<10) != nil {
		t.Fatal("no sender, or no small buffer: ", err)
	}
	defer sender.Close()
	datagram := bytes.Repeat(append([]byte{0x47, 0x1f, 0xff, 0x10}, make([]byte, 184)...), 7)
	for range 200 {
		_, _ = sender.Write(datagram)
	}
	feed, err := port.next(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var counts transmux.Counts
	done := make(chan error)
	go func() {
		done <- transmux.Publish(t.Context(), transmux.Config{Publisher: p, Group: time.Second, Counts: &counts, Log: quiet}, func(out *transmux.Feed) error {
			return port.pump(out, &feed.line)
		})
	}()
	for end := time.Now().Add(5 * time.Second); counts.Losses.Load() == 0 && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		_, _ = sender.Write(datagram)
	}
	port.close()
	if err := <-done; counts.Losses.Load() == 0 {
		t.Error("no loss was counted before the feed ended: ", err)
	}
}
