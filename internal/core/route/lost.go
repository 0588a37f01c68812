package route

import (
	"cmp"
	"slices"
	"time"
)

// This file is what follows from a channel's last words.

// departures is the sources of a channel that have gone and not been replaced.
type departures struct {
	lost, finished []string  // sorted
	at             time.Time // of the latest
}

// idle returns how long a channel has had no source, as far as this relay can know.
func (t *Table) idle(channel string) time.Duration {
	var last time.Time
	for _, w := range t.words.byChannel[channel] {
		if w.Present {
			return 0
		}
		if w.At.After(last) {
			last = w.At
		}
	}
	return t.now.Sub(cmp.Or(last, t.born, t.now))
}

// inView reports whether a relay is in reach, and its sources are known.
func (t *Table) inView(relay string) bool {
	return slices.ContainsFunc(t.byName[relay], func(n *node) bool { return n.reachable && n.records.held })
}

// stranded reports whether a source went with its ingress, and may still be live there.
func (t *Table) stranded(w *Word) bool {
	switch {
	case w.Present || w.Fate != Live || t.inView(w.Ingress) || t.partings[w.Ingress].drained:
		return false
	case w.Ingress != "" && len(t.expected) > 0:
		return t.expected[w.Ingress]
	default: // nothing will say that the relay is gone for good
		return w.Ingress != "" && !w.Replaced || t.now.Sub(w.At) < missedFor
	}
}

// lost reports whether a source counts as lost, in a channel that has been idle for so long.
func (t *Table) lost(w Word, idle time.Duration) bool {
	return !w.Present && w.Fate != Finished && !w.Replaced && idle < forgetAfter || t.stranded(&w)
}

// departures returns those of the programme that is on the air, or that was until a minute ago.
func (t *Table) departures(channel string) (d departures) {
	if t.words.bereft[channel] == 0 {
		return d
	}
	idle := t.idle(channel)
	for _, w := range t.words.byChannel[channel] {
		switch {
		case t.lost(*w, idle):
			d.lost = append(d.lost, w.Source)
		case !w.Present && !w.Replaced && idle < forgetAfter:
			d.finished = append(d.finished, w.Source)
		default:
			continue
		}
		if w.At.After(d.at) {
			d.at = w.At
		}
	}
	return d
}

func (d departures) absent(since time.Time) []string {
	if d.at.Before(since) {
		return d.lost
	}
	return slices.Concat(d.lost, d.finished)
}

// Lost reports whether one of a channel's sources has vanished without finishing, and nothing has taken its place: its own name
// anywhere, or a newcomer if it had none, once it is known to be gone. A flapping source counts too, since it may be away. So does an unheededSource.
func (t *Table) Lost(channel string) bool {
	if c := t.channels[channel]; c != nil && slices.ContainsFunc(c.records, func(r *record) bool { return r.unstable }) {
		return true
	}
	return len(t.departures(channel).lost) > 0 || len(t.unheeded[channel]) > 0
}

// FinishedAt returns when the last of a channel's sources left, if every one has finished or been replaced. Otherwise it returns the zero time.
func (t *Table) FinishedAt(channel string) time.Time {
	if len(t.unheeded[channel]) > 0 {
		return time.Time{}
	}
	words := t.words.byChannel[channel]
	if len(words) == 1 && words[0].partnered { // every relay that knew of its partner has restarted
		return time.Time{}
	}
	return t.finishedAt(words)
}

func (t *Table) finishedAt(words []*Word) (at time.Time) {
	for _, w := range words {
		if w.Present || w.Fate != Finished && !w.Replaced || t.stranded(w) {
			return time.Time{}
		}
		if !w.Replaced && w.At.After(at) {
			at = w.At
		}
	}
	return at
}

func (t *Table) listed(channel string) bool { return t.cfg.Listed != nil && t.cfg.Listed(channel) }
