package cursor

import (
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/media"
)

// A library that does not hold groups itself sets its player's clock by their ends. So the relay keeps each
// end back for about the time that a second copy would need. See journal/fixed-age.md.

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
	if t.Holds && !t.outlastsAge() {
		return t.now
	}
	if t.SentAhead && t.joined && t.Notices && p.Group == v.Latest() {
		end = v.UsuallyWhole.Add(t.hold())
		if failed := later(v.FailedAt, t.failedAt); !failed.IsZero() {
			end = earlier(end, failed.Add(room.ResumeWithin))
		}
	} else if t.SentAhead || end.IsZero() {
		return t.now
	}
	return later(t.now, earlier(end, t.deadline(p.Born).Add(-endMargin)))
}

// hold is room.Hold, and more while a source is on the air that leads the one which set the player's pace. The failback would take that from its margin.
func (t *Turn) hold() time.Duration {
	v, g := &t.View, t.Parcel.Group
	hold := room.Hold(t.Slot, t.lineTime(v), v.Period)
	if t.pacedBy == "" || t.pacedBy == g.Source {
		if v.FailedAt.IsZero() {
			t.pacedBy, t.paceLag = g.Source, min(g.Lag, media.MaxSkew)
		}
		return hold
	}
	return max(hold, min(hold+t.paceLag-g.Lag, room.ResumeWithin-v.Period, v.Period*9/10))
}

// outlastsAge reports whether a second copy could come within the budget, and yet too late for the age at which a library hands groups over.
func (t *Turn) outlastsAge() bool {
	return t.Terms.MaxLatency > media.DefaultBudget && t.View.Period+t.lineTime(&t.View) > media.DefaultBudget-media.MaxSkew
}
