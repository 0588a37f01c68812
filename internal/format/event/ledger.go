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
	// Begun is when viewers first asked. What is older is not given after a later event.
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

// Reaches reports whether a copy that was made at a time is recent enough to be compared.
func (l *Ledger) Reaches(made time.Time) bool { return made.After(l.forgotten) }

// Hear takes a new copy, if the ledger reaches it.
func (l *Ledger) Hear(e *Event) bool {
	if !l.Reaches(e.Made) {
		return false
	}
	if l.index == nil {
		l.index = map[key]*Event{}
	}
	l.heard, l.index[key{e.Sender, e.Seq}] = append(l.heard, e), e
	l.pair(e, l.heard)
	for len(l.heard) > maxHeard || len(l.heard) > fewHeard && e.Made.Sub(l.heard[0].Made) > 2*lasts {
		l.forgetFirst(e.Made)
	}
	return true
}

// Redate corrects the dates of a copy that is not settled.
func (l *Ledger) Redate(e *Event, born, made time.Time) {
	if born.Sub(e.Born).Abs() > instant || !made.Equal(e.Made) {
		e.Born, e.Made = born, made
		e.setTwin(nil)
		l.pair(e, l.heard)
	}
}

// Forget drops the copies that can have no twin from a time on, when a programme may start again from its beginning.
func (l *Ledger) Forget(from time.Time) {
	for len(l.heard) > 0 && l.heard[0].Made.Before(from.Add(-2*skew)) {
		l.forgetFirst(from)
	}
}

// forgetFirst drops the oldest copy. Another path or sender may date it later, so the ledger
// stops reaching a little after it, but well before a time that must stay in reach.
func (l *Ledger) forgetFirst(kept time.Time) {
	old := l.heard[0]
	l.heard[0], l.heard = nil, l.heard[1:]
	if until := old.Made.Add(min(max(kept.Sub(old.Made)/2, 0), skew)); until.After(l.forgotten) {
		l.forgotten = until
	}
	delete(l.index, key{old.Sender, old.Seq})
	if t := old.twin; t != nil { // which may stay for long
		t.twins = slices.DeleteFunc(t.twins, func(its *Event) bool { return its == old })
	}
}

// IsNew reports whether viewers lack an event that has been heard.
func (l *Ledger) IsNew(e *Event) bool {
	if e == nil || e.Had() || e.late || l.Find(e.Sender, e.Seq) != e {
		return false
	}
	if l.last == nil || !e.Born.Before(l.Begun) {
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
	for n := 0; e != nil && n < fewHeard; n++ {
		e, among = l.pairOnce(e, among, n+1 < fewHeard), l.heard
	}
}

func (l *Ledger) pairOnce(e *Event, among []*Event, mayDisplace bool) (displaced *Event) {
	twin, best := e.twin, fit{}
	if twin != nil {
		best = e.fits(twin, e.like)
	}
	for _, old := range slices.Backward(among) {
		if !old.given || old.Sender == e.Sender {
			continue
		}
		if f := e.fits(old, e.likeness(old)); (f.like != 0 || e.isCue) && (twin == nil || f.beats(best)) {
			rival := old.twinFrom(e.Sender)
			if (rival == nil || mayDisplace && f.beats(rival.fits(old, rival.like))) && l.match(e, old, f.like) {
				twin, best, displaced = old, f, rival
			}
		}
	}
	if twin == e.twin {
		return nil
	}
	displaced.setTwin(nil)
	e.setTwin(twin)
	if e.like = best.like; e.like > withinSkew && e.after(twin) > skew && !e.isCue {
		for _, before := range l.heard {
			before.late = before.late || before.Sender == e.Sender && before.Seq < e.Seq
		}
	}
	return displaced
}

// fit is how well a copy would do as another's twin.
type fit struct {
	like  likeness
	apart time.Duration
}

func (e *Event) fits(old *Event, k likeness) fit { return fit{k, e.after(old).Abs()} }

func (f fit) beats(g fit) bool { return f.like > g.like || f.like == g.like && f.apart < g.apart }

// match reports whether two copies of such a likeness can be one event.
func (l *Ledger) match(e, old *Event, k likeness) bool {
	switch {
	case e.isCue != old.isCue:
		return false
	case e.after(old).Abs() > lasts: // a stock source begins each connection with its last event, however old
		return e.Source == old.Source && e.isSentAgain(old, k) && old == l.latest(func(its *Event) bool { return its.given && its.Source == e.Source })
	case e.isCue:
		return e.isSameCue(old, k)
	case e.Source == old.Source:
		return e.isSentAgain(old, k)
	}
	return e.isPartners(old, k, l.usual(e.Sender, old.Sender)) && !e.hadAnother(old)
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
			if f := its.fits(e, its.likeness(e)); f.like != 0 && f.beats(fits) && l.match(its, e, f.like) {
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
