package room

import "time"

// The limits leave second copies lastSlot. A short budget leaves a viewer less, and so does a standby that
// leads, since a group's age runs from the earlier source. Only so many such copies fit.

// Within returns how soon after a group is whole its second copy must start, if so much of the budget is left by then.
// It is 0 if the limits allow for that already, or if groups are too long for the promise to resume.
func Within(left, period time.Duration) time.Duration {
	const (
		lost  = 450 * time.Millisecond // to noticing a stall, and to the last mile
		least = 300 * time.Millisecond // a budget that no stall leaves any time can still outlast a crash
		path  = 175 * time.Millisecond // from the source, which the limits leave time for
	)
	if left+path-lost >= lastSlot || period > cycle*21/20 {
		return 0
	}
	return max(left-lost, least).Truncate(slotStep)
}

// meetsDeadlines reports whether the port could start one more copy within a time, and every other within its own.
func (r *Room) meetsDeadlines(within time.Duration) bool {
	set, before := r.port().Load.Ceiling, 0.0
	if set == 0 || within == 0 {
		return true
	}
	for i, copies := range r.deadlines {
		by := time.Duration(i) * slotStep
		if before += copies.bits; by >= within && before > set*by.Seconds() {
			return false
		}
	}
	return true
}
