package room

import (
	"cmp"
	"time"
)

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

// latestSlot is the last that suits a viewer. A mover who says how long its ends were held keeps that hold.
func (p Price) latestSlot(mover bool) time.Duration {
	latest := cmp.Or(p.Within, lastSlot)
	switch {
	case !mover || p.Untimed:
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

// schedule holds the second copies that start in each step.
type schedule [lastSlot/slotStep + 1]demand

// book returns the earliest slot in which a copy makes no other miss its own, or else latest.
// So newcomers take the places of those who have left, and nobody's slot has to move.
func (s *schedule) book(group, rate demand, latest time.Duration) time.Duration {
	step, before := 0, demand{}
	for i := range s {
		if s[i].work > 0 || i == step {
			before.add(s[i], 1)
			// The copy would start once those up to this step are through.
			busy := before.work / rate.work
			if rate.bits > 0 {
				busy = max(busy, before.bits/rate.bits)
			}
			if busy >= (time.Duration(i+1) * slotStep).Seconds() {
				step = i + 1
			}
		}
	}
	slot := min(time.Duration(step)*slotStep, latest)
	s[slot/slotStep].add(group, 1)
	return slot
}

func (s *schedule) free(slot time.Duration, group demand) { s[slot/slotStep].add(group, -1) }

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
