//go:build linux

// Command gateway measures how much video a relay can pass on to a dozen peers.
//
//	go build -o hitless ./cmd/hitless && go run ./bench/gateway -hitless ./hitless -cores 2,8
//
// This process plays the peers, on the cores that the relay doesn't have, and needs about twice as many.
// Those upstream send the frames of 3 Mbit/s channels as fast as all those downstream receive them,
// with one frame of each channel on its way. Every byte is checked.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/hitless/hitless/internal/check/localmesh"
)

var (
	binary   = flag.String("hitless", "hitless", "the relay's binary")
	coreList = flag.String("cores", "2,8", "numbers of cores to give the relay, in turn; it gets the machine's last")
	perCore  = flag.Int("channels", 50, "channels for each core")
	peers    = flag.Int("peers", 12, "peers downstream")
	warmup   = flag.Duration("warmup", 12*time.Second, "time for the relay's heap to grow")
	length   = flag.Duration("time", 8*time.Second, "time measured")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	// The peers keep next to nothing of the gigabytes that they receive each second.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(2 << 30)
	var first float64
	for word := range strings.SplitSeq(*coreList, ",") {
		cores, err := strconv.Atoi(word)
		if err != nil {
			log.Fatalf("-cores: %v", err)
		}
		rate, err := measure(cores)
		if err != nil {
			log.Fatal(err)
		}
		if first == 0 {
			first = rate / float64(cores)
		} else {
			fmt.Printf("%.0f%% of linear\n", 100*rate/float64(cores)/first)
		}
	}
}

// measure returns the bit/s that a relay with so many cores sends.
func measure(cores int) (float64, error) {
	relayCores, loadCores, err := divideCores(cores)
	if err != nil {
		return 0, err
	}
	if out, err := exec.Command("taskset", "-acp", loadCores, strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return 0, fmt.Errorf("taskset: %w: %s", err, out)
	}
	dir, err := os.MkdirTemp("", "gateway")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(dir)
	mesh := localmesh.New(*binary, dir)
	defer mesh.Close()
	relay, err := mesh.Add(gatewayName)
	if err != nil {
		return 0, err
	}
	if relay.Process, err = mesh.Run(gatewayName, exec.Command("taskset", append([]string{"-c", relayCores, *binary}, relay.Args...)...)); err != nil {
		return 0, err
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	load := startLoad(ctx, relay.Addr, cores**perCore, *peers)

	time.Sleep(*warmup)
	frames, busy, began := load.received(), cpuSeconds(relay.Pid()), time.Now()
	time.Sleep(*length)
	seconds := time.Since(began).Seconds()
	rate := float64(load.received()-frames) * frameSize * 8 / seconds
	fmt.Printf("%d cores, %.2f busy: %.2f Gbit/s, which is %.0f channels\n",
		cores, (cpuSeconds(relay.Pid())-busy)/seconds, rate/1e9, rate/bitrate/float64(*peers))
	if fault := load.fault.Load(); fault != nil {
		return 0, fmt.Errorf("%s\n%s", *fault, relay.Log())
	}
	return rate, nil
}

// allowed is the cores that this process began with.
var allowed = func() []string {
	self, err := procfs.Self()
	status, statusErr := self.NewStatus()
	if err := errors.Join(err, statusErr); err != nil {
		log.Fatal(err)
	}
	return strings.Fields(strings.Trim(fmt.Sprint(status.CpusAllowedList), "[]"))
}()

func divideCores(cores int) (relay, load string, err error) {
	rest := len(allowed) - cores
	if cores < 1 || rest < 1 {
		return "", "", fmt.Errorf("-cores: %d of %d leaves none for the relay or for the load", cores, len(allowed))
	}
	return strings.Join(allowed[rest:], ","), strings.Join(allowed[:rest], ","), nil
}

func cpuSeconds(pid int) float64 {
	p, err := procfs.NewProc(pid)
	stat, statErr := p.Stat()
	if err := errors.Join(err, statErr); err != nil {
		log.Fatal(err)
	}
	return stat.CPUTime()
}
