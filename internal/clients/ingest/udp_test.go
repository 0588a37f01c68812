package ingest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/transmux"
)

func TestASenderThatReturnsFromAnotherPortKeepsItsFirstDatagram(t *testing.T) {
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
	var senders [2]net.Conn
	for i := range senders {
		if senders[i], err = net.Dial("udp", port.conn.LocalAddr().String()); err != nil {
			t.Fatal(err)
		}
		defer senders[i].Close()
	}
	_, _ = senders[0].Write([]byte("old"))
	_, _ = senders[1].Write([]byte("early"))
	old, err := port.next(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		for old.line.bytes.Load() == 0 {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(udpHandover + time.Millisecond)
		_, _ = senders[1].Write([]byte("new"))
	}()
	if err := old.run(t.Context(), transmux.Config{Publisher: p, Group: time.Second, Log: quiet}, 0); !errors.Is(err, errReplaced) {
		t.Fatal(err)
	}
	_, _ = senders[1].Write([]byte("second"))
	if _, err := port.next(t.Context()); err != nil || fmt.Sprintf("%s", port.first) != "[early new]" {
		t.Errorf("the new sender begins with %q, and %v", port.first, err)
	}
}
