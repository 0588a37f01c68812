package room

import "time"

// A relay has fewer seats while its machine is slow, by its sends, or by what its host withholds once those are held up. The cores carry its packets too,
// and sends would show that there is no time for a fault's only once it had come. journal/settling.md has the readings behind these figures.
const (
	// A host may withhold harmlessShare of the whole machine's time. Each further part takes slowingPerShare times as much of its speed.
	harmlessShare, slowingPerShare = 0.3, 2
	// A machine is taken to lack mostSlowing of its speed at most, and to regain recovery of it each second.
	mostSlowing, recovery = 0.6, 0.012
	// A port that has overflowed is sent no viewers for afterOverflow, since their handshakes would keep it so.
	afterOverflow = 3 * cycle
)

// hiccup is what a fault or a stall of the host may add to a single burst.
const hiccup = 300 * time.Millisecond

// slowTo remembers that the machine had only a share of its speed. It seems well again once viewers have left, and the next fault would show otherwise.
func (r *Room) slowTo(share float64) { r.slowing = max(r.slowing, min(1-share, mostSlowing)) }

// blameHost follows a sign that sends are really late. Until then a relay with time to spare makes up for what is withheld.
func (r *Room) blameHost() { r.slowTo(1 - (r.withheld-harmlessShare)*slowingPerShare) }

// readSlowing takes the share withheld, and a wait that burst after burst has had. One over a player's margin counts, under a load that should not cause it.
func (r *Room) readSlowing(withheld float64, wait time.Duration, span float64, now time.Time) {
	r.slowing, r.withheld = max(r.slowing-recovery*span, 0), withheld
	if r.Braking(now) || wait > playersMargin {
		r.blameHost()
	}
	if set := r.port().Load.Ceiling; set > 0 && wait > playersMargin && !r.Stormed(now) && !r.inrush(now) {
		if load := max(r.needs(neighbourDies).bits/set, r.coresUsed(neighbourDies)); load > lightLoad {
			r.slowTo(load * longestWait.Seconds() / wait.Seconds())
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
		// One long burst only keeps more viewers away, unless it was far too long. So do those of an inrush.
		if strain = max(strain, min(scale*longest.Seconds(), 1)); !r.inrush(now) {
			strain = max(strain, scale*max(lasting, longest-hiccup).Seconds())
		}
	}
	if set := r.port().Load.Ceiling; set > 0 {
		// A dead neighbour's share is no smaller at a slow relay.
		strain = max(strain, (r.needs(neighbourDies).bits/set+(leastReserve-1)*r.slowing)/(1-r.slowing))
	}
	if now.Sub(r.brake.overflowedAt) < afterOverflow || r.Excess(now) > 0 {
		strain = max(strain, 1)
	}
	return strain
}

// TakesSpares reports whether viewers should be told to park here. Their handshakes would keep a slowed machine dropping packets.
func (r *Room) TakesSpares(now time.Time) bool {
	return r.slowing == 0 || now.Sub(r.brake.overflowedAt) >= afterOverflow
}

// Seats is how many viewers like its present ones the relay can serve by their deadlines, or 0 if it has none to go by.
func (r *Room) Seats(now time.Time) int {
	if r.mean.bits < 1 {
		return 0
	}
	return int(float64(r.viewers) / r.Strain(now))
}

// overflowGain allows for a dead neighbour whose viewers had few successors.
const overflowGain = 1.25
