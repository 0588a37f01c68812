package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// This file is how an ingress writes its sources' words. A name may be connected at two ingresses, as when a source
// moves, and its word then belongs to the later connection (namesake.go).
//
// A relay passes on no words for an ingress that it shuns, so the relay that gets those records writes what their ingress would have.

// write gives r's source a new word.
func (t *Table) write(r *record, fate Fate) { t.adopt(r.channel, t.nextWord(r, fate)) }

func (t *Table) nextWord(r *record, fate Fate) Word {
	old, known := t.words.of(r.sourceKey)
	w := Word{
		Source: r.source, Ingress: r.ingress.name, Fate: fate, Cost: r.cost, Present: t.present(r.sourceKey), At: t.now,
		Health: old.Health, HealthUntil: old.HealthUntil, partnered: r.partnered, process: r.process, Replaced: r.void && fate == Lost,
		inferred:   r.ingress != t.self,
		generation: old.generation + 1, life: r.ingress.id, newcomer: !known || old.newcomer && old.life == r.ingress.id && fate != Live, connected: r.connected,
	}
	if w.alive = r.alive; fate == Lost {
		w.At, w.silent = cmp.Or(r.left, t.now), r.silent()
	} else if fate == Finished {
		w.reached = r.reached
	}
	return w
}

// HadPartner notes that a local source says that it has had a partner, which the channel's end must then wait to hear of.
func (t *Table) HadPartner(channel, source string) {
	if r := t.self.records.all[sourceKey{channel, source}]; r != nil {
		r.partnered = true
	}
}

// Void notes that a local source was never on the air. Its loss is then none, unless it stands for an earlier one.
func (t *Table) Void(channel, source string) {
	if r := t.self.records.all[sourceKey{channel, source}]; r != nil {
		r.void = !r.heir && !r.unstable
	}
}

// present reports whether a source is in reach at any ingress.
func (t *Table) present(key sourceKey) bool {
	c := t.channels[key.channel]
	return c != nil && c.has(key.source)
}

func (c *channel) has(source string) bool {
	return slices.ContainsFunc(c.records, func(r *record) bool { return r.source == source })
}

// arrive notes that a source has just been listed, after its channel had none for some time. If its word has come too, it is worded.
func (t *Table) arrive(r *record, idle time.Duration, worded bool) {
	delete(t.coming, r.sourceKey)
	t.identify(r)
	w, known := t.words.of(r.sourceKey)
	if known && (worded || w.finishes(&Word{process: r.process}) || w.life == r.ingress.id && w.Fate == Live && !w.Replaced) {
		if w.Present = true; w.life == r.ingress.id && r.ingress != t.self {
			r.connected = w.connected // it may only have been out of reach
		}
		t.store(r.channel, w)
		return
	}
	r.returned = known && w.Fate != Live && w.Ingress != r.ingress.name && t.inView(w.Ingress) && t.now.Sub(w.At) < forgetAfter
	r.heir = known && (w.Present || t.lost(w, idle))
	if t.write(r, Live); idle >= forgetAfter && r.ingress.records.base != 0 { // a snapshot doesn't say when the source came
		t.beginProgramme(r.channel)
	}
	t.replaceOne(r.sourceKey)
}

// depart notes that a source has just been unlisted. The fate is Live if it went with its ingress.
func (t *Table) depart(r *record, fate Fate, worded bool) {
	w, _ := t.words.of(r.sourceKey)
	own := w.life == r.ingress.id
	outlived := !own && t.outlived(r, &w)
	if fate != Live && !worded && (!own || w.Fate == Live) && !outlived && !t.belongsToLater(r, &w, fate) {
		t.write(r, fate)
		return
	}
	if r.ingress == t.self {
		w.withheld = t.ownLast(t.nextWord(r, fate))
	}
	if w.Present = t.present(r.sourceKey); w.Fate == Live {
		w.At = t.now
	}
	if own && fate == Live && t.hasTwin(r.ingress) { // the name tells nothing
		w.Ingress = ""
	}
	t.adopt(r.channel, w)
}

// belongsToLater reports whether r's end is to leave alone the word of a later connection.
// A finish counts once that one is out of reach, since a source finishes wherever it still can.
// So it does if that one is damped, and may have left. If it is there, its ingress insists.
func (t *Table) belongsToLater(r *record, w *Word, fate Fate) bool {
	if w.life == r.ingress.id || w.Fate != Live {
		return false
	}
	if t.holds(w.life, r.sourceKey) {
		return fate == Lost || !t.byID[w.life].records.all[r.sourceKey].unstable
	}
	return fate == Lost && !t.inView(w.Ingress)
}

// holds reports whether a source is in reach at one life of an ingress.
func (t *Table) holds(life lifeID, key sourceKey) bool {
	n := t.byID[life]
	return n != nil && n.records.all[key] != nil
}

