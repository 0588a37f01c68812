package route

import (
	"maps"
	"slices"
	"time"
)

// A relay that the mesh file does not list may still be linked to one whose file is older. This relay then shuns it: it uses
// none of its sources, words or takes, and no path through it. It still passes them on, since its own file may be the old one.

// shunnedTake is the latest take of a channel that was made at a shunned relay.
type shunnedTake struct {
	Take
	late bool // it was news to a relay that had caught up, so it is not from before the removal
}

// vouchedItem is a take of a relay that the sender shuns, and has held since before it did.
type vouchedItem takeItem

// Admit names the only relays that this one trusts. With no names it trusts all.
func (t *Table) Admit(now time.Time, relays []string) {
	trusted := slices.DeleteFunc(slices.Sorted(maps.Keys(t.takes)), func(channel string) bool { return t.shuns(t.takes[channel].Relay) })
	t.now, t.admitted = now, map[string]bool{}
	for _, name := range relays {
		t.admitted[name] = true
	}
	for _, n := range t.nodes {
		if n.name != "" && n.shunned != t.shuns(n.name) {
			t.setShunned(n, !n.shunned)
		}
	}
	for _, channel := range slices.Sorted(maps.Keys(t.shunnedTakes)) {
		if k := t.shunnedTakes[channel].Take; !t.shuns(k.Relay) {
			delete(t.shunnedTakes, channel)
			t.takeBytes -= takeSize(k)
			t.adoptTake(nil, takeItem{Take: k})
		}
	}
	for _, channel := range trusted {
		for _, p := range t.peers {
			if k := t.takes[channel].Take; p.offered && t.shuns(k.Relay) {
				t.putTake(p, vouchedItem{Take: k})
			}
		}
	}
	t.flush()
}

func (t *Table) shuns(relay string) bool {
	return len(t.admitted) > 0 && relay != "" && relay != t.cfg.Name && !t.admitted[relay]
}

// believes reports whether a peer may say a thing. A shunned one, such as a pool's, has no word on what binds the
// whole mesh, whichever relay it names. A take in its own name is kept aside, like any shunned relay's.
func (t *Table) believes(p *peer, it item) bool {
	switch it := it.(type) {
	case takeItem:
		return !t.shuns(p.name) || t.shuns(it.Relay)
	case vouchedItem, failureItem, revocationsItem:
		return !t.shuns(p.name)
	}
	return true
}

func (t *Table) setShunned(n *node, shunned bool) {
	for _, key := range slices.SortedFunc(maps.Keys(n.records.all), sourceKey.compare) {
		if n.shunned = false; shunned {
			t.unlist(n.records.all[key], Live, false)
			t.noteUnheeded(n.records.all[key], true)
		} else {
			t.list(n.records.all[key], false)
		}
	}
	if n.shunned, t.reshaped = shunned, true; !shunned {
		t.forgetUnheeded(n)
	}
}

// An unheededSource has entered at a shunned relay, and not finished. The others may be playing it,
// so it holds back its channel's end for as long as that relay is in reach.
type unheededSource struct {
	source  string
	ingress lifeID
}

// maxUnheeded is how many a channel keeps.
const maxUnheeded = 16

func (t *Table) noteUnheeded(r *record, unfinished bool) {
	u := unheededSource{r.source, r.ingress.id}
	if t.dropUnheeded(r.channel, func(o unheededSource) bool { return o == u }); unfinished && len(t.unheeded) < MaxMeshSources {
		others := t.unheeded[r.channel]
		t.unheeded[r.channel] = append(others[max(len(others)+1-maxUnheeded, 0):], u)
		t.noteChange(r.channel)
	}
}

func (t *Table) forgetUnheeded(n *node) {
	for _, channel := range slices.Sorted(maps.Keys(t.unheeded)) {
		t.dropUnheeded(channel, func(u unheededSource) bool { return u.ingress == n.id })
	}
}

func (t *Table) dropUnheeded(channel string, which func(unheededSource) bool) {
	if !slices.ContainsFunc(t.unheeded[channel], which) {
		return
	}
	if t.unheeded[channel] = slices.DeleteFunc(t.unheeded[channel], which); len(t.unheeded[channel]) == 0 {
		delete(t.unheeded, channel)
	}
	t.noteChange(channel)
}

// hearTake deals with a take from a peer, or from a publisher if that is nil.
func (t *Table) hearTake(from *peer, it takeItem) {
	if !t.shuns(it.Relay) {
		t.adoptTake(from, it)
		return
	}
	last := t.shunnedTakes[it.Channel].Take
	if !after(it.Take, t.takes[it.Channel].Take) || !after(it.Take, last) || t.takeBytes+takeSize(it.Take) > maxTakeBytes/2 {
		return
	}
	t.shunnedTakes[it.Channel] = shunnedTake{it.Take, t.ready || it.awaited}
	t.takeBytes += takeSize(it.Take) - takeSize(last)
	for _, p := range t.peers {
		if p != from && p.offered {
			t.putTake(p, takeItem{Take: it.Take})
		}
	}
}

// Recall is Restore for a take that a publisher has kept, which any relay may have given it.
func (t *Table) Recall(now time.Time, k Take) {
	if t.now = now; fits(k) {
		t.hearTake(nil, takeItem{Take: k})
		t.maybeFlush()
	}
}

// passTake gives a peer a take that is in force here.
func (t *Table) passTake(p *peer, it takeItem) {
	if t.shuns(it.Relay) {
		t.putTake(p, vouchedItem(it))
	}
	t.putTake(p, it)
}

func (t *Table) receiveVouched(from *peer, it vouchedItem) {
	if t.shunnedTakes[it.Channel] != (shunnedTake{it.Take, true}) {
		t.adoptTake(from, takeItem(it))
	}
}

func (it vouchedItem) append(b []byte) []byte { return takeItem(it).appendAs(b, kindVouched) }
