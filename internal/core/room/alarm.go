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
	tooMany    bool // more have been told than fit
	siteFull   bool
	kept       int // those of the seats that were kept for movers, and are still to be offered
}

// Expect takes so many movers who are about to be told, and returns how many of them may fit. Their
// channels are not known, so it errs towards more: one who is kept from asking skips.
func (r *Room) Expect(movers int, now time.Time) (fit int) {
	const telling, few = 0.5, 100
	if now.Sub(r.expectedAt) > cycle {
		r.expected, r.kept, r.tooMany = r.viewers, int((leastReserve-1)*float64(r.viewers)), false
	}
	fit = movers
	if used := max(r.sums(asIs), r.packetsUsed(asIs, now)); used > telling {
		seats := r.viewers + few + int(float64(r.viewers)*max(1/used-1, 0))
		fit = min(max(seats-r.expected, 0), movers)
	}
	r.expected, r.expectedAt, r.tooMany = r.expected+fit, now, r.tooMany || fit < movers
	return fit
}

// inrush reports whether a neighbour's crowd has just come. Its requests make the next bursts slow at every relay of the site alike.
func (r *Room) inrush(now time.Time) bool { return now.Sub(r.expectedAt) < 4*cycle }

// Invite reports whether one who fits should ask now. When much of the site has failed, or the port overflows, those
// beyond the kept seats must come slowly: their first groups and the refusals of the rest would cost the present viewers theirs.
func (r *Room) Invite(now time.Time) bool {
	r.kept--
	return r.kept >= 0 || !r.tooMany && !r.siteFull && now.Sub(r.brake.overflowedAt) >= cycle
}

// SetSiteFull says whether most neighbours are full, late or silent. More movers are then on their way than will fit.
func (r *Room) SetSiteFull(full bool) { r.siteFull = full }

// Struggles reports whether groups may be late though their turns are not: the port drops packets, or is busy with a crowd that doesn't fit.
func (r *Room) Struggles(now time.Time) bool {
	return now.Sub(r.brake.overflowedAt) < cycle || r.Stormed(now) && r.Full(false, now)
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
