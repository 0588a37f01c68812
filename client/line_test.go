package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// padded gives a channel named "kbit/N" that bitrate.
type padded struct {
	contract.Sink
	frame media.Frame
}

func pad(channel string, sink contract.Sink) contract.Sink {
	var kbit int
	if _, err := fmt.Sscanf(channel, "kbit/%d", &kbit); err != nil {
		return sink
	}
	return padded{sink, media.AppendFrame(nil, 500, make([]byte, kbit*125*int(groupLength/time.Second)/groupFrames))}
}

func (p padded) Append(media.Frame) { p.Sink.Append(p.frame) }

func (p padded) Deliver(g *media.Group) {
	p.Sink.Deliver(&media.Group{Seq: g.Seq, Born: g.Born, Source: g.Source, Frames: slices.Repeat([]media.Frame{p.frame}, groupFrames), Size: groupFrames * len(p.frame)})
}

// line is a viewer's downlink. Its connections share one queue, in which each may have 128 KiB.
type line struct {
	kbit int
	mu   sync.Mutex
	free time.Time
}

type lineConn struct {
	net.Conn
	down net.Conn
}

func (c lineConn) Read(b []byte) (int, error) { return c.down.Read(b) }
func (c lineConn) Close() error               { _ = c.down.Close(); return c.Conn.Close() }

func (l *line) carry(c net.Conn) net.Conn {
	type chunk struct {
		due  time.Time
		data []byte
	}
	chunks := make(chan chunk, 32)
	near, far := net.Pipe()
	go func() {
		defer close(chunks)
		for b := make([]byte, 4096); ; {
			n, err := io.ReadAtLeast(c, b, 1)
			if err != nil {
				return
			}
			l.mu.Lock()
			l.free = time.Now().Add(max(time.Until(l.free), 0) + time.Duration(n)*8*time.Millisecond/time.Duration(l.kbit))
			due := l.free.Add(3 * oneWay)
			l.mu.Unlock()
			chunks <- chunk{due, bytes.Clone(b[:n])}
		}
	}()
	go func() {
		defer far.Close()
		for c := range chunks {
			time.Sleep(time.Until(c.due))
			_, _ = far.Write(c.data)
		}
	}()
	return lineConn{c, near}
}

func TestAChannelThatFitsPlaysSoonAfterOneThatWasTooBigForTheLine(t *testing.T) {
	stepDown(t, "kbit/6000", func(v *viewing, at time.Duration) { v.expect(at, "unavailable") })
}

func TestAChannelThatFitsPlaysSoonAfterOneThatNearlyFilledTheLine(t *testing.T) {
	stepDown(t, "kbit/1800", func(v *viewing, at time.Duration) {
		v.w.until(at)
		v.mu.Lock()
		defer v.mu.Unlock()
		v.story = nil
	})
}

// stepDown changes from a channel to one of half the line's speed. Until then, watch runs the world.
func stepDown(t *testing.T, from string, watch func(v *viewing, until time.Duration)) {
	t.Helper()
	changes := []time.Duration{21_530 * time.Millisecond} // the next group's notice crosses it
	for at := 20 * time.Second; at < 36*time.Second; at += 1300 * time.Millisecond {
		changes = append(changes, at)
	}
	for _, at := range changes {
		inWorld(t, 4, func(w *world) {
			l := &line{kbit: 2000}
			w.all(func(r *relay) { r.with(func() { r.chunks = 4 }) })
			cfg := client.WatcherConfig{Mesh: w.mesh(), Delivery: client.DeliveryWhole}
			cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
				c, err := w.dial(ctx, network, addr)
				if err != nil {
					return nil, err
				}
				return l.carry(c), nil
			}
			watcher, err := client.NewWatcher(cfg)
			if err != nil {
				t.Fatal(err)
			}
			defer watcher.Close()
			v := &viewing{Watcher: watcher, w: w}
			v.subscribe(from, "video", client.SubscribeOptions{})
			watch(v, at)
			v.sub.Close()
			v.subscribe("kbit/1000", "video", client.SubscribeOptions{})
			w.until(at + 8*time.Second)
			v.mu.Lock()
			defer v.mu.Unlock()
			if story := strings.Join(v.story, ", "); strings.Count(story, "@") < 2 {
				t.Errorf("8 s after a change at %v: %s", at, story)
			}
		})
	}
}
