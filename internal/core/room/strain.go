package room

import "time"

// A host that withholds a machine's cores slows its network too, since packets are carried by those cores. Sends show that
// only when they are already late, so it is taken from the stolen time, in proportion (journal/leaving.md).
const (
	// harmlessSteal is how long cores may wait for their host, for each second that they run, before bursts slow down.
	harmlessSteal = 0.5
	// stealRecovery is how much of a past reading of that is forgotten each second.
	stealRecovery = 0.03
)

// Strain is the share that is taken of the room which the relay can count on. Above 1 it should hand viewers to neighbours.
// It is more wary than Left, since a viewer who is handed over loses nothing, and one who is refused does.
func (r *Room) Strain(now time.Time) float64 {
	slowed := r.port().Load.Ceiling * (1 + harmlessSteal) / (1 + r.cores.worstStolen)
	if slowed == 0 {
		return 1 - r.Left(false, now)
	}
	return max(1-r.Left(false, now), r.leastPort(newcomerLimits, r.cores.forwarded)/slowed)
}

// overflows reports whether a busy port has lately kept dropping packets. The sums count bits, and one that is short of
// packets fills before they say so. It then takes no more than the room that was kept for movers.
func (r *Room) overflows(now time.Time) bool {
	const busy = 0.5
	return now.Sub(r.brake.overflowedAt) < cycle && r.portUsed(newcomerLimits, false) > busy
}
