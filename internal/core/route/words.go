package route

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Every relay keeps the last word of each source: whether it is live, was lost or has finished. Only its ingress
// writes that (testify.go), and the others pass it on (spread.go). So what a relay says of a channel's end (lost.go)
// does not depend on what it happened to see.

const (
	// maxWords bounds the words of one channel's sources that have gone.
	maxWords = 64
	// maxWordBytes bounds the health records in all words, which is room for those of tens of thousands of sources.
	maxWordBytes = 16 << 20
	// maxDepartedBytes bounds the rest of the words of sources that have gone. Each link opens with all of them.
	maxDepartedBytes = 8 << 20
	// wordOverhead is what one counts for beside its texts.
	wordOverhead = 32
	// healthKeptFor is how long the words of a channel with no source keep their health records.
	healthKeptFor = 10 * time.Minute
)

// Fate is what has become of a source. Of two words of one generation, the higher fate wins.
type Fate uint8

// The fates.
const (
	Finished Fate = iota // it left cleanly
	Lost                 // it left in any other way
	Live                 // it was connected when its ingress was last heard
)

// A Word is the last that a source's ingress has said of it. Sources are matched by name alone, since one may come back at another ingress.
type Word struct {
	Source  string
	Ingress string // empty if it is not known
	Fate    Fate
	Cost    uint32 // its own, without any link's
	// Present: it is in reach. One that is Live and not present went with its ingress.
	Present bool
	// Replaced: a newcomer, or the channel's next programme, has taken its place.
	Replaced bool
	// dismissed is the hash of the entry that was taken out of a line-up after it had gone, or 0. See Dismiss.
	dismissed uint64
	// At is when it left or went out of reach. It is later than the truth by the time that the word spent on links.
	At time.Time
	// Health is its last record that Config.Outdates chose to keep, and HealthUntil when that ceased to stand.
	// For the record that stands now, see Table.Health.
	Health      Health
	HealthUntil time.Time

	generation uint64    // one above any that its writer knew
	life       lifeID    // of its ingress
	inferred   bool      // this relay wrote it from another's records, so its generation is a guess
	newcomer   bool      // nobody knows of an earlier source of its name, and it has replaced none
	partnered  bool      // see Table.HadPartner
	process    uint64    // see Table.Identify
	reached    Reached   // of a finish
	connected  time.Time // later than the truth, as At is
	alive      time.Time // likewise: when it is last known to have sent frames, if ever
	silent     time.Time // likewise: if it was lost, since when it is known to have sent none
	withheld   *Word     // a finish or loss at this ingress that gave way to this word; it is not passed on
}

// compare orders the words of one source, the same way at every relay.
func (w *Word) compare(o *Word) int {
	return cmp.Or(cmp.Compare(w.generation, o.generation), cmp.Compare(w.Fate, o.Fate), cmp.Compare(w.life, o.life))
}

// words is a table's last words, and what they add up to.
type words struct {
	byChannel     map[string][]*Word             // sorted by source
	departed      map[lifeID]map[sourceKey]*Word // those that are not present, by their ingress
	bereft        map[string]int                 // how many of those each channel has
	healthBytes   int
	departedBytes int
}

// Words returns the last words of a channel's sources, present or gone, sorted by name. They
// outlast the channel's last source by an hour, and their health records by ten minutes.
func (t *Table) Words(channel string) []Word {
	all := make([]Word, len(t.words.byChannel[channel]))
	for i, w := range t.words.byChannel[channel] {
		all[i] = *w
	}
	return all
}

func (s *words) find(key sourceKey) (int, bool) {
	return slices.BinarySearchFunc(s.byChannel[key.channel], key.source, func(w *Word, source string) int { return cmp.Compare(w.Source, source) })
}

// of returns a copy of a source's word, and whether there is one.
func (s *words) of(key sourceKey) (Word, bool) {
	if i, held := s.find(key); held {
		return *s.byChannel[key.channel][i], true
	}
	return Word{}, false
}

// count adds a word to the sums and indexes, or with -1 takes it out.
func (s *words) count(channel string, w *Word, sign int) {
	if s.healthBytes += sign * len(w.Health.Record); w.Present {
		return
	}
	key := sourceKey{channel, w.Source}
	s.departedBytes += sign * (wordOverhead + len(channel) + len(w.Source) + len(w.Ingress) + w.reached.size())
	if s.bereft[channel] += sign; s.bereft[channel] == 0 {
		delete(s.bereft, channel)
	}
	if sign < 0 {
		if delete(s.departed[w.life], key); len(s.departed[w.life]) == 0 {
			delete(s.departed, w.life)
		}
		return
	}
	if s.departed[w.life] == nil {
		s.departed[w.life] = map[sourceKey]*Word{}
	}
	s.departed[w.life][key] = w
}

