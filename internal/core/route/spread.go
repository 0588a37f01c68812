package route

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// A word travels down its ingress's tree, just ahead of the change of record that it goes with. The words of sources that
// have gone must outlive their ingress, so each link opens with them too, and a relay floods those that are news to it.

// hasWordsItem says nothing. A peer of protocol version 7 sends it before its hello.
type hasWordsItem struct{}

// wordItem passes a word on. Its times are sent as ages, in whole ms.
type wordItem struct {
	channel string
	Word
	age, healthAge, healthIdle, span time.Duration // of At, Health.Made, HealthUntil and connected
	aliveAfter, silentAfter          time.Duration // from connected; 0 if it is not known
	flooded                          bool          // it does not go with a record
}

// wordedItem says that the words which go with an update of an ingress's records have been sent.
type wordedItem struct {
	life lifeID
	seq  uint64
}

// detailItem comes just ahead of a word, with the rest of it.
type detailItem struct {
	wordID
	process uint64
	reached Reached
}

type wordID struct {
	sourceKey
	life       lifeID
	generation uint64
}

// encodedWord is a wordItem, and any detailItem.
type encodedWord struct{ word, detail []byte }

func (p *peer) putWord(e encodedWord) {
	if p.words.add(e.word); e.detail != nil {
		p.details.add(e.detail)
	}
}

func (t *Table) encodeWord(channel string, w Word, flooded bool) (e encodedWord) {
	if w.process != 0 || len(w.reached) > 0 {
		e.detail = detailItem{wordID{sourceKey{channel, w.Source}, w.life, w.generation}, w.process, w.reached}.append(nil)
	}
	it := wordItem{channel: channel, Word: w, flooded: flooded, span: max(t.now.Sub(cmp.Or(w.connected, w.At)), 0)}
	it.aliveAfter, it.silentAfter = sinceConnected(&w, w.alive), sinceConnected(&w, w.silent)
	if w.Present && w.Fate == Live {
		it.Health = Health{}
	} else if it.age = max(t.now.Sub(w.At), 0); w.Health.Record != "" {
		it.healthAge, it.healthIdle = max(t.now.Sub(w.Health.Made), 0), max(t.now.Sub(w.HealthUntil), 0)
	}
	e.word = it.append(nil)
	return e
}

// sinceConnected rounds up, so that the time errs towards later as ages do.
func sinceConnected(w *Word, at time.Time) time.Duration {
	if at.IsZero() {
		return 0
	}
	return max(at.Sub(w.connected), 1) + time.Millisecond - 1
}

// offerWords opens a link.
func (t *Table) offerWords(p *peer) {
	for _, channel := range slices.Sorted(maps.Keys(t.words.bereft)) {
		for _, w := range t.words.byChannel[channel] {
			if !w.Present {
				p.putWord(t.encodeWord(channel, *w, true))
			}
		}
	}
}

// flood sends a word to every peer but the one that it came from, if any.
func (t *Table) flood(from *peer, channel string, w Word) {
	if _, kept := t.words.find(sourceKey{channel, w.Source}); !kept {
		return // it would be news for ever
	}
	encoded := t.encodeWord(channel, w, true)
	for _, p := range t.peers {
		if p != from && p.node != nil {
			t.pending = true
			p.putWord(encoded)
		}
	}
}

// wordsWith returns the items that go ahead of an update of n's records, which tells the state of keys.
func (t *Table) wordsWith(n *node, keys []sourceKey) (items []encodedWord) {
	if n.shunned {
		return nil // the follower writes them
	}
	for _, key := range keys {
		if w, held := t.words.of(key); held {
			items = append(items, t.encodeWord(key.channel, w, false))
		}
	}
	return append(items, encodedWord{word: wordedItem{n.id, n.records.seq}.append(nil)})
}

// lastWordsOf returns, sorted, the sources that have gone from one life of an ingress.
func (t *Table) lastWordsOf(n *node) []sourceKey {
	return slices.SortedFunc(maps.Keys(t.words.departed[n.id]), sourceKey.compare)
}

