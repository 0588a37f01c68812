package room

import "time"

// A host that withholds a machine's cores slows its network too, since packets are carried by those cores. Sends show that
// only when they are already late, so it is taken from the stolen time. journal/leaving.md has the readings behind these figures.
const (
	// Cores may wait harmlessSteal for their host for each second that they run. Each further second takes slowingPerSteal
	// of the port's rate, up to mostSlowing. A relay with no viewers waits as much, so there has to be a limit.
	harmlessSteal, slowingPerSteal, mostSlowing = 0.5, 0.55, 0.6
	// stealRecovery is how much of a past reading is forgotten each second.
	stealRecovery = 0.03
	// A port that has overflowed is sent no viewers for afterOverflow, since their handshakes would keep it so.
	afterOverflow = 3 * cycle
)

// hiccup is what a fault or a stall of the host may add to a single burst.
const hiccup = 300 * time.Millisecond

// Slowing is the share of its speed that the machine may lack at any moment.
func (r *Room) Slowing() float64 {
	return min(max((r.cores.worstStolen-harmlessSteal)*slowingPerSteal, r.weakness), mostSlowing)
}

// readWeakness remembers a machine that is slow with no time stolen: burst after burst has outlasted a player's margin, by waits
// of at least wait, under a load that should not. It seems well again once viewers have left, and the next fault would show otherwise.
func (r *Room) readWeakness(wait time.Duration, span float64, now time.Time) {
	const recovery = 0.004 // a second
	r.weakness = max(r.weakness-recovery*span, 0)
	if set := r.port().Load.Ceiling; set > 0 && wait > playersMargin && !r.Stormed(now) {
		if load := max(r.needs(neighbourDies).bits/set, r.coresUsed(neighbourDies)); load > lightLoad {
			r.weakness = max(r.weakness, 1-load*longestWait.Seconds()/wait.Seconds())
		}
	}
}

// Strain is the share that is taken of the room which the relay can count on. Above 1 it should hand viewers to neighbours.
// It is more wary than Left, since a viewer who is handed over loses nothing, and one who is refused does.
func (r *Room) Strain(now time.Time) float64 {
	own := r.sums(worstFault)
	strain := max(own, min(own+r.siblingsShare(), 1)) // it may be forwarding those feeds already
	if strain > lightLoad {
		// Waits are seconds old, and viewers may have been coming or going since.
		longest, lasting := r.waits.read(now)
		scale := min(r.mean.bits/max(r.pastBits[1], 1), overflowGain) / playersMargin.Seconds()
		// One long burst only keeps more viewers away, unless it was far too long.
		strain = max(strain, scale*max(lasting, longest-hiccup).Seconds(), min(scale*longest.Seconds(), 1))
	}
	strain = max(strain, r.slowedUse(neighbourDies))
	if now.Sub(r.brake.overflowedAt) < afterOverflow || r.Excess(now) > 0 {
		strain = max(strain, 1)
	}
	return strain
}

// Seats is how many viewers like its present ones the relay can serve by their deadlines, or 0 if it has none to go by.
func (r *Room) Seats(now time.Time) int {
	if r.mean.bits < 1 {
		return 0
	}
	return int(float64(r.viewers) / r.Strain(now))
}

// slowedUse is the share of the port that a trial needs, if that is as slow as Slowing says.
func (r *Room) slowedUse(t trial) float64 {
	if set := r.port().Load.Ceiling; set > 0 {
		return r.needs(t).bits / set / (1 - r.Slowing())
	}
	return 0
}

// overflowGain allows for a dead neighbour whose viewers had few successors.
const overflowGain = 1.25

// overflows reports whether a busy port has lately kept dropping packets. The sums count bits, and one that is short of
// packets fills before they say so. Its load may then rise only to overflowGain times what it carried.
func (r *Room) overflows(now time.Time) bool {
	const busy = 0.5
	return now.Sub(r.brake.overflowedAt) < cycle && r.portUsed(neighbourDies) > busy
}
