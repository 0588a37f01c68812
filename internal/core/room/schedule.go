package room

import "time"

const (
	// slotStep is the grain of the slots. Viewers of one track in one step are served
	// together, while its group is in the cores' caches.
	slotStep = 25 * time.Millisecond
	// lastSlot is the latest start of a second copy that still meets the default budget.
	lastSlot = 1600 * time.Millisecond
	// lastMoverSlot keeps a mover's hold short. Its player is used to the last relay's timing,
	// which may have had none.
	lastMoverSlot = 500 * time.Millisecond

	// slack is how much later than usual a second copy may be for the relay's own reasons. A
	// player has 1 s of margin, of which a standby's skew may take 500 ms, and noticing a stall 250.
	slack = 250 * time.Millisecond
	// ResumeWithin is how long after a fault the relay may end the next group: the 3 s that are
	// promised, less the way from the source, the last mile, and what a busy relay's timers are late by.
	ResumeWithin = 2750 * time.Millisecond
)

// leeway is how long after its slot a second copy may start, and freeze nobody: what the standby's lag leaves of its part of the margin.
func (p Price) leeway() time.Duration {
	const forLag = 450 * time.Millisecond
	return max(forLag-p.Lag, 0).Truncate(slotStep)
}

// latestSlot is the last that suits a viewer. A mover who says how long its ends were held keeps that hold.
func (p Price) latestSlot(mover bool) time.Duration {
	latest := lastSlot
	if p.Within > 0 {
		latest = max(p.Within-p.leeway(), 0)
	}
	switch {
	case !mover || p.Untimed || p.Holds:
		return latest
	case p.Held > 0:
		return min(latest, (p.Held + slack).Truncate(slotStep))
	}
	return min(latest, lastMoverSlot)
}

// SetNeighbours takes the number of relays whose viewers may move here.
func (r *Room) SetNeighbours(n int) { r.neighbours = n }

// ownShare is how much of the port the slots may count on. A player's timing can't be changed, so they
// leave gaps for this relay's part of a neighbour's viewers, who will bring theirs.
func (r *Room) ownShare() float64 {
	if r.neighbours == 0 {
		return 1
	}
	return float64(r.neighbours) / float64(r.neighbours+1)
}

const steps = lastSlot/slotStep + 1

// schedule holds the second copies that start in each step.
type schedule [steps]demand

// earliest returns the first slot in which one more copy makes no other miss its own. It may be beyond the last.
// So newcomers take the places of those who have left, and nobody's slot has to move.
func (s *schedule) earliest(rate demand) time.Duration { return s.earliestWith(0, rate) }

// earliestWith is earliest, if every copy may be late by leeway.
func (s *schedule) earliestWith(leeway time.Duration, rate demand) time.Duration {
	step, before := 0, demand{}
	for i := range s {
		if s[i].bits >= 1 || i == step { // less is a rounding error
			before.add(s[i], 1)
			// The copy would start once those up to this step are through.
			busy := before.work / rate.work
			if rate.bits > 0 {
				busy = max(busy, before.bits/rate.bits)
			}
			if busy >= (time.Duration(i+1)*slotStep + leeway).Seconds() {
				step = i + 1
			}
		}
	}
	return time.Duration(step) * slotStep
}

// seat adds n viewers of a class to a slot.
func (s *schedule) seat(c *Class, slot time.Duration, n int32) {
	c.slots[slot/slotStep] += n
	s[slot/slotStep].add(c.price.of(c.price.Size), float64(n))
}

// reprice gives a class's copies the size that they have at another price.
func (s *schedule) reprice(c *Class, p Price) {
	change := p.of(p.Size)
	change.add(c.price.of(c.price.Size), -1)
	for i, n := range c.slots {
		s[i].add(change, float64(n))
	}
}

// Hold is how long the end of a group is kept back from a viewer who has been sent the rest.
// It is just long enough that a whole second copy, which starts in the viewer's slot and takes
// line on its line, would leave a player the margin that a failover itself needs.
//
// It stops short of what would break the promise to resume, unless the line alone takes longer:
// whole delivery would be no sooner. A slow line gets no slack, since it has little else to spare.
func Hold(slot, line, period time.Duration) time.Duration {
	hold := max(min(slot+line-slack, ResumeWithin-period), min(line, 2*(line-slack)))
	return max(min(hold, period*9/10), 0) // one end is held at a time
}

// Turn is when, after a group is whole, a viewer should be served. A slow line must start
// sooner to meet the budget. A viewer of whole groups needs its turn for every group, and is
// served in the first half of the schedule.
func Turn(slot, line time.Duration, whole bool) time.Duration {
	if whole {
		slot /= 2
	}
	return max(min(slot, lastSlot-line), 0)
}

// ResumeTurn is when, after a fault, a viewer with some Turn should be served the group on which the promise to resume
// rests. That is after the last second copy, and before other channels' next groups, which may be a second later.
func ResumeTurn(turn time.Duration) time.Duration { return (lastSlot+cycle)/2 + turn/16 }
