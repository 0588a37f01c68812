//go:build linux

// Command ingest measures what it costs to receive feeds of 6 Mbit/s and publish them: CPU, memory, and the
// time from a picture's last packet to a viewer of single frames. It needs ffmpeg, and Linux.
//
//	go run ./bench/ingest -hitless BINARY [-feeds N] [-way ingest|publish|ffmpeg]
//
// "ingest" is one hitless ingest, "publish" is a hitless publish --input for each feed, and "ffmpeg" is
// for each the pipeline of two ffmpegs, hitless mend and hitless publish. All take SRT with 120 ms of latency.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/localmesh"
)

var (
	hitless = flag.String("hitless", "", "the `binary` to measure")
	feeds   = flag.Int("feeds", 1, "how many feeds there are")
	way     = flag.String("way", "ingest", "ingest, publish or ffmpeg")
	span    = flag.Duration("for", 20*time.Second, "how long to measure")
	watched = flag.Int("watched", 5, "how many of the channels have a viewer")
)

const (
	startUp  = 2 * time.Second
	warmUp   = 16 * time.Second // for the publishers' buffers to fill
	pipeline = `ffmpeg -nostdin -v error -f data -i 'srt://ADDR?mode=listener' -map 0 -c copy -f data - | HITLESS mend |
		ffmpeg -nostdin -v error -analyzeduration 2500000 -probesize 50000000 -fflags +discardcorrupt -max_packet_size 8388608 -copyts -i - \
		-map 0:V? -map 0:a:u? -c:v copy -c:a aac -ar 48000 -ac 2 -avoid_negative_ts disabled -use_editlist 0 -max_interleave_delta 500000 \
		-f mp4 -movflags empty_moov+delay_moov+default_base_moof+frag_discont+skip_trailer -frag_duration 1 - | HITLESS publish --relay RELAY CHANNEL`
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	clip, err := encode(warmUp + *span + 10*time.Second)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "ingest")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	mesh := localmesh.New(*hitless, dir)
	defer mesh.Close()
	relay, err := mesh.Add("relay")
	if err == nil {
		err = mesh.Start(ctx)
	}
	if err != nil {
		return err
	}
	addrs, receivers, err := receive(mesh, relay.URL())
	defer func() {
		for _, p := range receivers {
			_ = syscall.Kill(-p.Pid(), syscall.SIGKILL) // a pipeline's every process
		}
	}()
	if err != nil {
		return err
	}
	time.Sleep(startUp)
	_, idle, _ := usage(receivers)
	senders, err := call(ctx, clip, addrs)
	if err != nil {
		return err
	}
	time.Sleep(warmUp)
	return measure(ctx, relay.URL(), receivers, senders, idle)
}

func channel(n int) string { return fmt.Sprint("tv/", n) }

// receive starts the receivers, and returns each feed's address.
func receive(mesh *localmesh.Mesh, relay string) (addrs []string, receivers []*localmesh.Process, err error) {
	for n := range *feeds {
		if n > 0 && *way == "ingest" {
			addrs = append(addrs, addrs[0])
			continue
		}
		addr, _, err := localmesh.ReserveAddr()
		if err != nil {
			return nil, receivers, err
		}
		cmd := map[string]*exec.Cmd{
			"ingest":  mesh.Command("ingest", "--relay", relay, "--srt", addr),
			"publish": mesh.Command("publish", "--relay", relay, "--input", "srt://"+addr+"?mode=listener", channel(n)),
			"ffmpeg":  exec.Command("sh", "-fc", strings.NewReplacer("ADDR", addr, "HITLESS", *hitless, "RELAY", relay, "CHANNEL", channel(n)).Replace(pipeline)),
		}[*way]
		if cmd == nil {
			return nil, nil, errors.New("-way is ingest, publish or ffmpeg")
		}
		p, err := mesh.Run(fmt.Sprint("receiver", n), cmd)
		if err != nil {
			return nil, receivers, err
		}
		addrs, receivers = append(addrs, addr), append(receivers, p)
	}
	return addrs, receivers, nil
}