// store makes w its source's word.
func (t *Table) store(channel string, w Word) {
	if w.Present {
		w.dismissed = 0
	}
	s := &t.words
	i, held := s.find(sourceKey{channel, w.Source})
	if held {
		s.count(channel, s.byChannel[channel][i], -1)
	} else {
		s.byChannel[channel] = slices.Insert(s.byChannel[channel], i, new(Word))
	}
	if w.Fate == Finished && !w.Present && t.cfg.AtFinish != nil {
		w.Health.Record = t.cfg.AtFinish(w.Health.Record)
	}
	if s.healthBytes+len(w.Health.Record) > maxWordBytes {
		w.Health = Health{}
	}
	*s.byChannel[channel][i] = w
	s.count(channel, s.byChannel[channel][i], 1)
}

// adopt is store, for a word that may change what is said of its channel.
func (t *Table) adopt(channel string, w Word) {
	if t.store(channel, w); t.words.bereft[channel] > maxWords {
		// A finish goes before a loss, since a channel must not end for want of room. Every relay chooses the same one.
		least := slices.MinFunc(t.words.byChannel[channel], func(a, b *Word) int {
			return cmp.Or(cmp.Compare(bit(a.Present), bit(b.Present)), cmp.Compare(bit(b.Replaced), bit(a.Replaced)), cmp.Compare(a.Fate, b.Fate), cmp.Compare(a.Source, b.Source))
		})
		t.dropWords(channel, func(w *Word) bool { return w == least })
	}
	t.noteChange(channel)
}

func (t *Table) dropWords(channel string, drop func(*Word) bool) {
	s := &t.words
	before := len(s.byChannel[channel])
	kept := slices.DeleteFunc(s.byChannel[channel], func(w *Word) bool {
		if !drop(w) {
			return false
		}
		s.count(channel, w, -1)
		return true
	})
	if s.byChannel[channel] = kept; len(kept) == 0 {
		delete(s.byChannel, channel)
	}
	if len(kept) < before {
		t.noteChange(channel)
	}
}

// keepHealth puts a record that has just ceased to stand in its source's word.
func (t *Table) keepHealth(key sourceKey, h Health) {
	if w, held := t.words.of(key); held && t.outdates(h, w.Health) {
		w.Health, w.HealthUntil = h, t.now
		t.store(key.channel, w)
	}
}

// hasBetterHealth reports whether a peer's word has a record to take in place of ours. The time
// that it waited on its way makes it seem later, so its date decides only where nothing else does.
func (t *Table) hasBetterHealth(theirs, ours *Word) bool {
	order, both := theirs.compare(ours), theirs.Health.Record != "" && ours.Health.Record != ""
	switch oneWriter := both && theirs.life == ours.life; {
	case both && order <= 0 && theirs.Health.Record == ours.Health.Record:
		return order == 0 && theirs.Health.Made.Before(ours.Health.Made)
	case oneWriter && order < 0 && ours.Fate != Live:
		return t.cfg.Outdates != nil && !t.cfg.Outdates(ours.Health.Record, theirs.Health.Record)
	case oneWriter && order > 0 && theirs.Fate != Live:
		return t.cfg.Outdates == nil || t.cfg.Outdates(theirs.Health.Record, ours.Health.Record)
	}
	return t.outdates(theirs.Health, ours.Health)
}

// outdates reports whether a word is to have one health record in place of another.
func (t *Table) outdates(h, old Health) bool {
	if h.Record == "" || old.Record == "" {
		return h.Record != ""
	}
	if h.Made.Before(old.Made) {
		return t.cfg.Outdates != nil && !t.cfg.Outdates(old.Record, h.Record)
	}
	return t.cfg.Outdates == nil || t.cfg.Outdates(h.Record, old.Record)
}

// forgetWords drops what is known of channels that have long had no source, or sooner if there are too many.
func (t *Table) forgetWords(last time.Time) {
	for channel := range t.words.bereft {
		idle, passed := t.idle(channel), t.now.Sub(last)
		if idle >= forgetAfter && idle-passed < forgetAfter {
			t.noteChange(channel)
		}
		for _, w := range t.words.byChannel[channel] {
			if idle >= healthKeptFor {
				t.words.healthBytes, w.Health = t.words.healthBytes-len(w.Health.Record), Health{}
			}
		}
		if idle >= missedFor {
			t.dropWords(channel, func(w *Word) bool { return !t.stranded(w) })
		}
	}
	if t.words.departedBytes <= maxDepartedBytes {
		return
	}
	for _, channel := range slices.SortedFunc(maps.Keys(t.words.bereft), func(a, b string) int {
		return cmp.Or(cmp.Compare(t.idle(b), t.idle(a)), cmp.Compare(a, b))
	}) {
		if t.words.departedBytes > maxDepartedBytes*3/4 {
			t.dropWords(channel, func(w *Word) bool { return !w.Present })
		}
	}
}
