package e2e

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/meshtest"
)

// unheard is a socket whose datagrams to one address can be lost.
type unheard struct {
	net.PacketConn
	by   string
	lost *atomic.Bool
}

func (u unheard) WriteTo(p []byte, to net.Addr) (int, error) {
	if u.lost.Load() && to.String() == u.by {
		return len(p), nil
	}
	return u.PacketConn.WriteTo(p, to)
}

func TestAViewerOfShortThinGroupsLeavesARelayThatCannotHearIt(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t, "a-b")
	a, b := m.Relay("a").Addr, m.Relay("b").Addr
	m.Hitless("source", "publish", "--relay", "ws://"+b, "--synthetic", "--bitrate", "60000", "--group", "250ms", "radio")
	m.WaitRoutes("a", "radio", 1)
	var lost atomic.Bool
	watcher, err := client.NewWatcher(client.WatcherConfig{Mesh: client.Mesh{
		Relays: []string{"moql://" + a, "moql://" + b}, InOrder: true, TLS: &tls.Config{InsecureSkipVerify: true},
		ListenPacket: func() (net.PacketConn, error) {
			conn, err := net.ListenPacket("udp", "127.0.0.1:0")
			return unheard{conn, a, &lost}, err
		},
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer watcher.Close()
	sub, err := watcher.Subscribe("radio", "video", client.SubscribeOptions{})
	if err != nil {
		t.Fatal(err)
	}
	for n := range 48 {
		lost.Store(n >= 16)
		asked := time.Now()
		if _, err := sub.Next(meshtest.Context(t)); err != nil {
			t.Fatal(err)
		}
		if waited := time.Since(asked); lost.Load() && waited > 3*time.Second {
			t.Fatalf("%v passed between two groups", waited)
		}
	}
}
