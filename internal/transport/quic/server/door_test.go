package server

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"maps"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/testutils/simnet"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/transport/ledger"
	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/quic/packet"
	"github.com/hitless/hitless/internal/transport/quic/state"
	"github.com/hitless/hitless/internal/transport/socket"
)

var stranger = netip.MustParseAddrPort("192.0.2.1:1")

// rig is a server and a dialer in virtual time, on a path with a round trip of 20 ms. It counts the server's datagrams.
type rig struct {
	*Server
	simnet.PerfectRouter
	dial           func(protocols ...string) (*quic.Conn, error)
	sent, retries  atomic.Int64
	beforeDelivery func()
	queue          atomic.Int64 // a Duration that the server's datagrams wait
	curve          tls.CurveID
	spread         atomic.Int64 // a Duration by which every other datagram of the client's is late
	heard          atomic.Int64
}

func (r *rig) SendPacket(p simnet.Packet) error {
	delay := 10 * time.Millisecond
	if p.From.(*net.UDPAddr).Port == 1 {
		delay += time.Duration(r.queue.Load())
		if r.sent.Add(1); p.Data[0] >= 0xf0 {
			r.retries.Add(1)
		}
	} else if r.heard.Add(1)%2 == 0 {
		delay += time.Duration(r.spread.Load())
	}
	time.AfterFunc(delay, func() {
		if r.beforeDelivery != nil {
			r.beforeDelivery()
		}
		_ = r.PerfectRouter.SendPacket(p)
	})
	return nil
}

// conns lists the connections, always in one order.
func (r *rig) conns() []*Conn {
	r.door.mu.Lock()
	defer r.door.mu.Unlock()
	return slices.SortedFunc(maps.Values(r.door.conns), func(a, b *Conn) int { return slices.Compare(a.firstID.Bytes(), b.firstID.Bytes()) })
}

// withRig also checks that the server holds nothing once its clients have gone silent.
func withRig(t *testing.T, retryAbove int64, f func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r, conf := &rig{curve: tls.CurveP256}, auth.Dev("dev").ServerTLS()
		near, far := simnet.NewSimConn(&net.UDPAddr{IP: net.IPv6loopback, Port: 1}, r), simnet.NewSimConn(&net.UDPAddr{IP: net.IPv6loopback, Port: 2}, r)
		conf.NextProtos = []string{"test"}
		r.Server, _ = New([]net.PacketConn{near}, Config{
			TLS: conf, Limits: state.Limits{Data: 100, StreamData: 100, UniStreams: 1}, Ledger: ledger.New(1<<30, 1), RetryAbove: retryAbove, Unheard: new(atomic.Int64), Greet: func(*Conn) {},
			Serve: func(c *Conn) { c.Accept(func(mux.RecvStream) {}, func(mux.Stream) {}) },
			Screen: func(protocols []string, _ netip.Addr) Terms {
				return Terms{Refused: len(protocols) > 1, Reason: "full", Idle: time.Minute, KeepAlive: 25 * time.Second}
			},
		})
		r.Start()
		defer r.Close()
		dialer := &quic.Transport{Conn: far}
		r.dial = func(protocols ...string) (*quic.Conn, error) {
			secure := &tls.Config{InsecureSkipVerify: true, NextProtos: protocols, CurvePreferences: []tls.CurveID{r.curve}}
			return dialer.Dial(t.Context(), near.LocalAddr(), secure, &quic.Config{MaxIdleTimeout: time.Minute, DisablePathMTUDiscovery: true})
		}
		f(t, r)
		_ = errors.Join(dialer.Close(), far.Close())
		time.Sleep(2 * time.Minute)
		synctest.Wait()
		if l := r.loops[0]; len(l.conns)+len(l.timers)+len(r.door.conns) > 0 || r.handshakes.Load() != 0 || r.cfg.Unheard.Load() != 0 {
			t.Errorf("%d IDs, %d timers and %d handshakes are left", len(l.conns)+len(r.door.conns), len(l.timers), r.handshakes.Load())
		}
	})
}

func TestParkedConnectionsHaveNoGoroutinesAndTakeFewPackets(t *testing.T) {
	withRig(t, 100, func(t *testing.T, r *rig) {
		const count = 20
		var last *quic.Conn
		for range count {
			last, _ = r.dial("test")
		}
		time.Sleep(time.Second)
		synctest.Wait()
		stacks := make([]byte, 1<<20)
		all := string(stacks[:runtime.Stack(stacks, true)])
		if strings.Contains(all, "server.(*Conn)") || strings.Contains(all, "serverHandshake") {
			t.Errorf("a connection has a goroutine:\n%s", all)
		}
		handshakes := r.sent.Swap(0)
		time.Sleep(100 * time.Second)
		if err := context.Cause(last.Context()); err != nil || handshakes > 3*count || r.sent.Load() > 4*count {
			t.Errorf("%d datagrams for handshakes, and %d for keep-alives: %v", handshakes, r.sent.Load(), err)
		}
	})
}

