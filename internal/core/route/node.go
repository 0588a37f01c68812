package route

import (
	"slices"
	"time"
)

// lifeID names one life of one relay.
type lifeID uint64

func lifeOf(name string, incarnation uint64) lifeID {
	return lifeID(mix(hash(name), incarnation))
}

// hash is FNV-1a over the parts, each followed by a zero byte. Every relay must
// compute the same values, so it is part of the protocol.
func hash(parts ...string) uint64 {
	const offset, prime = 14695981039346656037, 1099511628211
	h := uint64(offset)
	for _, s := range parts {
		for i := range len(s) {
			h = (h ^ uint64(s[i])) * prime
		}
		h *= prime
	}
	return h
}

// mix combines two hashes, with SplitMix64's finaliser.
func mix(a, b uint64) uint64 {
	x := a + b*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// node is what we know about one life of one relay.
type node struct {
	// The settled graph. Only settle changes these, so queries between two
	// flushes see one consistent mesh.
	index     int
	edges     []edge // links that both ends advertise, in no particular order
	draining  bool
	reachable bool
	shunned   bool // see Table.Admit

	id          lifeID
	name        string // empty until its links or its hello arrive
	hash        uint64 // of the name, so that ties break the same way after a restart
	incarnation uint64
	peer        *peer // if it is our neighbour

	links   linkSet
	records recordSet
	health  healthSet
	queued  bool
	since   time.Time // of the last change of reachable; while false, of the last mention
}

// node returns the node for id, which is new if need be. It returns nil if there
// is no room for one.
func (t *Table) node(id lifeID) *node {
	n := t.byID[id]
	if n == nil {
		if len(t.nodes) >= MaxRelays {
			t.stats.Refused++
			return nil
		}
		n = &node{id: id, index: len(t.nodes)}
		t.nodes = append(t.nodes, n)
		t.byID[id] = n
	}
	if !n.reachable {
		n.since = t.now
	}
	return n
}

// name gives n its name. It reports false if n has another.
func (t *Table) name(n *node, name string, incarnation uint64) bool {
	if n.name == "" {
		n.name, n.hash, n.incarnation, n.shunned = name, hash(name), incarnation, t.shuns(name)
		t.byName[name] = append(t.byName[name], n)
	}
	return n.name == name
}

// forgetUnreachable drops the lives that have long been out of reach. Until then
// their versions keep late news from being taken for fresh.
func (t *Table) forgetUnreachable() {
	expired := func(n *node) bool {
		return !n.reachable && n.peer == nil && !n.queued && t.now.Sub(n.since) >= forgetAfter
	}
	if !slices.ContainsFunc(t.nodes, expired) {
		return
	}
	t.nodes = slices.DeleteFunc(t.nodes, func(n *node) bool {
		if !expired(n) {
			return false
		}
		for _, e := range n.edges {
			e.to.cut(n)
		}
		t.stats.Links -= len(n.links.to)
		delete(t.byID, n.id)
		t.byName[n.name] = slices.DeleteFunc(t.byName[n.name], func(m *node) bool { return m == n })
		if len(t.byName[n.name]) == 0 {
			delete(t.byName, n.name)
		}
		return true
	})
	for i, n := range t.nodes {
		n.index = i
	}
	t.graph.reset(t.nodes)
}
