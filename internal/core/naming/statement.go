package naming

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/health"
)

const (
	// together is how close two claims must be for neither to count as the older. Each relay dates them a little differently.
	together = time.Second
	// freedAfter is how long a name is kept for a label that no source has. A stock player that asks again meanwhile gets no other.
	freedAfter = time.Minute
)

// restate returns the names that an ingress is to state for its own sources. They are the ones that viewers are
// served by, unless another statement is clearly older: its ingress then began the channel, unknown to the others.
func (f *facts) restate(now time.Time) table {
	statements := map[*Source]table{}
	f.claims(func(s *Source, name string, b binding) {
		overdue := !b.lacked.IsZero() && now.Sub(b.lacked) >= freedAfter || s.Standing != Present && now.Sub(s.Until) > freedAfter
		if statements[s] == nil {
			statements[s] = table{}
		}
		if !overdue || f.backs(name, b.Label) {
			statements[s][name] = b
		}
	})
	var rivals []table
	for _, s := range f.sources {
		// A source may have no statement yet, and a new one's first repeats what it found.
		own := f.withListed(table{})
		if own.admit(s); s.Standing != Former && (statements[s] == nil || s.described() && now.Sub(own.began(now)) < together) {
			rivals = append(rivals, own)
		}
		if statements[s] != nil {
			rivals = append(rivals, statements[s])
		}
	}
	t := table{}
	for _, other := range rivals {
		if len(t) == 0 || other.began(now).Add(together).Before(t.began(now)) {
			t = other
		}
	}
	for name, b := range f.complete(t) {
		if b.lacked = cmp.Or(b.lacked, now); b.since.IsZero() || f.backs(name, b.Label) {
			b.lacked = time.Time{}
		}
		t[name] = b
	}
	return t
}

// began returns when the first of the names was published.
func (t table) began(now time.Time) time.Time {
	for _, b := range t {
		if !b.since.IsZero() && b.since.Before(now) {
			now = b.since
		}
	}
	return now
}

// Record returns the names for an ingress to put in its records.
func (n *Names) Record(now time.Time) (names []health.Name) {
	if n == nil {
		return nil
	}
	for _, track := range slices.Sorted(maps.Keys(n.stated)) {
		b := n.stated[track]
		name := health.Name{Track: track, Language: b.Language, Role: b.Role, Main: b.main, Age: now.Sub(b.since).Round(time.Millisecond)}
		if !b.lacked.IsZero() {
			name.Lacked = max(now.Sub(b.lacked).Round(time.Millisecond), time.Millisecond)
		}
		if !b.since.IsZero() {
			names = append(names, name)
		}
	}
	return names
}

// FreesAt returns when the next name is to be freed, though no record may change. That is zero if none is.
func (n *Names) FreesAt(now time.Time) (at time.Time) {
	if n == nil {
		return at
	}
	for _, b := range n.stated {
		if due := b.lacked.Add(freedAfter + together); !b.lacked.IsZero() && due.After(now) && (at.IsZero() || due.Before(at)) {
			at = due
		}
	}
	return at
}

// Inherited reports whether some ingress has stated names for the channel.
func (n *Names) Inherited() bool { return n != nil && n.inherited }
