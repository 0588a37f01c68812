package monitor

import "time"

const (
	// lapseAfter is how late a group must be for an edge to hold that its source has failed, and not that the alarm was false.
	lapseAfter = 450 * time.Millisecond
	// soundLapseAfter is the same for a track beside a picture, for which edges wait as long as players can while that comes.
	soundLapseAfter = 900 * time.Millisecond
	// stumbleAfter is less than any edge waits for one.
	stumbleAfter = 100 * time.Millisecond
)

// lapses finds the stalls of a steady track that make edges fail over. Most are too short for it to count as stalled.
type lapses struct {
	due   time.Time     // when the next group should be whole; zero if the track is not steady
	worst time.Duration // how late one has come since the last review
}

// noteWhole takes the end of a group. What is usual is slow to rise, so a source that runs slow falls behind it.
func (l *lapses) noteWhole(now time.Time, period time.Duration, steady bool) {
	if !l.due.IsZero() {
		l.worst = max(l.worst, now.Sub(l.due))
	}
	switch {
	case !steady:
		l.due = time.Time{}
	case l.overdue(now) || l.due.IsZero():
		l.due = now.Add(period)
	default:
		l.due = l.due.Add(period + min(now.Sub(l.due), period/50))
	}
}

func (l *lapses) overdue(now time.Time) bool { return !l.due.IsZero() && now.Sub(l.due) > lapseAfter }

// review reports whether the track has lapsed since it was last called, and whether it has stumbled.
func (l *lapses) review(now time.Time, limit time.Duration) (lapsed, stumbled bool) {
	lapsed = l.worst > limit || !l.due.IsZero() && now.Sub(l.due) > limit
	stumbled, l.worst = l.worst > stumbleAfter, 0
	return lapsed, stumbled
}
