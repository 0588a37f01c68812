package server_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/testutils/simnet"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/quic/server"
	"github.com/hitless/hitless/internal/transport/quic/state"
	"github.com/hitless/hitless/internal/transport/quicmux"
)

const (
	ms   = time.Millisecond
	rtt  = 80 * ms
	late = mux.Code(2)
)

// line is a real QUIC connection in virtual time. It has a deep queue towards the viewer.
type line struct {
	*testing.T
	simnet.PerfectRouter
	relay, viewer mux.Session
	accept        func() mux.Session
	// rebind moves the viewer to another port, as a NAT may.
	rebind func()
	// another returns the relay's end of one more connection over the line.
	another func(onUni func(mux.RecvStream)) mux.Session
	port    *port

	mu       sync.Mutex
	random   *rand.Rand
	loss     float64
	rate     float64              // bytes a second towards the viewer; 0 is unlimited
	largest  int                  // datagram that passes, unless 0
	queue    int                  // bytes that may wait for rate, unless 0
	detour   func() time.Duration // by how much a packet towards the viewer falls behind the others, unless nil
	free     time.Time
	last     [2]time.Time
	finished map[int]time.Time // when the viewer had each group whole
	received map[int][]byte
}

var viewerAddr, relayAddr = &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1}, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 2}

func (l *line) SendPacket(p simnet.Packet) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.largest > 0 && len(p.Data) > l.largest {
		return nil
	}
	way, leaves := 0, time.Now()
	if p.To.String() != relayAddr.String() {
		way = 1
		if l.queue > 0 && time.Until(l.free).Seconds()*l.rate > float64(l.queue) {
			return nil
		}
		if l.rate > 0 {
			leaves = leaves.Add(max(time.Until(l.free), 0) + time.Duration(float64(len(p.Data))/l.rate*1e9))
			l.free = leaves
		}
	}
	if l.random.Float64() >= l.loss {
		l.last[way] = slices.MaxFunc([]time.Time{l.last[way].Add(1), leaves.Add(rtt / 2)}, time.Time.Compare)
		wait := time.Until(l.last[way])
		if way == 1 && l.detour != nil {
			wait += l.detour()
		}
		time.AfterFunc(wait, func() { _ = l.PerfectRouter.SendPacket(p) })
	}
	return nil
}

func (l *line) set(loss, rate float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.loss, l.rate = loss, rate
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func onLine(t *testing.T, seed uint64, f func(*line)) {
	dialled(t, seed, 0, func(l *line) {
		l.viewer.Accept(func(s mux.RecvStream) {
			if b, err := io.ReadAll(s); err == nil {
				l.mu.Lock()
				defer l.mu.Unlock()
				seq := int(binary.BigEndian.Uint16(b))
				l.finished[seq], l.received[seq] = time.Now(), b
			}
		}, nil)
		l.relay = l.accept()
		time.Sleep(time.Second)
		f(l)
	})
}

// dialled calls f as soon as the viewer's handshake is complete. It must set the line's relay.
func dialled(t *testing.T, seed uint64, gather time.Duration, f func(*line)) {
	synctest.Test(t, func(t *testing.T) {
		l := &line{T: t, random: rand.New(rand.NewPCG(seed, 0)), finished: map[int]time.Time{}, received: map[int][]byte{}}
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		cert := must(x509.CreateCertificate(rand.NewChaCha8([32]byte{}), new(x509.Certificate), new(x509.Certificate), key.Public(), key))
		conf := &tls.Config{
			Certificates: []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: key}},
			NextProtos:   []string{"test"}, InsecureSkipVerify: true,
		}
		near, far := simnet.NewSimConn(relayAddr, l), simnet.NewSimConn(viewerAddr, l)
		defer near.Close()
		defer far.Close()
		l.port = &port{PacketConn: near}
		accepted := make(chan mux.Session, 1)
		relay, _ := server.New([]net.PacketConn{l.port}, server.Config{
			TLS: conf, Limits: state.Limits{Data: 8 << 20, StreamData: 4 << 20, BidiStreams: 100, UniStreams: 100}, RetryAbove: 10, Unheard: new(atomic.Int64),
			Screen: func([]string, netip.Addr) server.Terms {
				return server.Terms{Idle: 30 * time.Second, KeepAlive: time.Minute}
			},
			Greet: func(*server.Conn) {}, Serve: func(c *server.Conn) { accepted <- c },
		})
		relay.Start()
		defer relay.Close()
		dialer := &quic.Transport{Conn: far}
		defer dialer.Close()
		conn := must(dialer.Dial(t.Context(), relayAddr, conf, &quic.Config{MaxIncomingUniStreams: 1000, Tracer: quicmux.RankFinishes}))
		other := &quic.Transport{Conn: simnet.NewSimConn(&net.UDPAddr{IP: viewerAddr.IP, Port: 3}, l)}
		defer other.Conn.Close()
		defer other.Close()
		l.rebind = func() {
			path := must(conn.AddPath(other))
			must(0, path.Probe(t.Context()))
			must(0, path.Switch())
		}
		l.viewer = quicmux.Raw(conn, mux.Info{Over: mux.QUIC, Request: new(url.URL)}, gather, nil)
		l.accept = func() mux.Session { return <-accepted }
		l.another = func(onUni func(mux.RecvStream)) mux.Session {
			quicmux.Raw(must(dialer.Dial(t.Context(), relayAddr, conf, nil)), mux.Info{Over: mux.QUIC}, 0, nil).Accept(onUni, nil)
			return l.accept()
		}
		f(l)
		l.viewer.Close(0, "")
		l.relay.Close(0, "")
		time.Sleep(time.Minute)
	})
}