// spreadLastWords floods the latest words of an ingress that has gone out of reach, since its tree may not have brought them to all.
func (t *Table) spreadLastWords(n *node) {
	for _, key := range t.lastWordsOf(n) {
		if w, _ := t.words.of(key); w.Fate != Live && t.now.Sub(w.At) < finishedFor {
			t.flood(nil, key.channel, w)
		}
	}
}

func (t *Table) receiveWord(from *peer, it wordItem) {
	key, theirs := sourceKey{it.channel, it.Source}, it.Word
	id := wordID{key, it.life, it.generation}
	theirs.process, theirs.reached = from.detailed[id].process, from.detailed[id].reached
	if delete(from.detailed, id); t.shuns(it.Ingress) {
		return
	}
	theirs.At, theirs.Health.Made, theirs.HealthUntil = t.now.Add(-it.age), t.now.Add(-it.healthAge), t.now.Add(-it.healthIdle)
	if theirs.connected = t.now.Add(-it.span); it.aliveAfter > 0 {
		theirs.alive = theirs.connected.Add(it.aliveAfter)
	}
	if it.silentAfter > 0 {
		theirs.silent = theirs.connected.Add(it.silentAfter)
	}
	ours, known := t.words.of(key)
	if !known && !t.hasRoomFor(key) {
		t.stats.Refused++
		return
	}
	t.noteRest(key, &ours, &theirs)
	merged, order := ours, theirs.compare(&ours)
	if order < 0 && ours.inferred && ours.life == theirs.life && !it.flooded {
		order = 1 // the ingress's own word has come with its records
	}
	if t.hasBetterHealth(&theirs, &ours) {
		merged.Health, merged.HealthUntil = theirs.Health, theirs.HealthUntil
	}
	if known && order == 0 { // of two copies that are sent together, only the first has the detail
		if merged.process = cmp.Or(ours.process, theirs.process); ours.reached == nil {
			merged.reached = theirs.reached
		}
		theirs.process, theirs.reached = merged.process, merged.reached
	}
	if known && order == 0 && theirs.redates(&ours) {
		order, theirs.Replaced, theirs.dismissed = 1, theirs.Replaced || ours.Replaced, max(theirs.dismissed, ours.dismissed)
		it.flooded = true
	}
	merged.newcomer = theirs.newcomer && (!known || ours.newcomer && ours.life == theirs.life)
	switch {
	case known && order == 0:
		merged.Replaced = ours.Replaced || theirs.Replaced
		merged.dismissed = max(ours.dismissed, theirs.dismissed*uint64(bit(ours.leftWith(&theirs))))
	case known && order < 0:
		if ours.life != theirs.life { // its writer may never have been told of ours
			t.pending = true
			from.putWord(t.encodeWord(it.channel, merged, true))
		}
	case known && t.insist(it.channel, merged, &theirs):
		return
	default:
		// A word that comes ahead of its record is not to pass for a loss meanwhile.
		theirs.Present = t.present(key) || theirs.Present && theirs.Fate == Live && t.expect(key)
		theirs.Health, theirs.HealthUntil, theirs.newcomer = merged.Health, merged.HealthUntil, merged.newcomer
		merged = theirs
		merged.withheld = t.ownLast(ours)
	}
	if known && order <= 0 && merged.Replaced == ours.Replaced && merged.dismissed == ours.dismissed && merged.newcomer == ours.newcomer {
		t.store(it.channel, merged)
		return
	}
	if t.adopt(it.channel, merged); it.flooded {
		t.flood(from, it.channel, merged)
	}
}

// redates reports whether w shows that another copy of it waited in a paused relay's socket, and so seems later than it is.
func (w *Word) redates(o *Word) bool {
	return w.Fate != Live && o.At.Sub(w.At) >= pausedAfter
}

