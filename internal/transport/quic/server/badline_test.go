package server_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/testutils/simnet"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/quic/server"
	"github.com/hitless/hitless/internal/transport/quic/state"
)

// badLine begins to lose, repeat, damage and reorder datagrams after a second. Its NAT then gives the client a new address every second.
type badLine struct {
	simnet.PerfectRouter
	began time.Time

	mu      sync.Mutex
	random  *rand.Rand
	outside net.Addr
}

func (l *badLine) SendPacket(p simnet.Packet) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	second := int(time.Since(l.began).Seconds())
	switch p.To.String() {
	case relayAddr.String():
		l.outside = &net.UDPAddr{IP: net.IPv4(192, 0, 2, byte(second/2)), Port: 1000 + second}
		p.From = l.outside
	case l.outside.String():
		p.To = viewerAddr
	default:
		return nil
	}
	delay, deliver := 20*time.Millisecond, func() { _ = l.PerfectRouter.SendPacket(p) }
	switch n := l.random.IntN(100); {
	case second == 0:
	case n < 4:
		return nil
	case n < 5:
		p.Data[l.random.IntN(len(p.Data))]++
	case n < 7:
		time.AfterFunc(2*delay, deliver)
	case n < 12:
		delay += time.Duration(l.random.Int64N(int64(delay)))
	}
	time.AfterFunc(delay, deliver)
	return nil
}

func echo(s mux.Stream) {
	if _, err := io.Copy(s, s); err != nil || s.Close() != nil {
		s.Reset(1)
	}
}

func checkEcho(t *testing.T, s *quic.Stream, sent []byte, cut bool) {
	go func() {
		if _, err := s.Write(sent); cut || err != nil || s.Close() != nil {
			s.CancelWrite(1)
		}
	}()
	got, err := io.ReadAll(s)
	if (err != nil) != cut || !bytes.HasPrefix(sent, got) || !cut && len(got) < len(sent) {
		t.Errorf("%d bytes came back as %d, with %v; cut: %v", len(sent), len(got), err, cut)
	}
}

func TestStreamsCrossABadLineUnchangedAndACutOneNeverFinishes(t *testing.T) {
	for seed := range byte(4) {
		synctest.Test(t, func(t *testing.T) {
			line := &badLine{began: time.Now(), random: rand.New(rand.NewPCG(uint64(seed), 0))}
			near, far := simnet.NewSimConn(relayAddr, line), simnet.NewSimConn(viewerAddr, line)
			defer far.Close()
			conf := auth.Dev("dev").ServerTLS()
			conf.NextProtos = []string{"echo"}
			relay, _ := server.New([]net.PacketConn{near}, server.Config{
				TLS: conf, Limits: state.Limits{Data: 64 << 10, StreamData: 48 << 10, BidiStreams: 8}, RetryAbove: 10, Unheard: new(atomic.Int64),
				Screen: func([]string, netip.Addr) server.Terms { return server.Terms{Idle: time.Hour, KeepAlive: time.Minute} },
				Greet:  func(*server.Conn) {}, Serve: func(c *server.Conn) { c.Accept(nil, echo) },
			})
			relay.Start()
			defer relay.Close()
			dialer := &quic.Transport{Conn: far}
			defer dialer.Close()
			secure := &tls.Config{InsecureSkipVerify: true, NextProtos: conf.NextProtos}
			conn := must(dialer.Dial(t.Context(), relayAddr, secure, &quic.Config{MaxIdleTimeout: time.Hour, KeepAlivePeriod: time.Second}))
			source := rand.NewChaCha8([32]byte{seed})
			var streams sync.WaitGroup
			for i := range 100 {
				s, sent := must(conn.OpenStreamSync(t.Context())), make([]byte, source.Uint64()%(2<<(i%19)))
				must(source.Read(sent))
				streams.Go(func() { checkEcho(t, s, sent, i%5 == 0) })
			}
			streams.Wait()
		})
	}
}
