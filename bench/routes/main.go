// Command routes measures the route tables of a whole mesh in virtual time: how
// long they take to converge, what they send, and the real CPU time and memory that
// they use. Every relay plans every channel, as if all were watched everywhere.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/hitless/hitless/internal/check/sim/routing"
	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/wire"
)

var (
	regions   = flag.Int("regions", 6, "regions; 0 links every relay to every other")
	relays    = flag.Int("relays", 60, "relays in all")
	channels  = flag.Int("channels", 800, "channels, of two sources each")
	ingresses = flag.Int("ingresses", 0, "relays that the sources publish to; 0 is all")
	planners  = flag.Int("planners", 60, "relays that plan every channel")
	seed      = flag.Uint64("seed", 1, "random seed")
)

type bench struct {
	*routing.Mesh
	out *tabwriter.Writer

	// Since the case began.
	bytes int
	cpu   []time.Duration // by host
	step  time.Duration   // the longest
}

func main() {
	flag.Parse()
	rng := rand.New(rand.NewPCG(*seed, 0))
	top := simnet.Full(*relays, 10*time.Millisecond)
	if *regions > 0 {
		top = simnet.Regions(*regions, *relays / *regions)
	}
	b := &bench{Mesh: routing.New(top, rng), out: tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)}
	b.Sent = func(_, _ *simnet.Host, m wire.Message) { b.bytes += len(m.(wire.Advert).Data) }
	b.Around = b.timed
	hosts := slices.Clone(b.Hosts)
	rng.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	if *ingresses > 0 {
		hosts = hosts[:*ingresses]
	}
	b.begin()
	for _, s := range routing.Spread(rng, hosts, *channels) {
		b.Publish(s)
	}
	fmt.Fprintln(b.out, "case\tms\tsent, MB\tCPU a relay, ms: median\tworst\tlongest step, ms")
	b.converge("cold start, from the last link")
	b.healthChanges(len(b.Sources), false)
	b.state()

	b.relayDies("an ingress", hosts[0])
	b.relayDies("a gateway", b.Hosts[0])
	b.healthChanges(1, true)
	b.healthChanges(400, true)
	b.sourcesDie(1)
	b.sourcesDie(400)
	b.storm(1)
	b.storm(400)
	if err := b.out.Flush(); err != nil {
		log.Fatal(err)
	}
}

// timed runs a step as a relay does, with the planning that follows from it.
func (b *bench) timed(h *simnet.Host, step func()) {
	start := time.Now()
	step()
	table := routing.Table(h)
	for _, channel := range table.Changed() {
		if plans(h) {
			table.Plan(channel)
		}
	}
	took := time.Since(start)
	b.cpu[h.Index] += took
	b.step = max(b.step, took)
}

// firstPlanner is behind the gateway that dies, where the most plans break.
const firstPlanner = 2

// plans picks the planners evenly from the mesh.
func plans(h *simnet.Host) bool {
	return (h.Index+*relays-firstPlanner)*(*planners)%*relays < *planners
}

func (b *bench) begin() { b.bytes, b.step, b.cpu = 0, 0, make([]time.Duration, len(b.Hosts)) }

// until runs until done holds for every working host, and returns how long that took.
func (b *bench) until(done func(*simnet.Host) bool) time.Duration {
	start := b.Elapsed()
	for slices.ContainsFunc(b.Hosts, func(h *simnet.Host) bool { return h.Working() && !done(h) }) {
		if b.Run(2 * time.Millisecond); b.Elapsed()-start > time.Minute {
			log.Fatal("the mesh does not converge")
		}
	}
	return b.Elapsed() - start
}

