package transport_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

// filtered returns an address whose packets reach l, if pass says so. It is told whether each begins a handshake.
func filtered(t *testing.T, l *transport.Listener, pass func(handshake bool) bool) string {
	front := must(net.ListenPacket("udp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = front.Close() })
	go func() {
		backs := map[string]net.Conn{}
		for b := make([]byte, 1500); ; {
			n, from, err := front.ReadFrom(b)
			if err != nil {
				return
			}
			if !pass(n > 5 && b[0]&0xf0 == 0xc0 && string(b[1:5]) == "\x00\x00\x00\x01") {
				continue
			}
			if backs[from.String()] == nil {
				back := must(net.Dial("udp", l.Addr().String()))
				defer back.Close()
				backs[from.String()] = back
				go func() {
					b := make([]byte, 1500)
					for n, err := back.Read(b); err == nil; n, err = back.Read(b) {
						_, _ = front.WriteTo(b[:n], from)
					}
				}()
			}
			_, _ = backs[from.String()].Write(b[:n])
		}
	}()
	return front.LocalAddr().String()
}

func TestAViewersDialOnQUICWaitsForARelayThatIsAbsent(t *testing.T) {
	t.Parallel()
	l, _ := listen(t, transport.Config{Dev: true})
	// The relay returns at the third knock, which is after the first handshake has timed out.
	var knocks, handshakes atomic.Int32
	addr := filtered(t, l, func(handshake bool) bool {
		if !handshake {
			return knocks.Add(1) >= 3
		}
		if knocks.Load() == 2 {
			handshakes.Add(1)
		}
		return knocks.Load() >= 3
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s, err := (&transport.Dialer{TLS: insecure}).DialFor(ctx, "moql://"+addr, transport.Move)
	if err != nil {
		t.Fatal(err)
	}
	if s.Close(0, ""); handshakes.Load() > 0 {
		t.Error("it repeated the handshake before it had an answer")
	}
}

func TestAViewersDialOnQUICIsNotRepeatedAtARelayThatIsOnlySwamped(t *testing.T) {
	t.Parallel()
	l, _ := listen(t, transport.Config{Dev: true})
	var knocks atomic.Int32
	addr := filtered(t, l, func(handshake bool) bool { return !handshake && knocks.Add(1) > 0 })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	// A second knock follows if a busy machine held up the first one's answer.
	if _, err := (&transport.Dialer{TLS: insecure}).DialFor(ctx, "moql://"+addr, transport.Move); err == nil || ctx.Err() != nil || knocks.Load() > 3 {
		t.Errorf("after %d knocks: %v", knocks.Load(), err)
	}
}

func TestADialToARelayThatWasSilentWaitsOutItsJam(t *testing.T) {
	t.Parallel()
	l, _ := listen(t, transport.Config{Dev: true})
	l.SetPressure(transport.Jammed)
	var knocks, early atomic.Int32
	addr := filtered(t, l, func(handshake bool) bool {
		if handshake && knocks.Load() < 2 {
			early.Add(1)
		} else if !handshake && knocks.Add(1) == 2 {
			l.SetPressure(transport.Easy)
		}
		return true
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s, err := (&transport.Dialer{TLS: insecure}).DialFor(transport.KnockFirst(ctx), "moql://"+addr, transport.Move)
	if err != nil {
		t.Fatal(err)
	}
	if s.Close(0, ""); early.Load() > 0 {
		t.Error("it began a handshake during the jam")
	}
}
