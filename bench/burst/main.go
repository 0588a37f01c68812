// Burst measures what a bare write loop needs to send one group to every viewer
// between real machines. That rate is the egress to declare in a scenario.
//
//	burst -listen :4443 -cert relay.crt -key relay.key  # on the relay's machine
//	burst -dial HOST:4443 -tls 4200 -quic 2100         # on the viewers', in as many processes as it takes
//
// A burst begins at every even second. The machines' clocks need not agree: a
// viewer's wait is counted from the earliest that any group came in its process.
package main

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
)

const (
	period   = 2 * time.Second
	protocol = "burst"
	// joinTime is how long a process takes to open its connections. Bursts count from twice that.
	joinTime = 10 * time.Second
	// udpSockets is what the drill's viewers share.
	udpSockets = 512
)

var (
	listen    = flag.String("listen", "", "send from this address")
	dial      = flag.String("dial", "", "receive from this address")
	cert      = flag.String("cert", "", "any certificate, for the sender")
	key       = flag.String("key", "", "its key")
	size      = flag.Int("size", 5000, "bytes in a group")
	spread    = flag.Duration("spread", 0, "pace each burst over this long")
	overTLS   = flag.Int("tls", 0, "viewers on TLS")
	overQUIC  = flag.Int("quic", 0, "viewers on QUIC")
	duration  = flag.Duration("for", time.Minute, "how long to run")
	quicTuned = &quic.Config{MaxIdleTimeout: time.Minute, HandshakeIdleTimeout: joinTime * 2}
)

func main() {
	flag.Parse()
	if *listen != "" {
		go send()
		time.Sleep(*duration)
	} else {
		receive()
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func send() {
	conf := &tls.Config{Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(*cert, *key))}, NextProtos: []string{protocol}, DynamicRecordSizingDisabled: true}
	var mu sync.Mutex
	var viewers []io.Writer
	join := func(w io.Writer) {
		mu.Lock()
		defer mu.Unlock()
		viewers = append(viewers, w)
	}
	go func() {
		for l := must(tls.Listen("tcp", *listen, conf)); ; {
			conn := must(l.Accept()).(*tls.Conn)
			go func() {
				if conn.HandshakeContext(context.Background()) == nil {
					join(conn)
				}
			}()
		}
	}()
	go func() {
		for l := must(quic.ListenAddr(*listen, conf, quicTuned)); ; {
			join(must(must(l.Accept(context.Background())).OpenUniStream()))
		}
	}()
	group := make([]byte, *size)
	for {
		began := time.Now().Truncate(period).Add(period)
		time.Sleep(time.Until(began))
		mu.Lock()
		all := viewers
		mu.Unlock()
		burst(all, group, began)
		fmt.Printf("wrote to %d viewers in %v\n", len(all), time.Since(began).Round(time.Millisecond))
	}
}

// burst writes to the viewers in order. A QUIC write waits for its packets to
// leave, so there are several writers for each core.
func burst(viewers []io.Writer, group []byte, began time.Time) {
	var next atomic.Int64
	var writers sync.WaitGroup
	for range 16 * runtime.GOMAXPROCS(0) {
		writers.Go(func() {
			for i := int(next.Add(1)) - 1; i < len(viewers); i = int(next.Add(1)) - 1 {
				time.Sleep(time.Until(began.Add(*spread * time.Duration(i) / time.Duration(len(viewers)))))
				_, _ = viewers[i].Write(group) // a failure shows at the viewer
			}
		})
	}
	writers.Wait()
}

func receive() {
	conf := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}}
	relay := must(net.ResolveUDPAddr("udp", *dial))
	sockets := make([]*quic.Transport, udpSockets)
	for i := range sockets {
		sockets[i] = &quic.Transport{Conn: must(net.ListenUDP("udp", nil))}
	}
	var mu sync.Mutex
	var waits []time.Duration
	started, total := time.Now(), *overTLS+*overQUIC
	for i := range total {
		time.Sleep(time.Until(started.Add(joinTime * time.Duration(i) / time.Duration(total))))
		go func() {
			var from io.Reader
			if i**overQUIC%total < *overQUIC { // the two kinds are interleaved
				conn, err := sockets[i%udpSockets].Dial(context.Background(), relay, conf, quicTuned)
				if err != nil { // quic-go refuses while 32 connections wait to be accepted
					conn = must(sockets[i%udpSockets].Dial(context.Background(), relay, conf, quicTuned))
				}
				from = must(conn.AcceptUniStream(context.Background()))
			} else {
				from = must((&tls.Dialer{Config: conf}).DialContext(context.Background(), "tcp", *dial))
			}
			for group := make([]byte, *size); ; {
				if _, err := io.ReadFull(from, group); err != nil {
					return
				}
				// The offset allows for a clock that is behind the sender's.
				if now := time.Now().Add(100 * time.Millisecond); now.Sub(started) > 2*joinTime {
					mu.Lock()
					waits = append(waits, now.Sub(now.Truncate(period)))
					mu.Unlock()
				}
			}
		}()
	}
	time.Sleep(time.Until(started.Add(*duration)))
	mu.Lock()
	slices.Sort(waits)
	at := func(q float64) time.Duration {
		return (waits[int(q*float64(len(waits)-1))] - waits[0]).Round(time.Millisecond)
	}
	fmt.Printf("%d groups: p50 %v, p99 %v, p99.9 %v, max %v\n", len(waits), at(0.5), at(0.99), at(0.999), at(1))
}
