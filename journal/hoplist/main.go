//go:build ignore

// The advertisement that lost: a hop list for each route, as in BGP with one path
// for each (channel, source). It runs on the same simulated network, with the same
// sources, as bench/routes. See ../route-advertisement.md.
//
//	go run journal/hoplist/main.go [-causes]
//
// Updates travel as values and are charged the bytes of a compact encoding. Nothing
// recovers here, so a root cause needs no version.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/sim/routing"
	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/format/wire"
)

var (
	regions  = flag.Int("regions", 6, "regions; 0 links every relay to every other")
	relays   = flag.Int("relays", 60, "relays in all")
	channels = flag.Int("channels", 800, "channels, of two sources each")
	causes   = flag.Bool("causes", false, "tag updates with the link or source that failed")
)

// cause is a failed link, or {-1, source}.
type cause [2]int

type path struct {
	hops []uint16 // nil withdraws
	cost uint32
}

type update struct {
	source int
	path
}

// batch stands in for an encoded advert.
type batch struct {
	wire.Advert
	updates []update
	causes  []cause
}

type neighbour struct {
	host *simnet.Host
	cost uint32
	in   []path // by source
	told []bool // whether it holds a path from us
}

type relay struct {
	host       *simnet.Host
	neighbours []*neighbour
	own, best  []path
	dirty      map[int]bool
	known      map[cause]bool
	fresh      []cause
	held       int // sources with a path
}

var (
	net     *simnet.Net
	sources []routing.Source
	bytes   int
	last    time.Duration // of any change
	cpu     time.Duration
)

func (r *relay) LinkQuiet(time.Time, string, bool) {}

func (r *relay) LinkUp(_ time.Time, peer string, cost uint32) {
	n := &neighbour{net.Host(peer), cost, make([]path, len(sources)), make([]bool, len(sources))}
	r.neighbours = append(r.neighbours, n)
	var all []int
	for s := range sources {
		all = append(all, s)
	}
	r.send(n, all)
}

func (r *relay) LinkDown(_ time.Time, peer string) {
	r.neighbours = slices.DeleteFunc(r.neighbours, func(n *neighbour) bool { return n.host.Name == peer })
	r.learn(cause{r.host.Index, net.Host(peer).Index})
	for s := range sources {
		r.choose(s)
	}
}

func (r *relay) Receive(_ time.Time, peer string, m wire.Message) error {
	n := r.neighbours[slices.IndexFunc(r.neighbours, func(n *neighbour) bool { return n.host.Name == peer })]
	b, again := m.(batch), false
	for _, c := range b.causes {
		if r.learn(c) && c[0] < 0 {
			r.choose(c[1])
		} else if r.known[c] && slices.Contains(r.fresh, c) {
			again = again || c[0] >= 0
		}
	}
	for _, u := range b.updates {
		n.in[u.source] = u.path
		r.choose(u.source)
	}
	for s := 0; again && s < len(sources); s++ {
		if r.poisoned(s, r.best[s]) {
			r.choose(s)
		}
	}
	return nil
}

func (r *relay) learn(c cause) bool {
	if !*causes || r.known[c] {
		return false
	}
	r.known[c], r.fresh = true, append(r.fresh, c)
	return true
}

func (r *relay) poisoned(s int, p path) bool {
	if len(r.known) == 0 {
		return false
	}
	for i := 1; i < len(p.hops); i++ {
		if r.known[cause{int(p.hops[i-1]), int(p.hops[i])}] {
			return true
		}
	}
	return r.known[cause{-1, s}]
}

func (r *relay) choose(s int) {
	best, via := r.own[s], false
	for _, n := range r.neighbours {
		p := n.in[s]
		if p.hops == nil || len(p.hops) >= wire.MaxHops || r.own[s].hops != nil || r.poisoned(s, p) {
			continue
		}
		if p.cost += n.cost; best.hops == nil || p.cost < best.cost || p.cost == best.cost && len(p.hops) < len(best.hops) {
			best, via = p, true
		}
	}
	old := r.best[s]
	if via {
		if len(old.hops) > 0 && old.cost == best.cost && slices.Equal(old.hops[1:], best.hops) {
			return
		}
		best.hops = append([]uint16{uint16(r.host.Index)}, best.hops...)
	} else if slices.Equal(old.hops, best.hops) {
		return
	}
	r.held += min(len(best.hops), 1) - min(len(old.hops), 1)
	r.best[s], r.dirty[s], last = best, true, net.Elapsed()
}

