package route

import (
	"cmp"
	"time"
)

// A name may be connected at two ingresses: a source has moved or sends two copies, or two processes share it.
// This file decides whether the finish of one connection stands for the other.

const (
	// HeardEvery is the least time between two calls of Heard for one connection.
	HeardEvery = time.Second
	// deadConnection is longer than an ingress takes to find that a silent connection is gone.
	deadConnection = 40 * time.Second
	// handover is longer than a stock source sends to both relays when it moves.
	handover = 5 * time.Second
)

// Heard notes that a local source has brought a frame. That shows it to have been alive at the
// call before, and no later, since what a dead one left in a socket may arrive at any time.
func (t *Table) Heard(now time.Time, channel, source string) {
	t.now = now
	if r := t.self.records.all[sourceKey{channel, source}]; r != nil {
		r.alive, r.heard = r.heard, now
		if w, _ := t.words.of(r.sourceKey); w.Fate == Finished && !t.outlived(r, &w) {
			t.reclaim(r)
			t.maybeFlush()
		}
	}
}

// Identify names the process of the source that is published next under a name. See contract.Identified.
func (t *Table) Identify(channel, source string, process uint64) {
	t.identified = identity{sourceKey{channel, source}, process}
}

type identity struct {
	sourceKey
	process uint64
}

// identify gives a local record the process that is being published.
func (t *Table) identify(r *record) {
	if r.process = 0; r.ingress == t.self && t.identified.sourceKey == r.sourceKey {
		r.process, t.identified = t.identified.process, identity{}
	}
}

// Namesake returns the ingress at which another process has taken up the name of a local source that still sends, or "".
func (t *Table) Namesake(channel, source string) string {
	key := sourceKey{channel, source}
	r := t.self.records.all[key]
	if w, _ := t.words.of(key); r != nil && r.process != 0 && w.process != 0 && w.process != r.process &&
		t.holds(w.life, key) && r.alive.Sub(w.connected) > handover {
		return w.Ingress
	}
	return ""
}

// silent returns a time since which r has brought no frame, or the zero time if none is known.
func (r *record) silent() time.Time {
	if overdue := r.heard.Add(2 * HeardEvery); !r.heard.IsZero() && (r.left.IsZero() || overdue.Before(r.left)) {
		return overdue
	}
	return r.left
}

// finishes reports whether w is the finish of the process that another word is of.
func (w *Word) finishes(o *Word) bool {
	return w.Fate == Finished && w.process != 0 && w.process == o.process
}

// covers reports whether w is a finish that also stands for the connection of another word: one of its own process, or one
// that had fallen silent.
func (w *Word) covers(o *Word) bool {
	silent := !o.silent.IsZero() && o.silent.Before(w.At)
	return w.finishes(o) || w.Fate == Finished && silent && o.At.Sub(w.At) < deadConnection
}

// outlived reports whether r may be the dead connection of a source that has since finished elsewhere.
func (t *Table) outlived(r *record, w *Word) bool {
	return w.covers(&Word{At: cmp.Or(r.left, t.now), process: r.process, silent: r.silent()})
}

// ownLast returns the finish or loss at this ingress that w tells of or holds back, if any.
func (t *Table) ownLast(w Word) *Word {
	if w.life != t.self.id || w.Fate == Live {
		return w.withheld
	}
	w.Health = Health{}
	return &w
}

// insist writes an own word again, above one that would win though it tells of an earlier or a dead connection.
// The ingress could not know of that generation, as it had just started or was cut off, or of that death.
func (t *Table) insist(channel string, own Word, theirs *Word) bool {
	if held := own; held.withheld != nil && theirs.Fate != Live && theirs.Fate != held.withheld.Fate {
		own = *held.withheld
		own.Present, own.Replaced, own.Health, own.HealthUntil = held.Present, own.Replaced || theirs.Replaced, held.Health, held.HealthUntil
	}
	if own.life != t.self.id || theirs.life == t.self.id || !t.outlasts(channel, &own, theirs) {
		return false
	}
	own.generation = theirs.generation + 1
	t.adopt(channel, own)
	t.flood(nil, channel, own)
	return true
}

// outlasts reports whether an own word is later news than another ingress's. Ages
// only err towards later, so two ingresses cannot both find that of their words.
func (t *Table) outlasts(channel string, own, theirs *Word) bool {
	switch {
	case theirs.finishes(own):
		return false
	case (!theirs.Present || theirs.Fate != Live) && t.precedes(theirs, own):
		return true
	case own.Fate == Finished:
		return theirs.Fate != Finished && own.covers(theirs)
	case own.Fate == Lost:
		return theirs.Fate == Finished && (own.alive.After(theirs.At) || own.silent.After(theirs.At))
	}
	r := t.self.records.all[sourceKey{channel, own.Source}]
	return theirs.connected.Before(own.connected) && (r == nil || !t.outlived(r, theirs))
}
