package client_test

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	hitless "github.com/hitless/hitless/internal/relay"
)

// devRelay stands in for "hitless relay --dev", so that the examples run alone.
func devRelay() (url string, stop func()) {
	r, err := hitless.Start(hitless.Config{Name: "dev", Listen: "127.0.0.1:0", Dev: true, Auth: auth.Dev("dev"), Log: slog.New(slog.DiscardHandler)})
	check(err)
	return "ws://" + r.Addr().String(), func() { check(r.Close()) }
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// A source publishes a group every 100 ms, and a viewer watches until it ends.
func Example() {
	relay, stop := devRelay()
	defer stop()
	mesh := client.Mesh{Relays: []string{relay}}
	ctx := context.Background()

	publisher, err := client.NewPublisher(client.PublisherConfig{Mesh: mesh, Channel: "news/one", Source: "studio"})
	check(err)
	track, err := publisher.AddTrack(client.TrackConfig{Name: "captions", Timescale: 1000})
	check(err)
	go func() {
		// Numbers that come from the clock let a second source stand in for this one.
		for now := range time.Tick(100 * time.Millisecond) {
			if track.Begin(uint64(now.UnixMilli()/100)) == nil && track.Write(now.UnixMilli(), []byte("Good evening")) == nil {
				_ = track.Finish() // it fails only once the publisher has stopped
			} else if publisher.Err() != nil {
				return
			}
		}
	}()

	watcher, err := client.NewWatcher(client.WatcherConfig{Mesh: mesh})
	check(err)
	defer watcher.Close()
	captions, err := watcher.Subscribe("news/one", "captions", client.SubscribeOptions{})
	check(err)
	for first := true; ; {
		event, err := captions.Next(ctx)
		check(err)
		switch event := event.(type) {
		case *client.Group:
			if first {
				fmt.Printf("%s says %q\n", event.Source, event.Frames[0].Payload)
				check(publisher.Close(ctx))
				first = false
			}
		case client.Signal:
			if event.Kind == client.Ended {
				fmt.Println("the channel has", event.Kind)
				return
			}
		}
	}
	// Output:
	// studio says "Good evening"
	// the channel has ended
}

// A state track, such as a catalog, reaches every viewer however late it joins.
func ExampleTrackConfig_state() {
	relay, stop := devRelay()
	defer stop()
	mesh := client.Mesh{Relays: []string{relay}}

	publisher, err := client.NewPublisher(client.PublisherConfig{Mesh: mesh, Channel: "news/one"})
	check(err)
	defer publisher.Abort()
	track, err := publisher.AddTrack(client.TrackConfig{Name: "catalog.json", State: true})
	check(err)
	check(track.Begin(0))
	check(track.Write(0, []byte(`{"title":"News"}`)))
	check(track.Finish())

	watcher, err := client.NewWatcher(client.WatcherConfig{Mesh: mesh})
	check(err)
	defer watcher.Close()
	catalog, err := watcher.Subscribe("news/one", "catalog.json", client.SubscribeOptions{})
	check(err)
	for {
		event, err := catalog.Next(context.Background())
		check(err)
		if group, ok := event.(*client.Group); ok {
			fmt.Printf("%s\n", group.Frames[0].Payload)
			return
		}
	}
	// Output: {"title":"News"}
}

// Early frames give sub-second delay, at the price of having to undo a group.
func ExampleSubscribeOptions_early() {
	watcher, err := client.NewWatcher(client.WatcherConfig{
		Mesh:   client.Mesh{Relays: []string{"tls://a.example.com:4443", "tls://b.example.com:4443"}, Token: "JWT"},
		Buffer: 300 * time.Millisecond,
	})
	check(err)
	defer watcher.Close()
	video, err := watcher.Subscribe("news/one", "video", client.SubscribeOptions{Early: true})
	check(err)
	for {
		event, err := video.Next(context.Background())
		check(err)
		switch event := event.(type) {
		case client.EarlyFrame:
			fmt.Println("decode frame", event.Index, "of group", event.Seq)
		case client.Cut:
			fmt.Println("forget group", event.Seq, "and wait for a first frame")
		case *client.Group:
			fmt.Println("group", event.Seq, "was whole; decode any frames that did not come early")
		}
	}
}
