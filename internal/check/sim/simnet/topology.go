package simnet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Topology is a plan of a mesh.
type Topology struct {
	Relays []string
	Edges  []Edge
}

// Edge is a link between two of a Topology's relays, by index.
type Edge struct {
	A, B  int
	Cost  uint32
	Delay time.Duration // one way
}

func named(n int) Topology {
	var t Topology
	for i := range n {
		t.Relays = append(t.Relays, fmt.Sprint("r", i))
	}
	return t
}

// join adds an edge, unless there is one already.
func (t *Topology) join(a, b int, cost uint32, delay time.Duration) {
	if a != b && !slices.ContainsFunc(t.Edges, func(e Edge) bool { return e.A == a && e.B == b || e.A == b && e.B == a }) {
		t.Edges = append(t.Edges, Edge{a, b, cost, delay})
	}
}

// Random returns a connected mesh of n relays: a tree, and up to extra more links.
// Costs are few, so that ties are common.
func Random(rng *rand.Rand, n, extra int, maxDelay time.Duration) Topology {
	t := named(n)
	add := func(a, b int) {
		t.join(a, b, []uint32{0, 1, 1, 1, 1, 2, 5, 100}[rng.IntN(8)], 1+time.Duration(rng.Int64N(int64(maxDelay))))
	}
	for i := 1; i < n; i++ {
		add(i, rng.IntN(i))
	}
	for range extra {
		add(rng.IntN(n), rng.IntN(n))
	}
	return t
}

// Full links each of n relays to every other.
func Full(n int, delay time.Duration) Topology {
	t := named(n)
	for a := range n {
		for b := range a {
			t.Edges = append(t.Edges, Edge{a, b, 1, delay})
		}
	}
	return t
}

// Regions returns count regions of size relays each, with 2 ms round trips inside
// and 80 ms between. A region's first two relays are its gateways. Each is linked to
// the whole region and to its counterpart in every other; the rest form a ring.
func Regions(count, size int) Topology {
	t := named(count * size)
	for r := range count {
		first := r * size
		for g := range 2 {
			for i := range size {
				t.join(first+g, first+i, 1, time.Millisecond)
			}
			for other := range r {
				t.join(first+g, other*size+g, 10, 40*time.Millisecond)
			}
		}
		for i := range size - 2 {
			t.join(first+2+i, first+2+(i+1)%(size-2), 1, time.Millisecond)
		}
	}
	return t
}

// Distance is the length of a shortest path. Hops is -1 if there is none.
type Distance struct {
	Cost uint64
	Hops int
}

// Shortest returns each host's distance from one of them, over the links that
// usable accepts. It is Bellman-Ford, as plain as can be, to check routes against.
func (n *Net) Shortest(from *Host, usable func(*Link) bool) []Distance {
	dist := slices.Repeat([]Distance{{Hops: -1}}, len(n.Hosts))
	dist[from.Index].Hops = 0
	for changed := true; changed; {
		changed = false
		for _, l := range n.Links {
			if !usable(l) {
				continue
			}
			for _, h := range l.Hosts {
				near, far := dist[h.Index], &dist[l.Other(h).Index]
				via := Distance{near.Cost + uint64(l.Cost), near.Hops + 1}
				if near.Hops >= 0 && (far.Hops < 0 || via.Cost < far.Cost || via.Cost == far.Cost && via.Hops < far.Hops) {
					*far, changed = via, true
				}
			}
		}
	}
	return dist
}

// Parse reads a topology such as "edge-a-src edge-b:5-src": chains of relays, where
// ":5" gives the cost of the link that leads to that relay. Links cost 1 otherwise.
func Parse(chains string, delay time.Duration) (Topology, error) {
	var t Topology
	for chain := range strings.FieldsSeq(chains) {
		prev := -1
		for hop := range strings.SplitSeq(chain, "-") {
			name, price, priced := strings.Cut(hop, ":")
			cost, err := strconv.ParseUint(price, 10, 32)
			if !priced {
				cost = 1
			} else if err != nil {
				return t, fmt.Errorf("cost of the link to %s: %w", name, err)
			}
			if !slices.Contains(t.Relays, name) {
				t.Relays = append(t.Relays, name)
			}
			i := slices.Index(t.Relays, name)
			if prev >= 0 {
				t.join(prev, i, uint32(cost), delay)
			}
			prev = i
		}
	}
	return t, nil
}