func measure(ctx context.Context, relay string, receivers []*localmesh.Process, senders []*sender, idle memory) error {
	w, err := client.NewWatcher(client.WatcherConfig{Mesh: client.Mesh{Relays: []string{relay}}, Delivery: client.DeliveryStream})
	if err != nil {
		return err
	}
	defer w.Close()
	ctx, cancel := context.WithTimeout(ctx, *span)
	defer cancel()
	views := make([]view, min(*watched, *feeds))
	var viewers sync.WaitGroup
	for n := range views {
		viewers.Go(func() { views[n] = watch(ctx, w, channel(n), senders[n]) })
	}
	before, _, _ := usage(receivers)
	var after float64
	var peak memory
	var processes int
	for ctx.Err() == nil {
		time.Sleep(time.Second)
		var held memory
		after, held, processes = usage(receivers)
		peak = memory{max(peak.data, held.data), max(peak.code, held.code)}
	}
	viewers.Wait()
	var all view
	for _, v := range views {
		all = view{append(all.delays, v.delays...), all.whole + v.whole, all.wrong + v.wrong}
	}
	drops, taken := 0, len(slices.DeleteFunc(slices.Clone(senders), func(s *sender) bool { return s.refused }))
	if taken < *feeds {
		fmt.Printf("%d feeds were refused\n", *feeds-taken)
	}
	for _, p := range receivers {
		drops += strings.Count(p.Log(), "dropping a group")
	}
	if slices.Sort(all.delays); len(all.delays) == 0 {
		text := receivers[0].Log()
		return fmt.Errorf("no frame came, %d groups were dropped, and the log ends:\n%s", drops, text[max(0, len(text)-1500):])
	}
	share := func(f float64) time.Duration {
		return all.delays[int(f*float64(len(all.delays)-1))].Round(time.Millisecond)
	}
	n := float64(taken)
	fmt.Printf("%-7s %3d feeds, %3d processes; each feed: %.1f%% of a core, %.1f MB of data (%.1f before it came) and %.1f of code; "+
		"beyond SRT's latency: p50 %v, p99 %v; groups: %d whole, %d wrong or skipped, %d dropped\n",
		*way, taken, processes, (after-before)/span.Seconds()/n*100, peak.data/n/1e6, idle.data/n/1e6, peak.code/n/1e6, share(0.5), share(0.99), all.whole, all.wrong, drops)
	return nil
}

// memory is in bytes, with shared pages shared out. Code is the pages of files, which the kernel can drop.
type memory struct{ data, code float64 }

// usage returns the CPU seconds of the receivers' process groups, and their memory.
func usage(receivers []*localmesh.Process) (cpu float64, held memory, processes int) {
	all, _ := procfs.AllProcs()
	for _, p := range all {
		stat, err := p.Stat()
		if err != nil || !slices.ContainsFunc(receivers, func(r *localmesh.Process) bool { return r.Pid() == stat.PGRP }) {
			continue
		}
		pages, _ := p.ProcSMapsRollup()
		cpu, processes = cpu+stat.CPUTime(), processes+1
		held = memory{held.data + float64(pages.Anonymous), held.code + float64(pages.Pss) - float64(pages.Anonymous)}
	}
	return cpu, held, processes
}

// view is what one viewer has seen.
type view struct {
	delays       []time.Duration
	whole, wrong int
}

func watch(ctx context.Context, w *client.Watcher, channel string, from *sender) (v view) {
	sub, err := w.Subscribe(channel, "video", client.SubscribeOptions{Early: true})
	for last := uint64(0); err == nil; {
		var event client.Event
		switch event, err = sub.Next(ctx); event := event.(type) {
		case client.EarlyFrame:
			if v.whole > 1 { // the first groups come from the relay's cache
				v.delays = append(v.delays, time.Since(from.sent(event.Timestamp))-srtLatency)
			}
		case *client.Group:
			if v.whole++; len(event.Frames) != groupFrames || last > 0 && event.Seq != last+1 {
				v.whole, v.wrong = v.whole-1, v.wrong+1
			}
			last = event.Seq
		}
	}
	return v
}
