package monitor

import "time"

// lapseAfter is how late a group must be for an edge to hold that its source has failed, and not that the alarm was false.
const lapseAfter = 450 * time.Millisecond

// lapses finds the stalls of a steady track that make edges fail over. Most are too short for it to count as stalled.
type lapses struct {
	due    time.Time // when the next group should be whole; zero if the track is not steady
	missed bool      // a group has come too late since the last review
}

// noteWhole takes the end of a group. What is usual is slow to rise, so a source that runs slow falls behind it.
func (l *lapses) noteWhole(now time.Time, period time.Duration, steady bool) {
	switch late := l.overdue(now); {
	case !steady:
		l.due, l.missed = time.Time{}, l.missed || late
	case late || l.due.IsZero():
		l.due, l.missed = now.Add(period), l.missed || late
	default:
		l.due = l.due.Add(period + min(now.Sub(l.due), period/50))
	}
}

func (l *lapses) overdue(now time.Time) bool { return !l.due.IsZero() && now.Sub(l.due) > lapseAfter }

// review reports whether the track has lapsed since it was last called.
func (l *lapses) review(now time.Time) (lapsed bool) {
	lapsed, l.missed = l.missed || l.overdue(now), false
	return lapsed
}
