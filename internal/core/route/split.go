package route

import "time"

// splitAfter leaves the end of a channel to the viewers of a site that fails just then.
const splitAfter = 3 * time.Second

// Split reports whether part of the mesh has been out of reach for long enough to have sources that this relay has never heard of.
// A part is two relays or more, which were linked when they went or were never seen. One that goes alone is taken to have crashed.
// With no mesh file to say that a relay is gone for good, it counts for as long as operators are shown it.
func (t *Table) Split() bool {
	if len(t.unseen)+len(t.awaited)+len(t.hearsay) < 2 {
		return false
	}
	away := map[string]bool{}
	count := func(name string, since time.Time) {
		if age := t.ticked.Sub(since); age >= splitAfter && (age < missedFor || t.expected[name]) {
			away[name] = true
		}
	}
	for name, since := range t.unseen {
		if t.wentLinked[name] {
			count(name, since)
		}
	}
	for name, due := range t.awaited {
		count(name, due.Add(-splitAfter)) // it has had its time
	}
	for it, since := range t.hearsay {
		if t.witnessed(it) {
			count(it.relay, since)
		}
	}
	return len(away) >= 2
}
