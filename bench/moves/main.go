//go:build linux

// Command moves measures what it costs to bring a viewer to a relay, from the dial
// to the first group: CPU at both ends, round trips, packets and bytes; and what a spare connection holds. The relay
// is a process of its own, with certificates and tokens. Linux only.
//
//	go run ./bench/moves [-viewers N] [-schemes tls,wss,moql,https] [-cores LIST] [-resume] [-profile DIR]
package main

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/client"
)

var (
	viewers = flag.Int("viewers", 3000, "how many viewers arrive at once")
	rounds  = flag.Int("rounds", 3, "how many times they do")
	schemes = flag.String("schemes", "tls,wss,moql,https", "the transports to measure")
	cores   = flag.String("cores", "", "the relay's own cores, as taskset lists them")
	resume  = flag.Bool("resume", false, "viewers have a session ticket, as at their second relay")
	profile = flag.String("profile", "", "a directory for both ends' CPU profiles")
	serve   = flag.String("serve", "", "internal: be the relay, with this mesh directory")
)

const (
	atOnce = 128 // dials in progress
	rtt    = 100 * time.Millisecond
)

func main() {
	flag.Parse()
	if *serve != "" {
		runRelay(*serve)
		return
	}
	r := startRelay()
	defer r.stop()
	if *resume {
		r.tls = r.tls.Clone()
		r.tls.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	}
	defer startProfile("viewers")()
	var dearest time.Duration
	for scheme := range strings.SplitSeq(*schemes, ",") {
		fmt.Printf("%-5s", scheme)
		measureLine(r, scheme)
		dearest = max(dearest, measureCPU(r, scheme))
		measureParked(r, scheme)
	}
	fmt.Printf("the dearest join: %d µs of the relay's CPU\n", dearest.Microseconds())
}

// measureLine follows one viewer over a line that delays and counts.
func measureLine(r *relay, scheme string) {
	l := newLine(r.addr, scheme)
	defer l.close()
	r.awaitGroup()
	began := time.Now()
	w := arrive(r.mesh(scheme+"://"+l.addr, l.dial))
	defer w.Close()
	took := time.Since(began)
	if l.tcp != nil { // a proxy has acknowledgements of its own, so count without one
		defer arrive(r.mesh(scheme+"://"+l.addr, l.dialDirect)).Close()
	}
	time.Sleep(4 * rtt) // for acknowledgements and probes
	up, down := l.counts()
	fmt.Printf(" %.1f round trips, packets %d up %d down, bytes %d up %d down,",
		took.Seconds()/rtt.Seconds(), up.packets, down.packets, up.bytes, down.bytes)
}

// measureCPU reports the median round, and returns the relay's CPU in it. Each begins just after a group, so that no
// later one is counted.
func measureCPU(r *relay, scheme string) time.Duration {
	var here, there []time.Duration
	var allocated uint64
	for range *rounds {
		mesh := r.mesh(scheme+"://"+r.addr, nil)
		mesh.Sockets = client.NewSockets(64, mesh.TLS)
		watchers := make([]*client.Watcher, *viewers)
		r.awaitGroup()
		before, relayBefore := usage(), r.usage()
		var all errgroup.Group
		all.SetLimit(atOnce)
		for i := range watchers {
			all.Go(func() error {
				watchers[i] = arrive(mesh)
				return nil
			})
		}
		check(all.Wait())
		after, relayAfter := usage(), r.usage()
		n := time.Duration(*viewers)
		here, there = append(here, (after.CPU-before.CPU)/n), append(there, (relayAfter.CPU-relayBefore.CPU)/n)
		allocated = (relayAfter.Allocated - relayBefore.Allocated) / uint64(n)
		for _, w := range watchers {
			w.Close()
		}
		time.Sleep(time.Second)
		check(mesh.Sockets.Close())
	}
	slices.Sort(here)
	slices.Sort(there)
	fmt.Printf(" CPU µs %d relay %d viewer, relay allocates %d KB",
		there[len(there)/2].Microseconds(), here[len(here)/2].Microseconds(), allocated>>10)
	return there[len(there)/2]
}

// arrive returns a viewer once it has its first group.
func arrive(mesh client.Mesh) *client.Watcher {
	w := must(client.NewWatcher(client.WatcherConfig{Mesh: mesh}))
	event := must(must(w.Subscribe(channel, track, client.SubscribeOptions{})).Next(context.Background()))
	if _, ok := event.(*client.Group); !ok {
		log.Fatalf("a viewer got %v", event)
	}
	return w
}

// used is what a process has used since it began.
type used struct {
	CPU       time.Duration
	Allocated uint64
}

func usage() used {
	var u syscall.Rusage
	var m runtime.MemStats
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	runtime.ReadMemStats(&m)
	return used{time.Duration(u.Utime.Nano() + u.Stime.Nano()), m.TotalAlloc}
}

func startProfile(name string) (stop func()) {
	if *profile != "" {
		check(pprof.StartCPUProfile(must(os.Create(filepath.Join(*profile, name+".pprof")))))
	}
	return pprof.StopCPUProfile
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