// leftWith reports whether w tells of the same absence as another copy of it. A source can go out of reach again under one word.
func (w *Word) leftWith(o *Word) bool {
	return !w.Present && (w.Fate != Live || w.At.Sub(o.At) < pausedAfter)
}

func (t *Table) hasRoomFor(key sourceKey) bool {
	return t.words.byChannel[key.channel] != nil || t.words.departedBytes < 2*maxDepartedBytes
}

// expect gives a source's record a moment to follow its word, and reports false if too many are expected.
func (t *Table) expect(key sourceKey) bool {
	t.coming.add(key, t.now)
	return !t.coming[key].IsZero()
}

// stopExpecting counts as gone the sources whose records have not followed their words.
func (t *Table) stopExpecting() {
	for _, key := range slices.SortedFunc(maps.Keys(t.coming), sourceKey.compare) {
		if t.now.Sub(t.coming[key]) < tidyEvery {
			continue
		}
		delete(t.coming, key)
		if w, held := t.words.of(key); held && w.Present && !t.present(key) {
			w.Present = false
			t.adopt(key.channel, w)
		}
	}
}

func (hasWordsItem) append(b []byte) []byte { return append(b, kindHasWords) }

func (it wordedItem) append(b []byte) []byte { return appendHead(b, kindWorded, it.life, it.seq) }

func (it wordItem) append(b []byte) []byte {
	b = appendHead(b, kindWord, it.life, it.generation)
	b = append(b, byte(it.Fate), bit(it.flooded)|bit(it.Present)<<1|bit(it.Replaced)<<2|bit(it.newcomer)<<3|bit(it.partnered)<<4|bit(it.dismissed != 0)<<6)
	if it.dismissed != 0 {
		b = binary.BigEndian.AppendUint64(b, it.dismissed)
	}
	for _, text := range []string{it.channel, it.Source, it.Ingress, it.Health.Record} {
		b = appendString(b, text)
	}
	for _, age := range []time.Duration{it.age, it.healthAge, it.healthIdle, it.span, it.aliveAfter, it.silentAfter} {
		b = binary.AppendUvarint(b, uint64(age.Milliseconds()))
	}
	return binary.AppendUvarint(b, uint64(it.Cost))
}

func (r *reader) word() (it wordItem) {
	it.life, it.generation = lifeID(r.fixed()), r.number("generation", math.MaxInt64)
	it.Fate = Fate(r.number("fate of a source", uint64(Live)))
	flags := r.number("flags of a word", 127) // 32 says nothing that its detailItem doesn't
	if flags&64 != 0 {
		it.dismissed = r.fixed()
	}
	it.flooded, it.Present, it.Replaced, it.newcomer, it.partnered = flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0, flags&16 != 0
	it.channel, it.Source = r.text("length of a channel's path", media.MaxPath), r.text("length of a source's name", media.MaxName)
	it.Ingress, it.Health.Record = r.text("length of a relay's name", media.MaxName), r.text("length of a health record", MaxHealth)
	it.age, it.healthAge, it.healthIdle = r.age("age of a word"), r.age("age of a health record"), r.age("time since a health record")
	it.span, it.aliveAfter, it.silentAfter = r.age("age of a connection"), r.age("time to a sign of life"), r.age("time to a silence")
	it.Cost = uint32(r.number("cost of a source", math.MaxUint32))
	return it
}

func (it detailItem) append(b []byte) []byte {
	b = appendString(appendString(appendHead(b, kindDetail, it.life, it.generation), it.channel), it.source)
	return it.reached.append(binary.BigEndian.AppendUint64(b, it.process))
}

func (r *reader) detail() (it detailItem) {
	it.life, it.generation = lifeID(r.fixed()), r.number("generation", math.MaxInt64)
	it.channel, it.source = r.text("length of a channel's path", media.MaxPath), r.text("length of a source's name", media.MaxName)
	it.process, it.reached = r.fixed(), r.reached()
	return it
}