// hasTwin reports whether another relay has shared n's name for longer than a restart explains.
func (t *Table) hasTwin(n *node) bool {
	return slices.ContainsFunc(t.byName[n.name], func(m *node) bool { return m != n && m.reachable && t.now.Sub(m.since) >= conflictAfter })
}

// Retire tells the mesh that some sources which left without finishing are not expected back.
func (t *Table) Retire(which func(channel string, w Word) bool) {
	var keys []sourceKey
	for _, departed := range t.words.departed {
		for key, w := range departed {
			if w.Fate != Finished && !w.Replaced && which(key.channel, *w) {
				keys = append(keys, key)
			}
		}
	}
	slices.SortFunc(keys, sourceKey.compare)
	for _, key := range keys {
		w, _ := t.words.of(key)
		t.replace(key.channel, w)
	}
}

func (t *Table) replace(channel string, w Word) {
	w.Replaced = true
	t.adopt(channel, w)
	t.flood(nil, channel, w)
}

// replaceOne lets a newcomer take the place of a source that left before it came.
func (t *Table) replaceOne(key sourceKey) {
	w, _ := t.words.of(key)
	if old := t.predecessor(key.channel, &w); old != nil {
		if r := t.self.records.all[key]; r != nil {
			r.heir = old.Fate != Finished
		}
		t.replace(key.channel, *old)
		w.newcomer = false
		t.store(key.channel, w)
	}
}

// predecessor returns the word that a newcomer replaces, or nil. It is most likely the last to go, under a new name,
// and else may be a finished source. One that was lost must have had no name, and the same cost: any other may only be standing in for it.
func (t *Table) predecessor(channel string, newcomer *Word) *Word {
	if !newcomer.newcomer || t.words.bereft[channel] == 0 {
		return nil
	}
	var gone []*Word
	for _, w := range t.words.byChannel[channel] {
		mayBe := w.Fate == Finished || w.Cost == newcomer.Cost && media.IsMadeUp(w.Source, w.Ingress)
		if mayBe && !w.Present && !w.Replaced && w.Source != newcomer.Source && t.precedes(w, newcomer) {
			gone = append(gone, w)
		}
	}
	if len(gone) == 0 || t.listed(channel) {
		return nil
	}
	return slices.MaxFunc(gone, func(a, b *Word) int { return a.At.Compare(b.At) })
}

// precedes reports whether w is certainly from before the connection that a word written here tells of.
func (t *Table) precedes(w, own *Word) bool {
	earlierLife := w.Ingress == own.Ingress && w.life != own.life && !t.hasTwin(t.self)
	return earlierLife || !w.At.After(own.connected)
}

// reviewWords brings this ingress's words into line with its line-up, and with those that it has heard since it wrote them.
func (t *Table) reviewWords() {
	if t.cfg.Barred != nil {
		t.Retire(func(channel string, w Word) bool { return w.Ingress == t.self.name && t.cfg.Barred(channel, w.Source) })
	}
	if t.CatchingUp() {
		return
	}
	var due []sourceKey
	for key, r := range t.self.records.all {
		if w, _ := t.words.of(key); r.rested || t.orphaned(key, &w) || w.life == t.self.id && t.predecessor(key.channel, &w) != nil {
			due = append(due, key)
		}
	}
	for key, w := range t.words.departed[t.self.id] {
		if t.predecessor(key.channel, w) != nil {
			due = append(due, key)
		}
	}
	slices.SortFunc(due, sourceKey.compare)
	for _, key := range due {
		if r := t.self.records.all[key]; r != nil && r.rested {
			t.beginBelatedly(r)
		}
		if w, _ := t.words.of(key); t.self.records.all[key] != nil && t.orphaned(key, &w) {
			t.reclaim(t.self.records.all[key])
		}
		t.replaceOne(key)
	}
}

// reconnect notes that a new connection has taken a local source's record, and with that its word.
func (t *Table) reconnect(r *record) {
	r.connected, r.heir, r.void = t.now, true, false
	t.identify(r)
	r.heard, r.alive, r.left = time.Time{}, time.Time{}, time.Time{}
	if w, _ := t.words.of(r.sourceKey); w.life != t.self.id {
		t.reclaim(r)
	} else {
		w.connected, w.process = t.now, r.process
		t.store(r.channel, w)
	}
}

// reclaim says that a local source is live, with no change to its record.
func (t *Table) reclaim(r *record) {
	t.write(r, Live)
	w, _ := t.words.of(r.sourceKey)
	t.flood(nil, r.channel, w)
}

// orphaned reports whether the word of a source that is connected here says that it has gone.
func (t *Table) orphaned(key sourceKey, w *Word) bool {
	switch w.Fate {
	case Live:
		return w.Replaced || !t.holds(w.life, key) && t.inView(w.Ingress) && t.now.Sub(w.At) >= tidyEvery
	case Finished:
		return !t.outlived(t.self.records.all[key], w)
	default:
		return true
	}
}
