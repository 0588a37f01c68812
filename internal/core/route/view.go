package route

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Traffic counts routing messages in one direction.
type Traffic struct {
	Bytes   uint64
	Links   uint64 // updates of one relay's links
	Records uint64 // updates of one source
	Health  uint64 // health records, whose bytes are not counted above
}

// Stats is a table's counters and sizes.
type Stats struct {
	Sent, Received Traffic
	Refused        uint64 // updates ignored because the mesh is over a limit

	// What is held now.
	Relays   int // lives, those lately out of reach included
	Links    int // link ends, likewise
	Sources  int
	Channels int
	Flapping int // local sources with a recent flap
}

// Stats returns the table's counters and sizes.
func (t *Table) Stats() Stats {
	s := t.stats
	s.Relays, s.Channels, s.Flapping = len(t.nodes), len(t.channels), len(t.local)
	return s
}

// Reachable reports whether links that work both ways lead to a relay.
func (t *Table) Reachable(relay string) bool {
	return slices.ContainsFunc(t.byName[relay], func(n *node) bool { return n.reachable })
}

// InView returns the relays that are in reach, and whose sources are known.
func (t *Table) InView() map[string]bool {
	relays := make(map[string]bool, len(t.nodes))
	for _, n := range t.nodes {
		if n.reachable && n.records.held {
			relays[n.name] = true
		}
	}
	return relays
}

// Topology is the part of the mesh that is within reach, sorted by name.
type Topology struct {
	Relays []Relay `json:"relays"`
	Links  []Link  `json:"links"`
	// Lost names the relays that went out of reach lately without draining.
	Lost []string `json:"lost"`
	// Failures says when each relay last did so, and each link last went down, if that was lately.
	Failures map[Part]time.Time `json:"-"`
}

// Relay is one relay of a Topology.
type Relay struct {
	Name     string `json:"name"`
	Draining bool   `json:"draining"`
	Sources  int    `json:"sources"`
	// Life tells one process of that name from another.
	Life uint64 `json:"-"`
}

// Link is one link of a Topology. A sorts before B.
type Link struct {
	A    string `json:"a"`
	B    string `json:"b"`
	Cost uint32 `json:"cost"`
}

