package transport_test

import (
	"context"
	"io"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/world/network"
	"github.com/hitless/hitless/internal/transport"
)

// counted is a viewer's session on a line with a round trip of 2 ms, in virtual time.
type counted struct {
	*testing.T
	viewer, relay transport.Session
	network       *network.Network
	up, down      *network.Line
}

// packets returns how many cross the line each way, from f's beginning until a second after its end.
func (c *counted) packets(f func()) (up, down int) {
	c.network.Change(func() { c.up.Traffic, c.down.Traffic = network.Traffic{}, network.Traffic{} })
	f()
	time.Sleep(time.Second)
	c.network.Change(func() { up, down = int(c.up.Passed), int(c.down.Passed) })
	return up, down
}

// echoLater answers as one of several goroutines would.
func echoLater(s transport.Stream) {
	for {
		b, err := s.ReadByte()
		if err != nil {
			return
		}
		time.Sleep(time.Duration(b) * 300 * time.Microsecond)
		_, _ = s.Write([]byte{b})
	}
}

func countPackets(t *testing.T, scheme string, test func(c *counted, dial func())) {
	bubble := func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		c := &counted{T: t, network: network.New(ctx, 0), up: &network.Line{Delay: time.Millisecond}, down: &network.Line{Delay: time.Millisecond}}
		near, far := c.network.Add(netip.MustParseAddr("127.0.0.1")), c.network.Add(netip.MustParseAddr("127.0.0.2"))
		far.Out, far.In = c.up, c.down
		l, sessions := listen(t, transport.Config{Dev: true, Bind: func(string) (net.Listener, []net.PacketConn, error) {
			return must(near.Listen(443)), []net.PacketConn{must(near.ListenPacket(443))}, nil
		}})
		d := transport.Dialer{TLS: insecure, NetDial: far.Dial, ListenPacket: func() (net.PacketConn, error) { return far.ListenPacket(0) }}
		test(c, func() {
			c.viewer = must(d.DialFor(ctx, scheme+"://127.0.0.1", transport.Spare))
			c.viewer.Accept(func(s transport.RecvStream) { _, _ = io.Copy(io.Discard, s) }, nil)
			must(0, must(c.viewer.OpenUni(ctx)).WriteFrames([]byte("setup"), nil, true))
			c.relay = await(t, sessions)
			c.relay.Accept(func(transport.RecvStream) {}, echoLater)
			must(0, must(c.relay.OpenUni(ctx)).WriteFrames([]byte("setup"), nil, true))
		})
		c.viewer.Close(0, "")
		_ = l.Close()
		time.Sleep(time.Minute)
	}
	t.Run(scheme, func(t *testing.T) { synctest.Test(t, bubble) })
}

func TestAViewersRequestsShareAPacketEachWay(t *testing.T) {
	for _, scheme := range secureSchemes {
		countPackets(t, scheme, func(c *counted, dial func()) {
			c.packets(dial)
			var requests []transport.Stream
			for _, step := range []string{"a move", "a change of channel"} {
				up, down := c.packets(func() {
					for _, s := range requests {
						s.Stop(0)
						synctest.Wait()
						s.Reset(0)
					}
					for i := range byte(3) {
						requests = append(requests, must(c.viewer.OpenBidi(c.Context())))
						must(requests[len(requests)-1].Write([]byte{i}))
						synctest.Wait()
					}
				})
				if up > 2 || down > 2 {
					c.Errorf("%s: %s took %d packets up and %d down, with acknowledgements", scheme, step, up, down)
				}
			}
		})
	}
}

func TestThinGroupsAndTheViewersQuestionsAreAllThatCrossesALine(t *testing.T) {
	const rounds, groups, perGroup = 8, 15, 4
	for _, scheme := range []string{"tls", "moql"} {
		countPackets(t, scheme, func(c *counted, dial func()) {
			c.packets(dial)
			questions := must(c.viewer.OpenBidi(c.Context()))
			_, down := c.packets(func() {
				for range rounds {
					for range groups {
						must(0, must(c.relay.OpenUni(c.Context())).WriteFrames(make([]byte, 5400), nil, true))
						time.Sleep(2*time.Second - 10*time.Millisecond)
					}
					must(questions.Write([]byte{0}))
					time.Sleep(groups * 10 * time.Millisecond)
				}
			})
			const gaps = 3 // quic-go leaves out a packet number at random, and a gap is acknowledged at once
			if want := rounds * (groups*perGroup + 1); down < want || down > want+gaps {
				c.Errorf("%s: the relay sent %d packets, want %d", scheme, down, want)
			}
		})
	}
}

func TestParkingTakesFewPackets(t *testing.T) {
	for scheme, want := range map[string]int{"tls": 8, "moql": 7} {
		countPackets(t, scheme, func(c *counted, dial func()) {
			if up, down := c.packets(dial); up+down > want {
				c.Errorf("%s: %d packets up and %d down", scheme, up, down)
			}
		})
	}
}

func TestAViewerIsSlowToRepeatTheEndOfItsHandshake(t *testing.T) {
	countPackets(t, "moql", func(c *counted, dial func()) {
		time.AfterFunc(time.Millisecond/2, func() { c.network.Change(func() { c.up.Delay = 80 * time.Millisecond }) })
		if up, _ := c.packets(dial); up > 6 {
			c.Errorf("it sent %d packets", up)
		}
	})
}
