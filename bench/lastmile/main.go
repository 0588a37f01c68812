// Lastmile runs one relay and a few viewers, and reports what crosses a viewer's
// line: packets in each direction, and whether groups finish in order and in time.
//
//	go run ./bench/lastmile -hitless bin/hitless
//	go run ./bench/lastmile -hitless bin/hitless -over moql -rtt 40ms -loss 0.03 -group 100ms -behind 8
package main

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/clients/synthetic"
)

const channel = "tv"

var (
	binary  = flag.String("hitless", "hitless", "the relay's binary")
	over    = flag.String("over", "tls,moql,https", "URL schemes to try")
	clients = flag.String("clients", "library,stock", "clients to try")
	viewers = flag.Int("viewers", 10, "viewers of each kind")
	group   = flag.Duration("group", 2*time.Second, "length of a group")
	size    = flag.Int("size", 5000, "bytes in a group")
	frames  = flag.Int("frames", 10, "frames in a group")
	behind  = flag.Uint64("behind", 0, "join this many groups behind the live edge")
	warm    = flag.Duration("warm", 12*time.Second, "time before packets are counted")
	length  = flag.Duration("for", 30*time.Second, "time for which they are counted")
	rtt     = flag.Duration("rtt", 0, "round trip of each viewer's line (UDP only)")
	loss    = flag.Float64("loss", 0, "share of its packets that are lost, each way (UDP only)")
	rate    = flag.Float64("rate", 0, "its rate towards the viewer, in bit/s (UDP only)")
	buffer  = flag.Duration("buffer", time.Second, "how much a line with a rate queues")

	// A relay under --dev makes up its certificate.
	insecure = &tls.Config{InsecureSkipVerify: true} //nolint:gosec // loopback
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "lastmile:", err)
		os.Exit(1)
	}
}

func run() error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	dir, err := os.MkdirTemp("", "lastmile")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	mesh := localmesh.New(*binary, dir)
	defer mesh.Close()
	relay, err := mesh.Add("relay")
	if err != nil {
		return err
	}
	if err := mesh.Start(ctx); err != nil {
		return err
	}
	if err := publish(ctx, relay.URL()); err != nil {
		return err
	}
	time.Sleep(time.Duration(*behind+1) * *group)

	var kinds []*kind
	var all errgroup.Group
	for scheme := range strings.SplitSeq(*over, ",") {
		for name := range strings.SplitSeq(*clients, ",") {
			k := &kind{scheme: scheme, stock: name == "stock", name: name}
			kinds = append(kinds, k)
			for range *viewers {
				all.Go(func() error { return k.watch(ctx, relay.Addr) })
			}
		}
	}
	if err := all.Wait(); err != nil {
		return err
	}
	fmt.Println("over   client    packets a group: down     up | groups  overtaken  over budget  oldest  median age")
	for _, k := range kinds {
		fmt.Println(k)
	}
	return nil
}

// publish starts a source, and a viewer that keeps its groups at the relay.
func publish(ctx context.Context, url string) error {
	mesh := client.Mesh{Relays: []string{url}}
	publisher, err := client.NewPublisher(client.PublisherConfig{Mesh: mesh, Channel: channel})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, publisher.Abort)
	track, err := publisher.AddTrack(client.TrackConfig{Name: synthetic.Track})
	if err != nil {
		return err
	}
	source := synthetic.Source{Name: "main", Group: *group, Frames: *frames, Bitrate: int(8 * float64(*size) / group.Seconds())}
	go func() { _ = source.Run(ctx, track) }() // viewers report what is missing
	keeper, err := client.NewWatcher(client.WatcherConfig{Mesh: mesh})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, keeper.Close)
	_, err = keeper.Subscribe(channel, synthetic.Track, client.SubscribeOptions{})
	return err
}