// end lets the case play out, checks the planners' routes, and prints its row.
func (b *bench) end(name string, took time.Duration) {
	b.Run(3 * time.Second)
	var cpu []time.Duration
	for _, h := range b.Hosts {
		if h.Working() && plans(h) {
			cpu = append(cpu, b.cpu[h.Index])
			if err := b.CheckHost(h); err != nil || b.Err != nil {
				log.Fatal(name, ": ", err, b.Err)
			}
		}
	}
	slices.Sort(cpu)
	fmt.Fprintf(b.out, "%s\t%d\t%.3f\t%.1f\t%.1f\t%.1f\n",
		name, took.Milliseconds(), float64(b.bytes)/1e6, ms(cpu[len(cpu)/2]), ms(cpu[len(cpu)-1]), ms(b.step))
	b.begin()
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

func (b *bench) converge(name string) {
	b.until(func(h *simnet.Host) bool {
		return !slices.ContainsFunc(h.Links, func(l *simnet.Link) bool { return !l.Up() })
	})
	b.end(name, b.until(func(h *simnet.Host) bool {
		t := routing.Table(h)
		return t.Stats().Sources == len(b.Sources) && t.Ready(b.Now()) && len(t.Topology().Links) == len(b.Links)
	}))
}

// state measures one planner's table, by what the heap loses with it.
func (b *bench) state() {
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / 1e6
	}
	h := b.Hosts[firstPlanner]
	before := heap()
	h.PowerOff()
	fmt.Printf("%d relays, %d links, %d sources: %.1f MB of route state a relay\n", len(b.Hosts), len(b.Links), len(b.Sources), before-heap())
	h.Start()
	b.Run(simnet.DownAfter)
	b.until(func(h *simnet.Host) bool { return routing.Table(h).Stats().Sources == len(b.Sources) })
	b.Run(2 * time.Minute) // until its old life is forgotten
	b.begin()
}

func (b *bench) relayDies(what string, victim *simnet.Host) {
	victim.Crash()
	b.end(what+" dies, from the crash", b.until(func(h *simnet.Host) bool { return !routing.Table(h).Reachable(victim.Name) }))
	victim.Start()
	b.converge("it restarts, from its last link")
}

func (b *bench) sourcesDie(n int) {
	victims := b.mains(n)
	for _, s := range victims {
		b.Withdraw(s)
	}
	b.end(fmt.Sprint(n, " of the sources die"), b.until(func(h *simnet.Host) bool { return routing.Table(h).Stats().Sources == len(b.Sources) }))
	for _, s := range victims {
		b.Publish(s)
	}
	b.Run(time.Minute)
	b.begin()
}

// healthChanges gives n sources the record of a picture and its sound.
func (b *bench) healthChanges(n int, stalled bool) {
	count := health.Count{At: 899_551_930.25, Period: 2 * time.Second, Slack: time.Second}
	record := health.Record{Tracks: []health.Track{
		{Name: "audio", Format: "AAC 48000 Hz 2 ch", Stalled: stalled, Count: count},
		{Name: "video", Video: true, Format: "H.264", Stalled: stalled, Count: count},
	}}.Encode()
	changed := b.Sources[len(b.Sources)-n:]
	for _, s := range changed {
		s.Host.Do(func() { routing.Table(s.Host).SetHealth(b.Now(), s.Channel, s.Name, record) })
	}
	b.end(fmt.Sprint("the health of ", n, " sources changes"), b.until(func(h *simnet.Host) bool {
		return !slices.ContainsFunc(changed, func(s routing.Source) bool {
			return routing.Table(h).Health(route.Route{Channel: s.Channel, Source: s.Name, Hops: []string{s.Host.Name}}).Record != record
		})
	}))
}

func (b *bench) mains(n int) []routing.Source {
	return slices.DeleteFunc(slices.Clone(b.Sources), func(s routing.Source) bool { return s.Name != "main" })[:n]
}

// storm flaps n sources every 1 to 5 s for two minutes.
func (b *bench) storm(n int) {
	end := b.Elapsed() + 2*time.Minute
	for _, s := range b.mains(n) {
		var flap func()
		flap = func() {
			if b.Elapsed() < end {
				b.Withdraw(s)
				b.After(b.Between(time.Second, 5*time.Second), func() {
					b.Publish(s)
					b.After(b.Between(time.Second, 5*time.Second), flap)
				})
			}
		}
		b.After(b.Between(0, 5*time.Second), flap)
	}
	b.Run(30 * time.Second)
	damped := b.bytes
	b.Run(90 * time.Second)
	fmt.Printf("%d flapping: %d bytes in the first 30 s, %d in the next 90 s\n", n, damped, b.bytes-damped)
	b.Run(30 * time.Second)
	b.end(fmt.Sprint(n, " flap for 120 s, and settle"), 153*time.Second)
}
