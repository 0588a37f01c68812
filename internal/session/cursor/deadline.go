package cursor

import (
	"cmp"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport/mux"
)

const (
	// lastMile is allowed for a group's end to reach the application, beyond the round trip.
	lastMile = 50 * time.Millisecond
	// usualPeriod stands in for a period that is not yet known.
	usualPeriod = 2 * time.Second
	// statePatience is how long a viewer may take to read a state, which is never stale.
	statePatience = time.Minute
)

// Deadline returns the last moment at which a group's end may be written.
func (c *Cursor) Deadline(born, now time.Time) time.Time {
	if c.State {
		return now.Add(statePatience)
	}
	return born.Add(c.Terms.MaxLatency - c.Line.RTT/2 - lastMile - c.doubt)
}

// Expiry returns the last moment at which TCP may send a group's end. Only aborting the connection can stop it then.
// A library checks ages itself, so it is spared that until it has surely run out of media.
func (c *Cursor) Expiry(born time.Time) time.Time {
	const grace = 150 * time.Millisecond
	if c.Notices {
		return born.Add(max(c.Terms.MaxLatency, media.DefaultBudget) + grace)
	}
	return born.Add(c.Terms.MaxLatency - c.Line.RTT/2 - lastMile/2)
}

// chase follows an end for as long as that would have it sent again by its Expiry, if it were lost.
// A later one must go alone. TCP then waits for a timeout, and the connection is aborted before that.
func (t *Turn) chase(born time.Time) {
	if until := t.Expiry(born).Add(-mux.RepairTime(t.host.MinRTT())); until.After(t.now) {
		t.do(Action{Kind: Chase, At: until})
	}
}

func (t *Turn) deadline(born time.Time) time.Time { return t.Deadline(born, t.now) }

func (t *Turn) left(born time.Time) time.Duration { return t.deadline(born).Sub(t.now) }

// outlastsSignal reports whether the budget is so long that a write could still be waiting when the viewer is owed a signal.
// Only a turn can give one, and on TCP it waits behind all that has been written.
func (c *Cursor) outlastsSignal() bool {
	return c.Terms.MaxLatency > media.DefaultBudget && c.OwedSignal()
}

// writeBy returns when a write that begins now must end. A line that takes no more than a period for a group is never cut short.
func (t *Turn) writeBy() time.Time {
	deadline := t.deadline(t.Parcel.Born)
	if !t.outlastsSignal() {
		return deadline
	}
	return earlier(deadline, t.now.Add(max(t.untilSignal(), media.DefaultBudget, t.View.Period)))
}

// margin returns as much of a doubt as the budget can spare, if a group takes so long once it is whole.
func (t *Turn) margin(doubt, takes time.Duration) time.Duration {
	return media.Margin(doubt, t.Terms.MaxLatency, cmp.Or(t.View.Period, usualPeriod)+takes)
}

// doubtAbout is what to hold back of the budget for a group that may be older than is known.
// One that starts out on time loses only the slip that has been seen, or a tight line would carry none. A short budget has no room for that.
func (t *Turn) doubtAbout(g *media.Group) time.Duration {
	const onTime = 500 * time.Millisecond
	const retransmission = 250 * time.Millisecond // Linux's least timeout, and a round trip
	doubt := max(g.Lead, t.margin(g.Slip, 0))
	if t.now.Sub(g.Born) < cmp.Or(t.View.Period, usualPeriod)+onTime && t.Terms.MaxLatency >= media.DefaultBudget {
		return doubt
	}
	// A storm may well lose the FIN. On TCP that can't be taken back, and a stock viewer has no check of its own.
	if doubt = max(doubt, t.margin(g.Doubt, 0)); t.OwedSignal() && !t.Line.Revocable && t.host.StormedSince(t.now) {
		doubt += retransmission
	}
	return doubt
}

// tooLateForLine reports whether a slow line cannot bring a group of size bytes within the budget.
// One that is too late has kept the line from the next, which is then late too.
func (t *Turn) tooLateForLine(born time.Time, size int) bool {
	// The line's time includes the round trip, so only this is left to allow for: how far
	// the viewer's reading of our clock can drift between two of its questions.
	const drift = 20 * time.Millisecond
	return t.onSlowLine() && t.Line.arrival(size, groupSize(&t.View), t.now).After(born.Add(t.Terms.MaxLatency-drift-t.doubt))
}