func TestAQueueAtTheServersOwnPortDrawsFewProbes(t *testing.T) {
	withRig(t, 100, func(t *testing.T, r *rig) {
		const count = 200
		for range count {
			_, _ = r.dial("test")
		}
		time.Sleep(time.Second)
		synctest.Wait()
		r.sent.Store(0)
		r.queue.Store(int64(170 * time.Millisecond))
		for _, c := range r.conns() {
			c.Ping()
			time.Sleep(10 * time.Microsecond) // the sockets hold few packets
		}
		if time.Sleep(time.Second); r.sent.Load() < count || r.sent.Load() > count*3/2 {
			t.Errorf("%d packets became %d", count, r.sent.Load())
		}
	})
}

func TestAPortThatDropsEverythingIsOfferedLittleAndRecovers(t *testing.T) {
	withRig(t, 100, func(t *testing.T, r *rig) {
		const count, messages = 400, 9
		for range count {
			_, _ = r.dial("test")
		}
		time.Sleep(time.Second)
		synctest.Wait()
		r.sent.Store(0)
		r.queue.Store(int64(time.Minute))
		answered := map[*Conn]func() bool{}
		for range messages {
			for _, c := range r.conns() {
				answered[c] = c.Ping()
				time.Sleep(100 * time.Millisecond / count)
			}
		}
		if r.queue.Store(0); r.sent.Load() > count*messages/3 {
			t.Errorf("%d messages became %d packets", count*messages, r.sent.Load())
		}
		time.Sleep(1500 * time.Millisecond)
		for _, answered := range answered {
			if !answered() {
				t.Fatal("a connection has not recovered")
			}
		}
	})
}

func TestACrowdRepairsItsLossesSoonAfterAnOutage(t *testing.T) {
	withRig(t, 100, func(t *testing.T, r *rig) {
		const count, outage = 400, 300 * time.Millisecond
		for range count {
			_, _ = r.dial("test")
		}
		time.Sleep(time.Second)
		synctest.Wait()
		r.queue.Store(int64(time.Minute))
		var answers []func() bool
		for _, c := range r.door.conns {
			answers = append(answers, c.Ping())
			time.Sleep(outage / count)
		}
		r.queue.Store(0)
		time.Sleep(500 * time.Millisecond)
		if waiting := len(slices.DeleteFunc(answers, func(answered func() bool) bool { return answered() })); waiting > count/20 {
			t.Errorf("%d of %d connections still wait", waiting, count)
		}
	})
}

func TestJunkWithAConnectionsIDTakesNoneOfItsPace(t *testing.T) {
	withRig(t, 100, func(t *testing.T, r *rig) {
		_, _ = r.dial("test")
		time.Sleep(time.Second)
		synctest.Wait()
		r.loops[0].mu.Lock()
		ids := maps.Clone(r.loops[0].conns)
		r.loops[0].mu.Unlock()
		for id, c := range ids {
			junk := append(binary.LittleEndian.AppendUint64([]byte{0x40}, id), make([]byte, 30)...)
			for range 10_000 {
				r.loops[0].dispatch([]socket.Datagram{{Bytes: slices.Clone(junk), Remote: stranger}})
			}
			if !c.Held.Take(100) {
				t.Fatal("it took it all")
			}
		}
	})
}

func TestUnderLoadAClientProvesItsAddressUnlessItIsRefused(t *testing.T) {
	withRig(t, 0, func(t *testing.T, r *rig) {
		_, err := r.dial("test", "unwelcome")
		if refusal, ok := errors.AsType[*quic.TransportError](err); !ok || refusal.ErrorMessage != "full" || r.sent.Load() != 1 {
			t.Errorf("a refusal took %d datagrams: %v", r.sent.Load(), err)
		}
		for others := range int64(2) { // with any, the hello is not even read
			r.handshakes.Add(others)
			if _, err := r.dial("test"); err != nil || r.retries.Swap(0) == 0 {
				t.Errorf("no Retry, or %v", err)
			}
			r.handshakes.Add(-others)
		}
		if _, err := r.dial("unknown"); err == nil {
			t.Error("an unknown protocol was accepted")
		}
	})
}

func TestUnderLoadAHelloInPiecesProvesItsAddressToo(t *testing.T) {
	withRig(t, 0, func(t *testing.T, r *rig) {
		r.curve = tls.X25519MLKEM768
		r.spread.Store(int64(20 * time.Millisecond))
		if _, err := r.dial("test"); err != nil || r.retries.Load() == 0 {
			t.Errorf("no Retry, or %v", err)
		}
	})
}

