package route

import (
	"maps"
	"slices"
	"time"
)

// A peer of protocol version 5 has no words. A link to one opens with the roster of each channel that a source
// has left, and a relay that learns of a loss sends it that channel's again. A roster adds no route.

const (
	// rosterTransit is added to a roster's idle time at each hop, so that none can circle for ever.
	rosterTransit = 100 * time.Millisecond
	// maxDepartures bounds each list of names in a roster.
	maxDepartures = 32
)

func (t *Table) roster(channel string) rosterItem {
	d := t.departures(channel)
	it := rosterItem{channel: channel, unfinished: d.lost, finished: d.finished}
	for _, w := range t.words.byChannel[channel] {
		if w.Present {
			it.unfinished = append(it.unfinished, w.Source)
		}
	}
	return it
}

func (it rosterItem) names(source string) bool {
	return slices.Contains(it.unfinished, source) || slices.Contains(it.finished, source)
}

func (t *Table) offerRosters(p *peer) {
	for _, channel := range slices.Sorted(maps.Keys(t.words.bereft)) {
		if len(t.Departed(channel)) > 0 {
			t.putRoster(p, channel)
		}
	}
}

func (t *Table) putRoster(p *peer, channel string) {
	it := t.roster(channel)
	if !t.Has(channel) { // the peer is to forget it when we do
		if it.idle = t.idle(channel) + rosterTransit; it.idle >= forgetAfter {
			return
		}
	}
	for _, w := range t.words.byChannel[channel] {
		switch {
		case !t.stranded(w):
		case w.Ingress != p.name && !t.Reachable(w.Ingress):
			it.unfinished = append(it.unfinished, w.Source) // named twice, it may still be live
			p.stranded.add(strandedItem{sourceKey{channel, w.Source}, w.Ingress, w.Replaced}.append(nil))
		case w.Replaced: // its ingress is back, and has a record of it if it lives
			it.unfinished = slices.DeleteFunc(it.unfinished, func(name string) bool { return name == w.Source })
		}
	}
	it.unfinished, it.finished = it.unfinished[:min(len(it.unfinished), maxDepartures)], it.finished[:min(len(it.finished), maxDepartures)]
	t.pending = true
	p.rosters.add(it.append(nil))
}

// receiveRoster makes a word for each source that we don't know of, which any from an ingress outranks. One that
// only we know of is a newcomer to the peer, and takes the place of an unfinished source unless that is named twice.
func (t *Table) receiveRoster(from *peer, theirs rosterItem) {
	ours := t.roster(theirs.channel)
	newcomers := len(slices.DeleteFunc(slices.Concat(ours.unfinished, ours.finished), theirs.names))
	for i, source := range slices.Concat(theirs.unfinished, theirs.finished) {
		key := sourceKey{theirs.channel, source}
		if w, known := t.words.of(key); known {
			w.newcomer = false
			if t.store(key.channel, w); t.crashedUnseen(from, theirs, &w) {
				w.Fate, w.At, w.Replaced, w.dismissed, w.generation = Lost, t.now.Add(-theirs.idle), false, 0, w.generation+1
				t.adopt(key.channel, w)
				t.flood(from, key.channel, w)
			}
			continue
		}
		w := Word{Source: source, Fate: Lost, At: t.now.Add(-theirs.idle)}
		switch {
		case i >= len(theirs.unfinished):
			w.Fate = Finished
		case slices.Contains(theirs.unfinished[i+1:], source):
			w.Fate = Live
		case newcomers > 0 && !t.listed(key.channel):
			newcomers--
			continue
		}
		if t.hasRoomFor(key) {
			t.adopt(key.channel, w)
			t.flood(from, key.channel, w)
		}
	}
}

// crashedUnseen reports whether a roster shows that a source which had finished has been back, beyond a cut.
func (t *Table) crashedUnseen(from *peer, theirs rosterItem, w *Word) bool {
	i := slices.Index(theirs.unfinished, w.Source)
	knownUnfinished := i >= 0 && !slices.Contains(theirs.unfinished[i+1:], w.Source)
	longFinished := w.Fate == Finished && !w.Present && t.now.Sub(w.At) >= tidyEvery // or else the finish may have overtaken the roster
	return knownUnfinished && longFinished && (w.Ingress == from.name || !t.inView(w.Ingress))
}

// receiveStranded learns which ingress has to come back before a source is known to be gone.
func (t *Table) receiveStranded(from *peer, it strandedItem) {
	if w, _ := t.words.of(it.sourceKey); w.Fate == Live && w.life == 0 && it.ingress != "" {
		w.Ingress, w.Replaced, w.life = it.ingress, w.Replaced || it.replaced, lifeOf(it.ingress, 0)
		t.adopt(it.channel, w)
		t.flood(from, it.channel, w)
	}
}
