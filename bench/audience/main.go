// Audience loads relays with library viewers of a channel's picture and sound, for benchmarks that measure something else.
// It prints a line once they all play, and runs until it is killed.
//
//	audience VIEWERS CHANNEL RELAY...
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"sync"

	"github.com/hitless/hitless/client"
)

func main() {
	if len(os.Args) < 4 {
		log.Fatal("usage: audience VIEWERS CHANNEL RELAY...")
	}
	viewers, err := strconv.Atoi(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	channel, relays := os.Args[2], os.Args[3:]
	var playing sync.WaitGroup
	for i := range viewers {
		first := i % len(relays)
		watcher, err := client.NewWatcher(client.WatcherConfig{Mesh: client.Mesh{Relays: slices.Concat(relays[first:], relays[:first]), InOrder: true}})
		if err != nil {
			log.Fatal(err)
		}
		for _, track := range []string{"video", "audio"} {
			playing.Add(1)
			go watch(watcher, channel, track, sync.OnceFunc(playing.Done))
		}
	}
	playing.Wait()
	fmt.Println(viewers, "viewers play")
	select {}
}

func watch(watcher *client.Watcher, channel, track string, played func()) {
	sub, err := watcher.Subscribe(channel, track, client.SubscribeOptions{})
	for err == nil {
		var event client.Event
		event, err = sub.Next(context.Background())
		if _, ok := event.(*client.Group); ok {
			played()
		}
	}
	log.Fatal(err)
}