// Topology describes the mesh as this relay sees it.
func (t *Table) Topology() Topology {
	top := Topology{Lost: t.lostRelays(), Failures: maps.Clone(t.failures)}
	for _, n := range t.nodes {
		if !n.reachable {
			continue
		}
		top.Relays = append(top.Relays, Relay{n.name, n.draining, len(n.records.all), uint64(n.id)})
		for _, e := range n.edges {
			if n.name < e.to.name {
				top.Links = append(top.Links, Link{n.name, e.to.name, e.cost})
			}
		}
	}
	slices.SortStableFunc(top.Relays, func(a, b Relay) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortFunc(top.Links, func(a, b Link) int {
		return cmp.Or(cmp.Compare(a.A, b.A), cmp.Compare(a.B, b.B), cmp.Compare(a.Cost, b.Cost))
	})
	return top
}

// Conflicts returns, sorted, the names that two live relays have shared for some
// seconds. Both go on working, but no route crosses both.
func (t *Table) Conflicts() []string {
	var names []string
	for name, lives := range t.byName {
		live := 0
		for _, n := range lives {
			if n == t.self || n.reachable && t.now.Sub(n.since) >= conflictAfter {
				live++
			}
		}
		if live > 1 {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// CutOff reports whether this relay has lost every link that it had, or misses any relay. Only
// a source that lists that one can tell whether it lives. A partition may last any time, so they count until they are back.
func (t *Table) CutOff() bool {
	for _, relays := range []missing[string]{t.unseen, t.awaited} {
		for _, since := range relays {
			if t.ticked.Sub(since) >= lossKnownAfter {
				return true
			}
		}
	}
	return len(t.unseen) >= 2 || t.wasLinked && !t.Linked() || t.heardOfCut()
}

// Whole reports whether a mesh file names the relays, and none of them is missing.
func (t *Table) Whole() bool { return len(t.expected) > 0 && len(t.unseen)+len(t.awaited) == 0 }

// MayMissStrangers reports whether the relay has had time to join, and has no mesh file to say who else should be there.
// A peer's address that has never answered is then its only sign of a cut.
func (t *Table) MayMissStrangers(now time.Time) bool {
	return len(t.expected) == 0 && now.Sub(t.started) >= joinWithin
}

// DoubtsCut reports whether the relay has a link and has lost sight of one relay at most, as after a crash.
// Those that it has never seen may not be running at all.
func (t *Table) DoubtsCut() bool { return len(t.unseen) < 2 && t.Linked() }

// Expect names the relays of the mesh. One that doesn't show up may be beyond a cut, and one that is not named is not missed.
func (t *Table) Expect(now time.Time, relays []string) {
	expected := map[string]bool{}
	for _, name := range relays {
		if expected[name] = true; !t.expected[name] && name != t.self.name && !t.Reachable(name) {
			t.awaited.add(name, now.Add(joinWithin))
		}
	}
	dropped := func(name string, _ time.Time) bool { return len(relays) > 0 && !expected[name] }
	maps.DeleteFunc(t.unseen, dropped)
	maps.DeleteFunc(t.awaited, dropped)
	if t.expected = expected; len(relays) > 0 {
		clear(t.hearsay)
	}
}

const (
	// lossKnownAfter lets every relay learn of a single loss, and its viewers move, before sources look for it.
	lossKnownAfter = 500 * time.Millisecond
	// joinWithin is how long a relay that has started takes to link, and the others to tell their sources that it has.
	joinWithin = 3 * time.Second
	// pausedAfter is the gap between ticks in which a relay's peers may have dropped it.
	pausedAfter = time.Second
)

// paused reports whether the relay has not been running until now.
func (t *Table) paused(now time.Time) bool { return now.Sub(t.ticked) >= pausedAfter }

// Side names the set of relays in reach, by their number and the sum of their lives. Those on one side of a partition give the same answer.
// A relay that has just started or woken counts none, since it would pass for a side of its own.
func (t *Table) Side(now time.Time) string { return t.nameSide(now, t.nodes) }

// SideAlone is what Side will be if the relay loses all its links.
func (t *Table) SideAlone(now time.Time) string { return t.nameSide(now, []*node{t.self}) }

func (t *Table) nameSide(now time.Time, nodes []*node) string {
	var count, sum uint64
	joined := !t.paused(now) && now.Sub(t.started) >= joinWithin
	for _, n := range nodes {
		if joined && n.reachable {
			count, sum = count+1, sum+uint64(n.id)
		}
	}
	return fmt.Sprintf("%d-%x", count, sum)
}

// Preceded reports whether a local source's channel has another source in reach, which was there before it.
// Of two that come together, only one is preceded.
func (t *Table) Preceded(channel, source string) bool {
	own := t.self.records.all[sourceKey{channel, source}]
	return own != nil && slices.ContainsFunc(t.channels[channel].records, func(r *record) bool {
		return r.source != source && r.listed.Before(own.listed)
	})
}

// Partnered reports whether a source's channel has another source in reach.
func (t *Table) Partnered(channel, source string) bool {
	c := t.channels[channel]
	return c != nil && slices.ContainsFunc(c.records, func(r *record) bool { return r.source != source })
}

// Connected returns about when a source last connected. Only its ingress learns of each one of a source that flaps.
func (t *Table) Connected(r Route) time.Time {
	for _, n := range t.byName[r.Ingress()] {
		if listed := n.records.all[sourceKey{r.Channel, r.Source}]; listed != nil {
			return listed.connected
		}
	}
	return time.Time{}
}

// Draining reports whether SetDraining has been called.
func (t *Table) Draining() bool { return t.self.links.draining }

// HasLocal reports whether one of a channel's sources is connected to this relay.
func (t *Table) HasLocal(channel string) bool {
	c := t.channels[channel]
	return c != nil && slices.ContainsFunc(c.records, func(r *record) bool { return r.ingress == t.self })
}
