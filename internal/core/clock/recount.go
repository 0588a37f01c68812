package clock

import (
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
)

// Numbers that leap further than farthestStep are of another count, which an earlier leeway says nothing of.
const farthestStep = 1000

// recount bounds how late a source can be when it counts afresh. The new count began no earlier than
// the old one stopped, and nothing else tells it from a late copy of another source's count.
type recount struct {
	heard   time.Time     // the latest frame,
	reached time.Time     // when it was due,
	lag     time.Duration // and how far edges saw the source behind another
	leeway  time.Duration // see wire.Report
	over    bool          // this count has stopped
}

// CountOver says that the source's next group is of a new count.
func (t *Track) CountOver() {
	t.recount.over, t.claims, t.checked = t.last != nil, newClaims(t.claims.Declaration), nil
}

// recounts reports whether g is the first of a new count.
func (t *Track) recounts(g *Group) bool {
	return t.last != nil && (t.recount.over || t.resumes && timetable.Young(g.Seq, t.period()) && t.last.Seq > g.Seq+1)
}

// away reports whether the source has been silent for longer than a late one has to wait.
func (r *recount) away(now time.Time) bool { return now.Sub(r.heard) > timetable.LateForGood }

// begin takes a new highest group.
func (r *recount) begin(now, born time.Time, recounts bool) {
	if recounts {
		r.leeway = max(born.Sub(r.reached)+r.lag, time.Millisecond)
	} else if r.away(now) {
		r.leeway = 0
	}
	r.over = false
	r.frame(now, born)
}

func (r *recount) frame(now, due time.Time) { r.heard, r.reached = now, due }
