package route

import "time"

// splitAfter is how long a relay is missing before viewers look for sources beyond it. By then its own viewers have moved.
const splitAfter = 3 * time.Second

// MissingSince returns when the relay that has been missing longest went out of reach, or the zero time if none is missing.
// A source that this relay has never heard of may be live there. For one that drained, see AwaySince. With no
// mesh file to say that a relay is gone for good, it counts for as long as operators are shown it.
func (t *Table) MissingSince() (first time.Time) {
	count := func(name string, since time.Time) {
		last, told := t.partings[name]
		if told && last.at.Before(since) {
			since = last.at
		}
		if !last.drained && (t.ticked.Sub(since) < missedFor || t.expected[name]) && (first.IsZero() || since.Before(first)) {
			first = since
		}
	}
	for name, since := range t.unseen {
		count(name, since)
	}
	for name, due := range t.awaited {
		count(name, due.Add(-joinWithin))
	}
	for it, since := range t.hearsay {
		if t.witnessed(it) {
			count(it.relay, since)
		}
	}
	return first
}

// AwaySince is MissingSince with the relays that drained. Nobody looks for those, but one may be back beyond a cut.
func (t *Table) AwaySince() time.Time {
	first := t.MissingSince()
	for name, last := range t.partings {
		if last.drained && (len(t.expected) == 0 || t.expected[name]) && (first.IsZero() || last.at.Before(first)) {
			first = last.at
		}
	}
	return first
}

// Split reports whether a relay has been missing for long enough that viewers should look beyond it.
func (t *Table) Split() bool {
	since := t.MissingSince()
	return !since.IsZero() && t.ticked.Sub(since) >= splitAfter
}

// Settled reports whether the relay has been running for long enough, since it started or was paused, to know which links it has.
func (t *Table) Settled() bool { return t.ticked.Sub(t.started) >= pausedAfter }
