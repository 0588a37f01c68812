package room

import (
	"time"

	"github.com/hitless/hitless/internal/core/egress"
)

// alarms follows the viewers who are told that their own relay has fallen silent.
type alarms struct {
	free       time.Time // when the next may be told
	expected   int       // seats, once those have come
	expectedAt time.Time
}

// Expect takes so many movers who are about to be told, and returns how many of them may fit. Their
// channels are not known, so it errs towards more: one who is kept from asking skips.
func (r *Room) Expect(movers int, now time.Time) (fit int) {
	const telling, few = 0.5, 100
	if now.Sub(r.expectedAt) > cycle {
		r.expected = r.viewers
	}
	fit = movers
	if used := max(r.portUsed(keptLimits, true), r.coresUsed(keptLimits)); used > telling {
		seats := r.viewers + few + int(float64(r.viewers)*max(1/used-1, 0))
		fit = min(max(seats-r.expected, 0), movers)
	}
	r.expected, r.expectedAt = r.expected+fit, now
	return fit
}

// Alarm books the telling of one, with its request if it fits, and returns how long that must wait.
func (r *Room) Alarm(fits bool, now time.Time) (wait time.Duration) {
	cost := r.SignSpacing()
	if fits {
		cost = r.timeFor(errand{6, 200 * time.Microsecond})
	}
	wait = max(r.free.Sub(now), 0)
	if r.free = now.Add(wait + cost); wait < egress.TimerGrain {
		return 0
	}
	return wait
}
