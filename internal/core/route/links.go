package route

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// askPatience is how long one peer gets to supply links that it offered, before
// every peer is asked.
const askPatience = 300 * time.Millisecond

// linkSet is the links that one life of a relay advertises.
//
// News is passed to every peer but the one that it came from and that one's own
// neighbours, whom it serves itself. So in a full mesh only the origin sends
// anything. If that peer or one of its links goes, we offer what we held back.
type linkSet struct {
	seq      uint64 // 0 until the first snapshot
	to       map[lifeID]uint32
	draining bool
	from     *peer // who gave us this version, if we still rely on it

	// For the next flush.
	news   bool
	base   uint64   // the version before the news; 0 if only a snapshot tells it
	dirty  []lifeID // the links that changed after base
	offer  bool
	askers []*peer

	// A version that a peer has and we lack.
	want     uint64
	wantFrom *peer
	wantBy   time.Time // zero unless the node is in Table.wanted
}

func (t *Table) changeOwnLink(e linkEntry) {
	t.advanceLinks(t.self, t.self.links.seq+1, nil)
	t.applyLink(t.self, e)
}

// advanceLinks moves n's links to a newer version, whose entries follow.
func (t *Table) advanceLinks(n *node, seq uint64, from *peer) {
	s := &n.links
	if !s.news {
		s.news, s.base = true, s.seq
	}
	s.seq, s.from = seq, from
	t.enqueue(n)
}

func (t *Table) applyLink(n *node, e linkEntry) {
	s := &n.links
	// Even an entry that changes nothing here is passed on: a peer may hold a
	// version in between, where it differed.
	s.dirty = append(s.dirty, e.to)
	cost, had := s.to[e.to]
	switch {
	case e.gone && had:
		delete(s.to, e.to)
		t.stats.Links--
		if m := t.byID[e.to]; n.peer != nil && m != nil && m.peer != nil {
			t.offerWhatCameFrom(n.peer)
		}
	case !e.gone && (!had || cost != e.cost):
		if s.to == nil {
			s.to = map[lifeID]uint32{}
		}
		s.to[e.to] = e.cost
		if !had {
			t.stats.Links++
		}
	default:
		return
	}
	t.touched = append(t.touched, [2]lifeID{n.id, e.to})
}

func (t *Table) offerWhatCameFrom(p *peer) {
	for _, n := range t.nodes {
		if n.links.from == p {
			t.offerLinks(n)
		}
	}
}

func (t *Table) offerLinks(n *node) {
	n.links.offer = true
	t.enqueue(n)
}

// stopRelyingOn forgets a peer whose link is down.
func (t *Table) stopRelyingOn(p *peer, n *node) {
	s := &n.links
	if s.from == p {
		s.from = nil
		t.offerLinks(n)
	}
	if s.wantFrom == p {
		s.wantFrom = nil
	}
	s.askers = slices.DeleteFunc(s.askers, func(q *peer) bool { return q == p })
}

func (t *Table) receiveLinks(p *peer, it linksItem) error {
	if it.base != it.seq {
		t.stats.Received.Links++
	}
	n := t.node(it.life)
	if n == nil || n == t.self || it.seq <= n.links.seq {
		return nil
	}
	s := &n.links
	if it.base > s.seq {
		t.wantLinks(n, it.seq, p)
		return nil
	}
	entries := it.entries
	if it.base == 0 {
		if !t.name(n, it.name, it.incarnation) {
			return errors.New("two relays share an identity")
		}
		entries = append(s.absentFrom(entries), entries...)
	}
	growth := s.growth(entries)
	if len(s.to)+growth > MaxLinks {
		return fmt.Errorf("relay %q has more than %d links", n.name, MaxLinks)
	}
	if growth > 0 && t.stats.Links+growth > maxMeshLinks {
		t.stats.Refused++
		return nil
	}
	t.advanceLinks(n, it.seq, p)
	if it.base == 0 {
		s.base = 0
	}
	for _, e := range entries {
		t.applyLink(n, e)
	}
	if s.draining != it.draining {
		s.draining, t.reshaped = it.draining, true
	}
	if it.base == 0 && s.want > s.seq && s.wantFrom != nil {
		t.ask(s.wantFrom, n)
	}
	return nil
}

// absentFrom returns withdrawals of the links that a sorted snapshot lacks.
func (s *linkSet) absentFrom(snapshot []linkEntry) []linkEntry {
	var gone []linkEntry
	for _, id := range slices.Sorted(maps.Keys(s.to)) {
		_, kept := slices.BinarySearchFunc(snapshot, id, func(e linkEntry, id lifeID) int { return cmp.Compare(e.to, id) })
		if !kept {
			gone = append(gone, linkEntry{to: id, gone: true})
		}
	}
	return gone
}

