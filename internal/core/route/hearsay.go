package route

import (
	"cmp"
	"maps"
	"slices"
)

// A relay that starts during a cut has never seen those beyond it, so it takes the word of those that have.
// That word lasts only while its witness is in reach, so restarts still forget a relay that is gone for good.

// unseenItem says that one life of a relay has lost sight of another relay.
type unseenItem struct {
	witness lifeID
	relay   string
}

// offerUnseen tells a new peer which relays are missing.
func (t *Table) offerUnseen(p *peer) {
	items := slices.Collect(maps.Keys(t.hearsay))
	for name := range t.unseen {
		items = append(items, unseenItem{t.self.id, name})
	}
	slices.SortFunc(items, func(a, b unseenItem) int {
		return cmp.Or(cmp.Compare(a.relay, b.relay), cmp.Compare(a.witness, b.witness))
	})
	for _, it := range items {
		p.unseen.add(it.append(nil))
	}
}

// receiveUnseen notes a missing relay that this one would not know of, and passes that on.
func (t *Table) receiveUnseen(from *peer, it unseenItem) {
	_, heard := t.hearsay[it]
	_, seen := t.unseen[it.relay]
	// A mesh file says who is missing, and who is gone for good.
	if heard || seen || len(t.expected) > 0 || it.witness == t.self.id || it.relay == t.self.name || t.Reachable(it.relay) || len(t.hearsay) >= MaxRelays {
		return
	}
	t.hearsay[it], t.pending = t.now, true
	for _, p := range t.peers {
		if p != from && p.offered {
			p.unseen.add(it.append(nil))
		}
	}
}

// heardOfCut reports whether a relay in reach is known to miss another.
func (t *Table) heardOfCut() bool {
	for it, since := range t.hearsay {
		if t.witnessed(it) && t.ticked.Sub(since) >= lossKnownAfter {
			return true
		}
	}
	return false
}

func (t *Table) witnessed(it unseenItem) bool {
	n := t.byID[it.witness]
	return n != nil && n.reachable
}

// forgetHearsay drops the word of witnesses that have gone. A new one's links may be still on their way.
func (t *Table) forgetHearsay() {
	for it, since := range t.hearsay {
		if !t.witnessed(it) && t.now.Sub(since) >= joinWithin {
			delete(t.hearsay, it)
		}
	}
}
