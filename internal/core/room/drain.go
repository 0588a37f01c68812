package room

import "time"

// A move takes small packets and CPU time at two relays, and a burst leaves neither any. So a drain's
// timetable runs only between bursts, unless that would take too long (journal/leaving.md).

const (
	// DrainEvery is how often a Drain should be asked who is due.
	DrainEvery = 5 * time.Millisecond
	// LongestDrain is the time within which every session is asked to move.
	LongestDrain = 10 * time.Second

	// A relay's viewers are spread over viewersSpan and its spares over sparesSpan, however many they are, since a
	// larger relay has larger neighbours. A few are only widestStep apart.
	viewersSpan, sparesSpan, widestStep = 3 * time.Second, 2 * time.Second, 8 * time.Millisecond
	// dialStep keeps the handshakes at other relays to about one core in all.
	dialStep = 500 * time.Microsecond
)

// Leaver is a kind of session, as a Drain sees it.
type Leaver uint8

// The kinds.
const (
	Source   Leaver = iota
	Switcher        // a viewer with a successor
	Dialler         // and one without
	Parked          // another relay's viewer's spare connection
)

// Drain is the timetable by which a relay asks its sessions to move.
type Drain[S any] struct {
	sessions []S
	times    []time.Duration // in order
	end      time.Duration

	within        time.Duration
	began, looked time.Time
	lull          time.Duration // in all, since it began
}

// NewDrain returns one that begins now, and is over within a time.
func NewDrain[S any](sessions []S, kindOf func(S) Leaver, within time.Duration, now time.Time) *Drain[S] {
	var kinds [Parked + 1][]S
	for _, s := range sessions {
		kind := kindOf(s)
		kinds[kind] = append(kinds[kind], s)
	}
	d := &Drain[S]{within: within, began: now, looked: now}
	add := func(kind Leaver, step time.Duration) {
		for _, s := range kinds[kind] {
			d.sessions, d.times, d.end = append(d.sessions, s), append(d.times, d.end), d.end+step
		}
	}
	spread := func(span time.Duration, n int) time.Duration { return min(span/time.Duration(max(n, 1)), widestStep) }
	step := spread(viewersSpan, len(kinds[Switcher])+len(kinds[Dialler]))
	add(Source, 0)
	add(Switcher, step) // first, as they free the most room for the fewest packets
	add(Dialler, max(step, dialStep))
	add(Parked, spread(sparesSpan, len(kinds[Parked])))
	return d
}

// Due returns the sessions to ask now, and whether any are left. lag is how long the most urgent send has waited.
func (d *Drain[S]) Due(lag time.Duration, now time.Time) (due []S, more bool) {
	if lag <= contendedLag {
		d.lull += min(now.Sub(d.looked), contendedLag) // a call that is very late saw no lull
	}
	d.looked = now
	reached := d.end
	if spent := now.Sub(d.began); spent < d.within {
		// With no lulls it starts slowly. Each viewer who has gone leaves room for the next.
		share := spent.Seconds() / d.within.Seconds()
		reached = max(d.lull, time.Duration(share*share*float64(d.end)))
	}
	n := 0
	for n < len(d.times) && d.times[n] <= reached {
		n++
	}
	due, d.sessions, d.times = d.sessions[:n], d.sessions[n:], d.times[n:]
	return due, len(d.sessions) > 0
}