// growth is how many more links the set would have after entries.
func (s *linkSet) growth(entries []linkEntry) int {
	n := 0
	for _, e := range entries {
		if _, had := s.to[e.to]; had && e.gone {
			n--
		} else if !had && !e.gone {
			n++
		}
	}
	return n
}

// wantLinks fetches a version that p has. Only the first peer to offer it is
// asked, or a restarted relay would get the whole mesh from each neighbour.
func (t *Table) wantLinks(n *node, seq uint64, p *peer) {
	s := &n.links
	if s.want <= s.seq {
		t.ask(p, n)
		if s.wantBy.IsZero() {
			t.wanted = append(t.wanted, n)
		}
		s.wantBy = t.now.Add(askPatience)
	}
	if seq > s.want {
		s.want, s.wantFrom = seq, p
	}
}

func (t *Table) ask(p *peer, n *node) {
	t.put(p, requestItem{kindAsk, n.id, n.links.seq}.append(nil))
}

// askAfterLost asks a new peer for news of the relays that are out of reach. If it
// is the way back to them, that saves the round trip of waiting for its offers.
func (t *Table) askAfterLost(p *peer) {
	for _, n := range t.nodes {
		if !n.reachable && n.links.seq > 0 {
			t.ask(p, n)
		}
	}
}

// chaseWanted turns to every peer for what the first did not supply in time.
func (t *Table) chaseWanted() {
	t.wanted = slices.DeleteFunc(t.wanted, func(n *node) bool {
		s := &n.links
		if s.want > s.seq {
			if t.now.Before(s.wantBy) {
				return false
			}
			for _, p := range t.peers {
				t.ask(p, n)
			}
		}
		s.want, s.wantFrom, s.wantBy = 0, nil, time.Time{}
		return true
	})
}

func (t *Table) receiveAsk(p *peer, it requestItem) {
	if n := t.byID[it.life]; n != nil && n.links.seq > it.have && !slices.Contains(n.links.askers, p) {
		n.links.askers = append(n.links.askers, p)
		t.enqueue(n)
	}
}

// sendLinks passes on the news about n's links, and answers those who asked.
func (t *Table) sendLinks(n *node) {
	s := &n.links
	if len(s.askers) > 0 {
		snapshot := n.linksSince(0).append(nil)
		for _, p := range s.askers {
			t.put(p, snapshot)
			t.stats.Sent.Links++
		}
	}
	// A delta also tells its version, so it serves as an offer. The dead are not
	// offered: they would be handed round for as long as any link flaps.
	if s.news || s.offer && n.reachable {
		var encoded []byte
		for _, p := range t.peers {
			if !p.offered || s.reaches(p) || p.node == n || slices.Contains(s.askers, p) {
				continue
			}
			if !s.news {
				t.put(p, n.linksSince(s.seq).append(nil))
				continue
			}
			if encoded == nil {
				encoded = n.linksSince(s.base).append(nil)
			}
			t.put(p, encoded)
			t.stats.Sent.Links++
		}
	}
	s.news, s.offer, s.dirty, s.askers = false, false, nil, nil
}

// reaches reports whether p gets this version without our help.
func (s *linkSet) reaches(p *peer) bool {
	if s.from == nil {
		return false
	}
	_, served := s.from.node.links.to[p.node.id]
	return served || p == s.from
}

// linksSince describes n's links to somebody who has version base, which is 0,
// the set's base, or its seq for a bare offer.
func (n *node) linksSince(base uint64) linksItem {
	s := &n.links
	it := linksItem{life: n.id, seq: s.seq, base: base, draining: s.draining}
	if base == s.seq {
		return it
	}
	slices.Sort(s.dirty)
	s.dirty = slices.Compact(s.dirty)
	ids := s.dirty
	if base == 0 || len(ids) > MaxLinks {
		it.base, it.name, it.incarnation = 0, n.name, n.incarnation
		ids = slices.Sorted(maps.Keys(s.to))
	}
	it.entries = make([]linkEntry, len(ids))
	for i, id := range ids {
		cost, ok := s.to[id]
		it.entries[i] = linkEntry{to: id, cost: cost, gone: !ok}
	}
	return it
}

// offerAll opens a session: our own links, and the version of everybody else's.
func (t *Table) offerAll(p *peer) {
	p.offered = true
	b := t.self.linksSince(0).append(nil)
	t.stats.Sent.Links++
	for _, n := range t.nodes {
		if n.reachable && n != t.self && n != p.node {
			b = n.linksSince(n.links.seq).append(b)
		}
	}
	t.put(p, syncedItem{}.append(b))
}
