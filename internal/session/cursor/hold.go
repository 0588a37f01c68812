package cursor

import (
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/media"
)

// On a slow line with a long budget, a second copy comes after the age at which a library hands groups over. So the
// relay keeps each end back by about the line's time, and the player's clock allows for it. See journal/one-queue.md.

const (
	// leastHold is the shortest hold that is worth a write of its own.
	leastHold = 10 * time.Millisecond
	// endMargin is the least of the budget that a hold leaves. The end may wait behind a batch.
	endMargin = 300 * time.Millisecond
)

// endTime returns when the group should end, which is now or later.
func (t *Turn) endTime() time.Time {
	p, v := &t.Parcel, &t.View
	end := t.endAt
	if !t.outlastsAge() {
		return t.now
	}
	if t.SentAhead && (t.joined || t.resumes()) && t.Notices && p.Group == v.Latest() {
		end = v.UsuallyWhole.Add(t.hold())
		if failed := later(v.FailedAt, t.failedAt); !failed.IsZero() {
			end = earlier(end, failed.Add(room.ResumeWithin))
		}
	} else if t.SentAhead || end.IsZero() {
		return t.now
	}
	return later(t.now, earlier(end, t.deadline(p.Born).Add(-endMargin)))
}

// usualHold is as long as the promise to resume allows. One end is held at a time.
func usualHold(period time.Duration) time.Duration {
	return max(min(room.ResumeWithin-period, period*9/10), 0)
}

// hold is the same at any load. It is longer if the line alone takes longer: whole delivery would be no sooner.
func (t *Turn) hold() time.Duration {
	const slack = 250 * time.Millisecond // what a player's margin leaves for a quick line
	v, line := &t.View, t.lineTime(&t.View)
	return max(usualHold(v.Period), min(line, 2*(line-slack), v.Period*9/10))
}

// outlastsAge reports whether a second copy could come within the budget, and yet too late for the age at which a library hands groups over.
func (t *Turn) outlastsAge() bool {
	return t.Terms.MaxLatency > media.DefaultBudget && t.View.Period+t.lineTime(&t.View) > media.DefaultBudget-media.MaxSkew
}
