package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAConnectionOpensThoughItsRoundTripIsLong(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		mesh := w.mesh()
		mesh.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			select {
			case <-time.After(5 * time.Second):
				return w.dial(ctx, network, addr)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		v := w.viewThrough(client.WatcherConfig{Mesh: mesh}, "video", client.SubscribeOptions{})
		v.expect(7800*time.Millisecond, "101@a, 102@a, 103@a")
	})
}

func TestARefusedDialIsRepeatedWhenTheRelaySays(t *testing.T) {
	const wait = 7 * time.Second
	for name, start := range map[string]func(*world, client.Mesh){
		"viewer": func(w *world, m client.Mesh) {
			w.viewThrough(client.WatcherConfig{Mesh: m}, "video", client.SubscribeOptions{})
		},
		"publisher": func(w *world, m client.Mesh) { w.publisherThrough(m) },
	} {
		inWorld(t, 1, func(w *world) {
			var dials atomic.Int32
			mesh := w.mesh()
			mesh.Dial = func(context.Context, string, string) (net.Conn, error) {
				dials.Add(1)
				near, far := net.Pipe()
				go func() {
					defer far.Close()
					_, _ = far.Read(make([]byte, 4096))
					_, _ = far.Write([]byte("\x15\x03\x03\x00\x02\x02\x50" + lite.WithRetry("full", wait)))
				}()
				return near, nil
			}
			start(w, mesh)
			if w.until(9*wait - time.Second); dials.Load() != 9 {
				t.Errorf("a %s dialled %d times, want 9", name, dials.Load())
			}
		})
	}
}

func TestARefusedNewcomerPlaysSoonAfterASeatIsFree(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		r := w.relays[0]
		r.serve(viewer.Options{Capacity: 200_000}) // one newcomer fits
		first := w.watch()
		w.until(5 * time.Second)
		second := w.watch()
		second.expect(2*time.Minute, "unavailable")
		first.Close()
		w.until(2*time.Minute + 5*time.Second)
		second.mu.Lock()
		defer second.mu.Unlock()
		if len(second.story) < 2 {
			t.Errorf("5 s after there was room: %v", second.story)
		}
	})
}