func TestATokenIsGoodForOneAddressAndIDAndNotForLong(t *testing.T) {
	tokens := newTokens()
	issued := state.Arrival{From: state.Route{Remote: stranger}, Destination: packet.IDOf([]byte("retry-id")), BeforeRetry: packet.IDOf([]byte("first-id"))}
	token := tokens.issue(time.Minute, &issued)
	same, moved, renamed := issued, issued, issued
	same.BeforeRetry, moved.From.Remote, renamed.Destination = packet.ID{}, netip.AddrPortFrom(stranger.Addr(), 2), issued.BeforeRetry
	if !tokens.check(time.Minute+tokenLife, token, &same) || same != issued {
		t.Error("it was not accepted")
	}
	if tokens.check(2*time.Minute, token, &same) || tokens.check(time.Minute, token, &moved) || tokens.check(time.Minute, token, &renamed) || newTokens().check(time.Minute, token, &same) {
		t.Error("it was accepted where it should not be")
	}
}

// sealInitial returns a client's first datagram with these frames, and padding.
func sealInitial(id string, frames []byte) []byte {
	keys, _ := packet.InitialKeys([]byte(id))
	header := packet.AppendLong(make([]byte, 0, 2*packet.MinSize+len(frames)), packet.Initial, []byte(id), nil)
	return keys.Seal(append(append(append(header, 0), frames...), make([]byte, packet.MinSize)...), len(header), len(header)+1, 0)
}

func TestForgedHellosHoldLittleAndKeepNobodyOut(t *testing.T) {
	const retryAbove = 10
	withRig(t, retryAbove, func(t *testing.T, r *rig) {
		for i := range rune(500) {
			r.loops[0].dispatch([]socket.Datagram{{Bytes: sealInitial("clientID"+string(i), []byte("\x06\x00\x02ab")), Remote: stranger}})
		}
		held := r.handshakes.Load()
		if _, err := r.dial("test"); err != nil || held > 2*retryAbove+1 {
			t.Errorf("%d handshakes were held: %v", held, err)
		}
	})
}

func TestOneAddressCannotKeepOthersOut(t *testing.T) {
	withRig(t, 0, func(t *testing.T, r *rig) {
		// The flood takes whatever the door has to give, just before each packet of the other's.
		r.beforeDelivery = func() {
			for _, limit := range []*fairLimit{r.door.opens, r.door.provenOpens, r.door.answers} {
				for limit.allow(r.now(), stranger) {
					continue
				}
			}
		}
		if _, err := r.dial("test"); err != nil {
			t.Error(err)
		}
	})
}

// Anybody can seal an Initial packet, so the bytes are tried as its frames too.
func FuzzFirstDatagram(f *testing.F) {
	f.Add([]byte("\x06\x00\x06\x01\x00\x00\x02ab"))
	f.Add([]byte("\xc0\x00\x00\x00\x02\xff"))
	f.Add([]byte("\x40 a packet of a connection that is gone"))
	f.Fuzz(func(t *testing.T, b []byte) {
		withRig(t, 1, func(_ *testing.T, r *rig) {
			for _, datagram := range [][]byte{sealInitial("clientID", b), append(b[:len(b):len(b)], make([]byte, packet.MinSize)...), []byte(string(b))} {
				r.loops[0].dispatch([]socket.Datagram{{Bytes: datagram, Remote: stranger}})
			}
		})
	})
}

// A client takes only one Retry (RFC 9000, section 8.1.2).
func TestAnExpiredTokenDoesNotDrawASecondRetry(t *testing.T) {
	withRig(t, -1, func(t *testing.T, r *rig) {
		id := []byte("retry-id")
		token := r.door.tokens.issue(r.now(), &state.Arrival{From: state.Route{Remote: stranger}, Destination: packet.IDOf(id), BeforeRetry: packet.IDOf([]byte("first-id"))})
		time.Sleep(2 * tokenLife)
		answer := r.meetStranger(&packet.Header{Type: packet.Initial, Destination: id, Token: token}, &socket.Datagram{Bytes: make([]byte, packet.MinSize), Remote: stranger})
		if len(answer) > 0 && answer[0] >= 0xf0 {
			t.Error("it was sent another Retry")
		}
	})
}

func TestAClientIsToldThatItsTokenHasExpired(t *testing.T) {
	withRig(t, -1, func(t *testing.T, r *rig) {
		conn := simnet.NewSimConn(&net.UDPAddr{IP: net.IPv6loopback, Port: 3}, r)
		defer conn.Close()
		patient := &quic.Transport{Conn: conn}
		defer patient.Close()
		r.queue.Store(int64(tokenLife + time.Second))
		secure := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"test"}}
		_, err := patient.Dial(t.Context(), &net.UDPAddr{IP: net.IPv6loopback, Port: 1}, secure, &quic.Config{HandshakeIdleTimeout: time.Minute})
		if refusal, ok := errors.AsType[*quic.TransportError](err); !ok || refusal.ErrorCode != quic.InvalidToken {
			t.Errorf("it got %v", err)
		}
	})
}
