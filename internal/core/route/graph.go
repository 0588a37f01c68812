package route

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"
)

// maxTrees bounds the cache of trees, at 16 bytes a relay each.
const maxTrees = 1024

type edge struct {
	to   *node
	cost uint32
}

// mesh is the relays and their settled links: all that a search for paths needs.
type mesh struct {
	nodes  []*node // nodes[n.index] == n
	byID   map[lifeID]*node
	byName map[string][]*node
	graph  graph
}

// graph holds the shortest-path trees of the settled mesh, and scratch space.
// All trees are rooted at this relay, so one serves every destination.
type graph struct {
	nodes []*node
	plain *tree
	trees map[string]*tree // by their terms; computed when first needed

	snapshot *Snapshot // likewise

	heap  []visit
	next  []*node
	stack []*node
	key   []byte
}

// settle applies the changes of links to the graph, and draws the consequences.
func (t *Table) settle() {
	gained, lost := t.reshaped, map[link]bool(nil)
	for _, ends := range t.touched {
		a, b := t.byID[ends[0]], t.byID[ends[1]]
		if a == nil || b == nil || a == b {
			continue
		}
		there, ok1 := a.links.to[b.id]
		back, ok2 := b.links.to[a.id]
		if ok1 && ok2 {
			b.join(a, max(there, back))
			gained = a.join(b, max(there, back)) || gained
		} else if a.cut(b) {
			b.cut(a)
			if lost == nil {
				lost = map[link]bool{}
			}
			lost[linkOf(a, b)] = true
			t.failures.add(Part{min(a.name, b.name), max(a.name, b.name)}, t.now)
		}
	}
	t.touched, t.reshaped = nil, false
	if !gained && lost == nil {
		return
	}
	for _, n := range t.nodes {
		n.draining = n.links.draining
	}
	t.graph.reset(t.nodes)
	for _, n := range t.nodes[1:] { // all but ourselves
		t.setReachable(n, t.graph.plain.dist[n.index] != unreached)
	}
	t.invalidatePlans(gained, lost)
}

func (t *Table) setReachable(n *node, reachable bool) {
	var next *peer
	if reachable {
		next = t.graph.walk(t.graph.plain, n, n.hash)[1].peer
	}
	t.follow(n, next)
	t.followHealth(n, next)
	if reachable == n.reachable {
		return
	}
	n.reachable, n.since = reachable, t.now
	if reachable {
		t.wasLinked = true
		delete(t.unseen, n.name)
		delete(t.partings, n.name)
		delete(t.awaited, n.name)
		maps.DeleteFunc(t.hearsay, func(it unseenItem, _ time.Time) bool { return it.relay == n.name })
		t.offerLinks(n) // a peer may have forgotten it, or never been offered it
	} else {
		n.links.from = nil
		if t.dropRecords(n); !t.Reachable(n.name) && len(t.partings) < MaxRelays {
			t.partings[n.name] = parting{n.id, n.draining, t.now}
		}
		if delete(t.failures, Part{A: n.name}); !n.draining {
			t.failures.add(Part{A: n.name}, t.now)
			if !t.Reachable(n.name) && (len(t.expected) == 0 || t.expected[n.name]) {
				t.unseen.add(n.name, t.now)
			}
		} else if t.expected[n.name] && !t.Reachable(n.name) {
			t.awaited.add(n.name, t.now.Add(joinWithin)) // it may start again beyond a cut
		}
	}
}

// join gives n an edge to m, and reports whether that is a change.
func (n *node) join(m *node, cost uint32) bool {
	for i, e := range n.edges {
		if e.to == m {
			n.edges[i].cost = cost
			return e.cost != cost
		}
	}
	n.edges = append(n.edges, edge{m, cost})
	return true
}

// cut removes n's edge to m, and reports whether there was one.
func (n *node) cut(m *node) bool {
	before := len(n.edges)
	n.edges = slices.DeleteFunc(n.edges, func(e edge) bool { return e.to == m })
	return len(n.edges) < before
}

func (g *graph) reset(nodes []*node) {
	g.nodes, g.trees, g.snapshot = nodes, nil, nil
	g.next = make([]*node, len(nodes))
	g.plain = g.search(terms{})
}

// link is a pair of nodes, in a fixed order.
type link struct{ a, b *node }

func linkOf(a, b *node) link {
	if a.id > b.id {
		a, b = b, a
	}
	return link{a, b}
}

// terms bend a search away from the plain shortest paths.
type terms struct {
	avoid  []link // these links, and the relays at their ends, are used only if need be; a link may be listed again
	ban    []link // never used; a link from a relay to itself bans the relay
	byHops bool   // every link costs the same
}

// distance orders paths by the draining relays that they cross, then by what
// they should have avoided, then by cost, then by hops.
type distance struct{ penalty, length uint64 }

const (
	drainPenalty = 1 << 32
	hopBits      = 13 // of a length, below the cost; enough for MaxRelays
)

var unreached = distance{math.MaxUint64, math.MaxUint64}

func (d distance) less(o distance) bool {
	return d.penalty < o.penalty || d.penalty == o.penalty && d.length < o.length
}

// tree is every node's distance from this relay, under some terms.
type tree struct {
	terms
	marks []mark
	dist  []distance
}

// mark says how the terms mention a node, so that most edges need no look at them.
type mark uint8

