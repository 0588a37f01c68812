package event

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

const (
	// A ledger holds up to maxHeard copies. It holds fewHeard however old they are, and judges a pair of senders by as many.
	maxHeard, fewHeard = 1024, 16
	// lasts is how long after an event another copy may come.
	lasts = media.MaxBudget
	// pause is how long a source must have said nothing, before one that divides its events otherwise is worth hearing.
	pause = 2 * time.Second
)

// Ledger pairs each sender's copies, one to one, with those that viewers have been given.
type Ledger struct {
	// Begun is when viewers first asked. What is older, cues apart, is not given after a later event.
	Begun time.Time

	heard     []*Event
	index     map[key]*Event
	last      *Event    // that was given
	forgotten time.Time // copies that were made by then may have been given
}

type key struct {
	sender Sender
	seq    media.Seq
}

// Find returns a copy that has been heard, or nil.
func (l *Ledger) Find(sender Sender, seq media.Seq) *Event { return l.index[key{sender, seq}] }

// Hear takes a new copy. It refuses one that is too old to be compared.
func (l *Ledger) Hear(e *Event) bool {
	if !e.Made.After(l.forgotten) {
		return false
	}
	if l.index == nil {
		l.index = map[key]*Event{}
	}
	l.heard, l.index[key{e.Sender, e.Seq}] = append(l.heard, e), e
	l.pair(e, l.heard)
	for len(l.heard) > maxHeard || len(l.heard) > fewHeard && e.Made.Sub(l.heard[0].Made) > 2*lasts {
		l.forgetFirst()
	}
	return true
}

// Redate corrects the dates of a copy that viewers lack.
func (l *Ledger) Redate(e *Event, born, made time.Time) {
	moved := born.Sub(e.Born).Abs() > instant || !made.Equal(e.Made)
	if moved && !e.Had() {
		e.Born, e.Made = born, made
		l.pair(e, l.heard)
	}
}

// Forget drops the copies that were made before a time, when a programme may start again from its beginning.
func (l *Ledger) Forget(before time.Time) {
	for len(l.heard) > 0 && l.heard[0].Made.Before(before) {
		l.forgetFirst()
	}
}

func (l *Ledger) forgetFirst() {
	old := l.heard[0]
	if l.heard[0], l.heard = nil, l.heard[1:]; old.Made.After(l.forgotten) {
		l.forgotten = old.Made
	}
	delete(l.index, key{old.Sender, old.Seq})
}

// IsNew reports whether viewers lack an event that has been heard.
func (l *Ledger) IsNew(e *Event) bool {
	if e == nil || e.Had() || e.late || l.Find(e.Sender, e.Seq) != e {
		return false
	}
	if e.isCue || l.last == nil || !e.Born.Before(l.Begun) {
		return true
	}
	if e.Sender == l.last.Sender {
		return e.Seq > l.last.Seq
	}
	return e.after(l.last) > instant
}

// Give notes that viewers have been given a copy. Earlier ones of its sender's, which were too old, count as given too.
func (l *Ledger) Give(e *Event) {
	for _, before := range l.heard {
		if !before.Had() && !before.isCue && before.Sender == e.Sender && before.Seq < e.Seq {
			l.give(before)
		}
	}
	l.give(e)
}

func (l *Ledger) give(e *Event) {
	e.given, l.last = true, e
	for _, other := range l.heard {
		if !other.given && other.Sender != e.Sender {
			l.pair(other, []*Event{e})
		}
	}
}

// pair makes the likest of some copies e's twin, unless it has a liker one. A copy that this displaces looks for another.
func (l *Ledger) pair(e *Event, among []*Event) {
	var displaced *Event
	for _, old := range slices.Backward(among) {
		if !old.given {
			continue
		}
		k := l.match(e, old)
		if k == 0 || e.twin != nil && !e.fits(old, k).beats(e.fits(e.twin, e.like)) {
			continue
		}
		rival := l.latest(func(other *Event) bool { return other.twin == old && other.Sender == e.Sender && !e.isCue })
		if rival == nil || e.fits(old, k).beats(rival.fits(old, rival.like)) {
			e.twin, e.like, displaced = old, k, rival
		}
	}
	if e.like > withinSkew && e.twin != nil && e.after(e.twin) > skew && !e.isCue {
		for _, before := range l.heard {
			before.late = before.late || before.Sender == e.Sender && before.Seq < e.Seq
		}
	}
	if displaced != nil {
		displaced.twin = nil
		l.pair(displaced, l.heard)
	}
}

// fit is how well a copy would do as another's twin.
type fit struct {
	like  likeness
	apart time.Duration
}

func (e *Event) fits(old *Event, k likeness) fit { return fit{k, e.after(old).Abs()} }