func (r *relay) Tick(time.Time) {
	var changed []int
	for s := range r.dirty {
		changed = append(changed, s)
	}
	slices.Sort(changed)
	for _, n := range r.neighbours {
		r.send(n, changed)
	}
	clear(r.dirty)
	r.fresh = nil
}

func (r *relay) send(n *neighbour, changed []int) {
	b := batch{causes: r.fresh}
	for _, s := range changed {
		p := r.best[s]
		if slices.Contains(p.hops, uint16(n.host.Index)) { // split horizon
			p = path{}
		}
		if p.hops != nil || n.told[s] {
			n.told[s] = p.hops != nil
			b.updates = append(b.updates, update{s, p})
			// Two names and their lengths, the ingress, a cost, and two bytes a hop.
			bytes += len(sources[s].Channel) + len(sources[s].Name) + 2 + 2 + 2 + 2*len(p.hops)
		}
	}
	if bytes += 5 * len(b.causes); len(b.updates)+len(b.causes) > 0 {
		r.host.Send(n.host.Name, b)
	}
}

// report runs until nothing has changed for a second, or for 20 s at most.
func report(name string) {
	start := net.Elapsed()
	for last = start; net.Elapsed()-last < time.Second && net.Elapsed()-start < 20*time.Second; {
		net.Run(10 * time.Millisecond)
	}
	fewest, most := len(sources), 0
	for _, h := range net.Hosts {
		if h.Working() {
			fewest, most = min(fewest, h.Node.(*relay).held), max(most, h.Node.(*relay).held)
		}
	}
	fmt.Printf("%-24s %6d ms %10.3f MB %8.1f ms CPU a relay, %d-%d routes left\n",
		name, (last - start).Milliseconds(), float64(bytes)/1e6, cpu.Seconds()*1000/float64(*relays), fewest, most)
	bytes, cpu = 0, 0
}

func main() {
	flag.Parse()
	rng := rand.New(rand.NewPCG(1, 0))
	top := simnet.Full(*relays, 10*time.Millisecond)
	if *regions > 0 {
		top = simnet.Regions(*regions, *relays / *regions)
	}
	net = simnet.New(top, rng)
	hosts := slices.Clone(net.Hosts)
	rng.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	sources = routing.Spread(rng, hosts, *channels)
	net.Around = func(_ *simnet.Host, step func()) {
		start := time.Now()
		step()
		cpu += time.Since(start)
	}
	net.Boot = func(h *simnet.Host) simnet.Node {
		r := &relay{host: h, own: make([]path, len(sources)), best: make([]path, len(sources)), dirty: map[int]bool{}, known: map[cause]bool{}}
		for s, source := range sources {
			if source.Host == h {
				r.own[s] = path{[]uint16{uint16(h.Index)}, source.Cost}
				r.choose(s)
			}
		}
		return r
	}
	for _, h := range net.Hosts {
		h.Start()
	}
	report("cold start, with dialling")
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	fmt.Printf("%.1f MB a relay, names apart\n", float64(stats.HeapAlloc)/1e6/float64(*relays))

	next := 0
	for _, n := range []int{1, min(400, *channels-1)} {
		for range n {
			r := sources[next].Host.Node.(*relay)
			r.own[next] = path{}
			r.learn(cause{-1, next})
			r.choose(next)
			next += 2
		}
		report(fmt.Sprint(n, " of the sources die"))
	}
	hosts[slices.IndexFunc(hosts, func(h *simnet.Host) bool { return len(h.Links) <= 4 || *regions == 0 })].Crash()
	report("an ingress dies")
	net.Hosts[0].Crash()
	report("a gateway dies")
}
