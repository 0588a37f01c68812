package route

import (
	"maps"
	"slices"
	"time"
)

// A relay that starts after a source was lost would never hear of it, as records have no
// tombstones. So a link opens with the roster of each channel that one has left, and a
// relay that learns of a loss from a roster passes its own on. A roster adds no route.

// rosterTransit is added to a roster's idle time at each hop, so that none can circle for ever.
const rosterTransit = 100 * time.Millisecond

func (t *Table) roster(channel string) rosterItem {
	it := rosterItem{channel: channel}
	if d := t.departed[channel]; d != nil {
		it.unfinished, it.finished = slices.Clone(d.lost), d.finished
	}
	if c := t.channels[channel]; c != nil {
		for _, r := range c.records {
			if !slices.Contains(it.unfinished, r.source) {
				it.unfinished = append(it.unfinished, r.source)
			}
		}
	}
	return it
}

func (it rosterItem) names(source string) bool {
	return slices.Contains(it.unfinished, source) || slices.Contains(it.finished, source)
}

func (t *Table) offerRosters(p *peer) {
	for _, channel := range slices.Sorted(maps.Keys(t.departed)) {
		t.putRoster(p, channel)
	}
}

func (t *Table) putRoster(p *peer, channel string) {
	it := t.roster(channel)
	if !t.Has(channel) { // the peer is to forget it when we do
		if it.idle = t.now.Sub(t.departed[channel].at) + rosterTransit; it.idle >= forgetAfter {
			return
		}
	}
	d := t.departed[channel]
	for _, source := range slices.Sorted(maps.Keys(d.stranded)) {
		switch s := d.stranded[source]; {
		case s.ingress != p.name && !t.Reachable(s.ingress):
			it.unfinished = append(it.unfinished, source) // named twice, it may still be live
			p.stranded.add(strandedItem{sourceKey{channel, source}, s}.append(nil))
		case s.replaced: // its ingress is back, and has a record of it if it lives
			it.unfinished = slices.DeleteFunc(it.unfinished, func(name string) bool { return name == source })
		}
	}
	it.unfinished = it.unfinished[:min(len(it.unfinished), maxDepartures)]
	t.pending = true
	p.rosters.add(it.append(nil))
}

// receiveRoster counts each unfinished source that we don't know of as lost, until its record
// comes. One that only we know of is a newcomer to the peer, and takes the place of such a source
// unless that is named twice.
// Finished ones are remembered so that their return is not taken for a newcomer.
func (t *Table) receiveRoster(from *peer, theirs rosterItem) {
	ours := t.roster(theirs.channel)
	unknown := slices.DeleteFunc(slices.Clone(theirs.unfinished), ours.names)
	newcomers := len(slices.DeleteFunc(slices.Concat(ours.unfinished, ours.finished), theirs.names))
	if t.listed(theirs.channel) {
		newcomers = 0
	}
	learnt, at := false, t.now.Add(-theirs.idle)
	var maybeLive []string
	for i, source := range unknown {
		if slices.Contains(unknown[:i], source) {
			maybeLive = append(maybeLive, source)
		}
	}
	unknown = slices.DeleteFunc(unknown, func(source string) bool { return slices.Contains(maybeLive, source) })
	lost := slices.Concat(maybeLive, unknown[min(newcomers, len(unknown)):])
	for i, source := range lost {
		learnt = t.remember(theirs.channel, source, false, at) || learnt
		if d := t.departed[theirs.channel]; d != nil && i < len(maybeLive) {
			d.strand(source, "")
		}
	}
	finished := slices.DeleteFunc(theirs.finished, ours.names)
	for _, source := range finished {
		t.remember(theirs.channel, source, true, at)
	}
	if len(lost) > 0 || len(finished) > 0 {
		t.changed = append(t.changed, theirs.channel)
	}
	for _, p := range t.peers {
		if learnt && p != from && p.offered {
			t.putRoster(p, theirs.channel)
		}
	}
}

// receiveStranded learns which ingress has to come back before a source is known to be gone.
func (t *Table) receiveStranded(from *peer, it strandedItem) {
	d := t.departed[it.channel]
	if d == nil || it.ingress == "" {
		return
	}
	s, listed := d.stranded[it.source]
	if !listed || s.ingress != "" {
		return
	}
	d.stranded[it.source] = stranded{it.ingress, s.replaced || it.replaced}
	for _, p := range t.peers {
		if p != from && p.offered {
			t.pending = true
			p.stranded.add(it.append(nil))
		}
	}
}
