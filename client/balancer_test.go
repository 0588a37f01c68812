package client_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

// behindBalancer has one address, which leads to the first relay until some time, and then to the second.
func (w *world) behindBalancer(notices time.Duration) client.Mesh {
	mesh := w.mesh()
	mesh.Relays = mesh.Relays[:1]
	mesh.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if time.Since(w.start) >= notices {
			addr = w.relays[1].name
		}
		return w.dial(ctx, network, addr)
	}
	return mesh
}

// drainFirst drains the first relay from 5.2 s, and expects that to be over at some time.
func (w *world) drainFirst(by time.Duration) {
	w.t.Helper()
	w.until(5200 * time.Millisecond)
	ctx, cancel := context.WithTimeout(w.ctx, 14*time.Second)
	defer cancel()
	if w.relays[0].server.Drain(ctx); time.Since(w.start) > by {
		w.t.Errorf("the drain lasted until %v, want %v", time.Since(w.start), by)
	}
}

func TestAViewerBehindABalancerLeavesADrainingRelay(t *testing.T) {
	for _, notices := range []time.Duration{5 * time.Second, 9 * time.Second} {
		inWorld(t, 2, func(w *world) {
			v := w.viewThrough(client.WatcherConfig{Mesh: w.behindBalancer(notices)}, "video", client.SubscribeOptions{})
			w.drainFirst(2 * notices)
			v.expect(19900*time.Millisecond, "100@a, 101@a, 102@a, 103@a, 104@a, 105@a, 106@a, 107@a, 108@a, 109@a")
		})
	}
}

func TestAPublisherBehindABalancerLeavesADrainingRelay(t *testing.T) {
	for _, notices := range []time.Duration{5 * time.Second, 9 * time.Second} {
		inWorld(t, 2, func(w *world) {
			_, track := w.publisherThrough(w.behindBalancer(notices))
			go w.encode(track, 1000)
			w.drainFirst(notices + 8*time.Second)
			w.until(19900 * time.Millisecond)
			got := w.relays[0].received() + " " + w.relays[1].received()
			for seq := range 10 {
				if !strings.Contains(got, fmt.Sprintf("%d:4", seq)) {
					t.Errorf("group %d is not among %q", seq, got)
				}
			}
		})
	}
}