// send sends a group as a relay does to a stock viewer.
func (l *line) send(seq, size int, deadline time.Time) {
	s := must(l.relay.OpenUni(l.Context()))
	s.JoinSeries(1, late)
	_ = s.SetWriteDeadline(deadline)
	if s.FinishConfirmed(append(binary.BigEndian.AppendUint16(nil, uint16(seq)), make([]byte, size)...), nil) != nil {
		s.Reset(late)
	}
}

func (l *line) arrival(seq int) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.finished[seq]
}

func TestASeriesFinishesInOrderUnderLossAndKeepsUp(t *testing.T) {
	for _, c := range []struct {
		length time.Duration
		size   int
	}{{20 * ms, 200}, {100 * ms, 2000}, {400 * ms, 5000}} {
		for seed := range uint64(5) {
			onLine(t, seed, func(l *line) {
				const count, backlog = 200, 4
				l.set(0.03, 0)
				start := time.Now()
				due := func(seq int) time.Time { return start.Add(time.Duration(max(seq-backlog, 0)) * c.length) }
				for seq := range count {
					time.Sleep(time.Until(due(seq)))
					l.send(seq, c.size, due(seq).Add(4*time.Second))
				}
				time.Sleep(5 * time.Second)
				for seq := range count {
					if at := l.arrival(seq); at.IsZero() || at.Before(l.arrival(seq-1)) {
						l.Fatalf("groups of %v, seed %d: %d came at %v, and the one before at %v", c.length, seed, seq, at, l.arrival(seq-1))
					}
				}
			})
		}
	}
}

func TestASeriesCostsSmallGroupsThatAreFarApartNoTime(t *testing.T) {
	onLine(t, 0, func(l *line) {
		for seq := range 5 {
			sent := time.Now()
			l.send(seq, 5000, sent.Add(2*time.Second))
			time.Sleep(2 * time.Second)
			if took := l.arrival(seq).Sub(sent); took < 0 || took > rtt/2+ms {
				l.Errorf("group %d took %v", seq, took)
			}
		}
	})
}

// The line changes before each group: it is quick, slow behind a deep queue, or dead.
func TestASeriesFinishesNothingLate(t *testing.T) {
	for seed := range uint64(6) {
		onLine(t, seed, func(l *line) {
			const count, slack = 30, 2 * time.Second
			random := rand.New(rand.NewPCG(seed, 1))
			size := []int{5000, 100_000}[seed%2]
			start := time.Now()
			due := func(seq int) time.Time { return start.Add(time.Duration(seq+1) * slack) }
			for seq := range count {
				switch n := random.IntN(4); {
				case seq >= count-8 || n < 2:
					l.set(0, 0)
				case n == 2:
					l.set(0, 20_000+40_000*random.Float64())
				default:
					l.set(1, 0)
				}
				l.send(seq, size, due(seq).Add(-rtt/2-50*ms))
				time.Sleep(time.Until(due(seq)))
			}
			for seq := range count {
				if over := l.arrival(seq).Sub(due(seq)); over > 0 {
					l.Errorf("seed %d: group %d was finished %v late", seed, seq, over)
				}
			}
			if l.arrival(count - 1).IsZero() {
				l.Errorf("seed %d: the series did not recover", seed)
			}
		})
	}
}

// The queue is of other connections' packets, as at a full port.
func TestAFinIsNotSentIntoAQueueThatWouldMakeItLate(t *testing.T) {
	onLine(t, 0, func(l *line) {
		queue := func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.rate, l.free = 1e7, time.Now().Add(100*ms)
		}
		queue()
		time.AfterFunc(175*ms, queue)
		due := time.Now().Add(290 * ms)
		l.send(0, 5000, due.Add(-rtt/2-50*ms))
		if time.Sleep(time.Second); l.arrival(0).After(due) {
			l.Errorf("it was finished %v late", l.arrival(0).Sub(due))
		}
	})
}
