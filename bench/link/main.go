// Command link compares ways to carry many feeds between two relays: package
// link with any number of media connections, and QUIC with a stream a feed.
//
// Run it on two machines with a long, lossy path between them:
//
//	link -listen :9000
//	link -dial HOST:9000 -lanes 1 -live 800 -frame 70
//	link -dial HOST:9000 -quic -live 20 -burst 400 -burst-frame 70
//
// The dialling end asks for feeds and prints one line of results. The listening
// end accepts anybody, so keep it on a private network.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

const (
	frameInterval = time.Second / 30
	groupFrames   = 60
)

// A carrier takes messages to the other end.
type carrier interface {
	send(wire.Message)
	flush()
}

func main() {
	var w workload
	listen := flag.String("listen", "", "address to send feeds from")
	congestion := flag.String("congestion", "", "with -listen: TCP congestion control in place of the link's own choice")
	dial := flag.String("dial", "", "address to ask for feeds")
	overQUIC := flag.Bool("quic", false, "use QUIC, with a stream a feed")
	lanes := flag.Int("lanes", 0, "TCP media connections; 0 is the link's default")
	flag.IntVar(&w.live, "live", 800, "feeds at 30 frames a second")
	flag.IntVar(&w.frame, "frame", 70, "bytes in each of their frames")
	flag.IntVar(&w.burst, "burst", 0, "feeds that each fetch one group at once, twice in the run")
	flag.IntVar(&w.burstFrame, "burst-frame", 70, "bytes in each of their frames")
	flag.DurationVar(&w.length, "time", 30*time.Second, "how long to measure")
	flag.Parse()

	ctx := context.Background()
	err := errors.New("give -listen or -dial")
	switch {
	case *listen != "":
		go func() { log.Fatal(serveQUIC(ctx, *listen)) }()
		err = serveTCP(*listen, *congestion)
	case *dial != "":
		s := new(sink)
		var c carrier
		if *overQUIC {
			c, err = dialQUIC(ctx, *dial, s)
		} else {
			c, err = dialTCP(*dial, *lanes, s)
		}
		if err == nil {
			s.measure(c, w)
		}
	}
	if err != nil {
		log.Fatal(err)
	}
}