const (
	markAvoid mark = 1 << iota
	markBanEnd
	markBanned
)

// step returns the distance of to, when it is reached from from.
func (tr *tree) step(from, to *node, cost uint32) distance {
	d := tr.dist[from.index]
	if tr.byHops {
		cost = 0
	}
	d.length += uint64(cost)<<hopBits + 1
	if to.draining {
		d.penalty += drainPenalty
	}
	if m := tr.marks[to.index]; m != 0 {
		both := m & tr.marks[from.index]
		if m&markBanned != 0 || both&markBanEnd != 0 && slices.Contains(tr.ban, linkOf(from, to)) {
			return unreached
		}
		if m&markAvoid != 0 {
			d.penalty++
		}
		if both&markAvoid != 0 {
			times := uint64(0)
			for _, l := range tr.avoid {
				times += uint64(bit(l == linkOf(from, to)))
			}
			d.penalty += times * times // two links that each failed once are likelier to work than one that failed twice
		}
	}
	return d
}

// tree returns the tree for some terms.
func (g *graph) tree(tm terms) *tree {
	if len(tm.avoid)+len(tm.ban) == 0 && !tm.byHops {
		return g.plain
	}
	key := binary.AppendUvarint(g.key[:0], uint64(len(tm.avoid))<<1|uint64(bit(tm.byHops)))
	for _, list := range [][]link{tm.avoid, tm.ban} {
		for _, l := range list {
			key = binary.AppendUvarint(key, uint64(l.a.index*MaxRelays+l.b.index))
		}
	}
	g.key = key
	tr := g.trees[string(key)]
	if tr == nil {
		if g.trees == nil || len(g.trees) >= maxTrees {
			g.trees = map[string]*tree{}
		}
		tr = g.search(tm)
		g.trees[string(key)] = tr
	}
	return tr
}

// search is Dijkstra's algorithm.
func (g *graph) search(tm terms) *tree {
	tr := &tree{terms: tm, marks: make([]mark, len(g.nodes)), dist: make([]distance, len(g.nodes))}
	for _, l := range tm.avoid {
		tr.marks[l.a.index] |= markAvoid
		tr.marks[l.b.index] |= markAvoid
	}
	for _, l := range tm.ban {
		tr.marks[l.a.index] |= markBanEnd
		tr.marks[l.b.index] |= markBanEnd
		if l.a == l.b {
			tr.marks[l.a.index] |= markBanned
		}
	}
	for i := 1; i < len(tr.dist); i++ {
		tr.dist[i] = unreached
	}
	for g.push(visit{}); len(g.heap) > 0; {
		v := g.pop()
		if v.dist != tr.dist[v.index] {
			continue
		}
		n := g.nodes[v.index]
		for _, e := range n.edges {
			if d := tr.step(n, e.to, e.cost); d.less(tr.dist[e.to.index]) {
				tr.dist[e.to.index] = d
				g.push(visit{d, e.to.index})
			}
		}
	}
	return tr
}

// walk returns one of the tree's best paths to dest, from this relay on, or nil.
// Each hop breaks its tie by hashing seed with the next relay's name. That spreads
// sources over equal links, and a relay on the path picks the same remainder, so
// its feed can be shared.
func (g *graph) walk(tr *tree, dest *node, seed uint64) []*node {
	if tr.dist[dest.index] == unreached {
		return nil
	}
	g.stack = append(g.stack[:0], dest)
	for i := 0; i < len(g.stack); i++ {
		n := g.stack[i]
		d := tr.dist[n.index]
		if n.index == 0 {
			continue
		}
		for _, e := range n.edges {
			prev := e.to.index
			if !tr.dist[prev].less(d) || tr.step(e.to, n, e.cost) != d {
				continue
			}
			rival := g.next[prev]
			if rival == nil {
				g.stack = append(g.stack, e.to)
			}
			if rival == nil || n.beats(rival, seed) {
				g.next[prev] = n
			}
		}
	}
	path := make([]*node, 0, tr.dist[dest.index].length&(1<<hopBits-1)+1)
	for n := g.nodes[0]; n != nil; n = g.next[n.index] {
		path = append(path, n)
	}
	for _, n := range g.stack {
		g.next[n.index] = nil
	}
	return path
}

func (n *node) beats(rival *node, seed uint64) bool {
	a, b := mix(seed, n.hash), mix(seed, rival.hash)
	return a < b || a == b && n.id < rival.id
}

// visit is an entry of the search's binary heap. container/heap would allocate
// for each one.
type visit struct {
	dist  distance
	index int
}

func (g *graph) push(v visit) {
	h := append(g.heap, v) //nolint:gocritic // stored back below
	i := len(h) - 1
	for ; i > 0 && v.dist.less(h[(i-1)/2].dist); i = (i - 1) / 2 {
		h[i] = h[(i-1)/2]
	}
	h[i] = v
	g.heap = h
}

func (g *graph) pop() visit {
	h := g.heap
	top, last := h[0], len(h)-1
	i := 0
	for child := 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && h[child+1].dist.less(h[child].dist) {
			child++
		}
		if !h[child].dist.less(h[last].dist) {
			break
		}
		h[i] = h[child]
	}
	h[i] = h[last]
	g.heap = h[:last]
	return top
}