func (f fit) beats(g fit) bool { return f.like > g.like || f.like == g.like && f.apart < g.apart }

// match returns the likeness of two copies if they can be one event, or else 0.
func (l *Ledger) match(e, old *Event) likeness {
	if e.Sender == old.Sender || e.isCue != old.isCue {
		return 0
	}
	same, k := false, e.likeness(old)
	switch {
	case k == 0 && !e.isCue:
	case e.after(old).Abs() > lasts: // a stock source begins each connection with its last event, however old
		same = e.Source == old.Source && e.isSentAgain(old, k) && old == l.latest(func(its *Event) bool { return its.given && its.Source == e.Source })
	case e.isCue:
		same, k = e.isSameCue(old, k), sameWords
	case e.Source == old.Source:
		same = e.isSentAgain(old, k)
	default:
		same = e.isPartners(old, k, l.usual(e.Sender, old.Sender)) && !l.hadAnother(e, old)
	}
	if !same {
		return 0
	}
	return k
}

// hadAnother reports whether a source has said something else in an event's place, on an earlier connection.
func (l *Ledger) hadAnother(e, old *Event) bool {
	return e.words != old.words && slices.ContainsFunc(l.heard, func(its *Event) bool {
		return its.twin == old && its.Source == e.Source && its.Sender != e.Sender && its.words != e.words
	})
}

// usual returns what all of two senders' latest twins have in common.
func (l *Ledger) usual(a, b Sender) likeness {
	k := unknown
	for _, e := range l.heard[max(len(l.heard)-fewHeard, 0):] {
		if e.pairs(a, b) {
			k &= e.like
		}
	}
	return k
}

func (l *Ledger) latest(is func(*Event) bool) *Event {
	for _, e := range slices.Backward(l.heard) {
		if is(e) {
			return e
		}
	}
	return nil
}

// Precedes reports whether one event comes before another. A sender's own order says, if it has both.
func (l *Ledger) Precedes(e, other *Event) bool {
	if e.Sender == other.Sender || e.isCue {
		return e.Seq < other.Seq
	}
	switch own, usual := l.CopyOf(other, e.Sender), l.usual(e.Sender, other.Sender); {
	case own != nil:
		return e.Seq < own.Seq
	case usual.has(sameNumber) && !usual.has(sameStamp) && e.Seq != other.Seq:
		return e.Seq < other.Seq
	}
	return e.after(other) < 0
}

// CopyOf returns the likest copy of an event that a sender has, and that is no other event's twin. It may be nil.
func (l *Ledger) CopyOf(e *Event, sender Sender) (best *Event) {
	var fits fit
	for _, its := range l.heard {
		if its.Sender == sender && (its.twin == e || !its.Had()) {
			if f := its.fits(e, l.match(its, e)); f.like != 0 && f.beats(fits) {
				best, fits = its, f
			}
		}
	}
	return best
}

// CountApart reports whether the senders of two copies are known to give one event different numbers.
func (l *Ledger) CountApart(e, other *Event) bool {
	return !e.isCue && !l.usual(e.Sender, other.Sender).has(sameNumber)
}

// Agree reports whether two senders are known to bring the same events.
func (l *Ledger) Agree(a, b Sender) bool { return l.agreement(a, b) > 0 }

// agreement is negative for two senders whose events mostly just fall near each other. Those meet at one instant now and then.
func (l *Ledger) agreement(a, b Sender) (score int) {
	for _, e := range l.heard {
		switch {
		case !e.pairs(a, b):
		case e.like > withinSkew:
			score++
		default:
			score -= 4
		}
	}
	return score
}

func (e *Event) pairs(a, b Sender) bool {
	return e.twin != nil && (e.Sender == a && e.twin.Sender == b || e.Sender == b && e.twin.Sender == a)
}

// Last returns the latest copy that viewers were given of a sender's, or nil.
func (l *Ledger) Last(sender Sender) *Event {
	return l.latest(func(e *Event) bool { return e.given && e.Sender == sender })
}

// IsOverruled reports whether another source has made a new event needless. It may have called off a cue. Or it may divide
// the same speech in its own way, as a second captioner does: the two are not mixed. more says that it may go on.
func (l *Ledger) IsOverruled(e *Event, more bool) bool {
	if e.isCue {
		return slices.ContainsFunc(l.heard, func(old *Event) bool {
			return old.given && old.Sender != e.Sender && old.cue.Voids(e.cue, old.Stamp-e.Stamp) && e.after(old).Abs() <= lasts
		})
	}
	old := l.latest(func(old *Event) bool { return old.given && old.Source != e.Source })
	return old != nil && (e.after(old) <= 0 || more && e.after(old) < pause) && l.agreement(e.Sender, old.Sender) < 0
}
