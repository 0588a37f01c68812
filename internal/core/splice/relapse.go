package splice

import (
	"time"

	"github.com/hitless/hitless/internal/core/dating"
)

// relapseHold is how long a source must be punctual, if it stalled again within that time of being
// taken back. A hold that only doubles gives a fault that recurs every half minute four more turns.
const relapseHold = 2 * time.Minute

// relapse follows the source that was last left for being silent or late, by whichever path. Routing damps one that disconnects.
type relapse struct {
	source         dating.SourceID
	left, returned time.Time
	again          bool // it had only lately been taken back,
	falseAlarm     bool // though it need not have been left the time before
}

// noteFailover takes another such failure.
func (r *relapse) noteFailover(now time.Time, from dating.SourceID, afterFalseAlarm bool) {
	*r = relapse{source: from, left: now, again: from == r.source && now.Sub(r.returned) < relapseHold, falseAlarm: afterFalseAlarm}
}

// noteMove takes a planned change of route.
func (r *relapse) noteMove(now time.Time, from, to dating.SourceID) {
	if to == r.source && from != to {
		r.returned, r.again = now, false
	}
}

// hear takes the state of a route. An outage of seconds that follows a false alarm is a first failure, but another brief stall is not.
func (r *relapse) hear(now time.Time, c *candidate) {
	if c.Source == r.source && c.healthy() && c.DoneAt.After(r.left) && now.Sub(r.left) < 2*workingSlack+c.Report.Period {
		r.falseAlarm = false
	}
}

// holds reports whether c must wait.
func (r *relapse) holds(now time.Time, c *candidate) bool {
	return r.again && !r.falseAlarm && r.source == c.Source && now.Sub(latest(c.healthySince, c.unevenAt)) < relapseHold
}
