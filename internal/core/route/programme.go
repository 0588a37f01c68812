package route

import "slices"

// A source that comes after its channel has had none for forgetAfter begins a new programme, to which the last one's losses are nothing.

// beginProgramme lets a source replace all that its channel had.
func (t *Table) beginProgramme(channel string) {
	for _, w := range t.Words(channel) {
		if !w.Present && !w.Replaced {
			t.replace(channel, w)
		}
	}
}

// noteRest takes a peer's word of a local source that came before this relay had any, as it may while the relay starts.
func (t *Table) noteRest(key sourceKey, ours, theirs *Word) {
	if r := t.self.records.all[key]; r != nil && ours.life == t.self.id && theirs.life != t.self.id {
		r.rested = (r.rested || ours.newcomer) && !theirs.Present && r.connected.Sub(theirs.At) >= forgetAfter
	}
}

// beginBelatedly decides for such a source what arrive could not, once the relay has caught up.
func (t *Table) beginBelatedly(r *record) {
	if r.rested = false; !slices.ContainsFunc(t.words.byChannel[r.channel], func(w *Word) bool {
		return w.Source != r.source && (w.Present || r.connected.Sub(w.At) < forgetAfter)
	}) {
		t.beginProgramme(r.channel)
	}
}
