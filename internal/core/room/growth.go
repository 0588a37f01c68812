package room

import "time"

// Bitrates rise after viewers were let in, so what fitted once may not fit now. A Room takes back as much as has
// grown and no longer fits, and never more: a reading that is too low costs nobody a seat. See journal/keeping-admission.md.
const (
	// tolerated is how far growth may take the load beyond what gets second copies in time, for good. A dismissal
	// can be an outage, so none is made for the sake of a fault at a group's very last frame.
	tolerated = 1.09
	// More than that may last for growthGrace, if the relay still carries it. A busy scene
	// passes in that time, and neighbours take the viewers that they have room for.
	growthGrace = 10 * time.Second
	// Growth that fits is forgotten in about growthMemory. A port whose rate is not set shows it only once it has been filled.
	growthMemory = 30 * time.Second
	// Those who were dismissed come back as movers, and name a group to resume at for resumingFor.
	resumingFor = 10 * time.Second
	// Viewers who were refused ask again within askingFor.
	askingFor = 30 * time.Second
)

type growth struct {
	bits    float64 // a second, that no test of admission has passed; negative after a fall
	passing float64 // see Price.Passing

	reviewedAt, excessSince, dismissedAt, crampedAt time.Time
}

// Grow takes a change in the load that Reprice does not show, and that no test of admission has passed.
func (r *Room) Grow(bits float64) { r.growth.bits += bits }

// Review tests admission again, and returns the bit/s of the viewers who must be dismissed now.
// Call it after each Reprice, and take those bits off with Grow as the viewers go.
func (r *Room) Review(now time.Time) (bits float64) {
	g := &r.growth
	span := now.Sub(g.reviewedAt)
	if g.reviewedAt = now; g.bits <= 0 {
		g.excessSince = time.Time{}
		return 0
	}
	if fits := g.bits - r.beyond(r.sums(worstFault)); fits > 0 {
		fits *= min(span.Seconds()/growthMemory.Seconds(), 1)
		g.bits -= fits
		r.filled = max(r.filled, min(r.filled+fits, r.mean.bits-g.bits))
	}
	bits = min(g.bits, r.beyond(r.surelyUsed(neighbourDies|sourcesFail, now)))
	switch {
	case bits <= r.beyond(tolerated):
		g.excessSince = time.Time{}
		return 0
	case g.excessSince.IsZero():
		g.excessSince = now
	}
	if now.Sub(g.excessSince) < growthGrace && r.surelyUsed(asIs, now)*(1-g.passing/r.mean.bits) <= tolerated {
		return 0
	}
	g.dismissedAt, r.filled = now, max(r.mean.bits-g.bits, 0)
	return bits
}

// beyond returns the bit/s that are over a limit of which so large a share is used.
func (r *Room) beyond(used float64) float64 { return r.mean.bits * (1 - 1/max(used, 1)) }

// surelyUsed is the share that is taken of the limits that the operator has set. Those that
// are only measured count too once groups are seen to wait too long, burst after burst.
func (r *Room) surelyUsed(t trial, now time.Time) (used float64) {
	if _, lasting := r.waits.read(now); lasting > playersMargin {
		return r.sums(t)
	}
	if set := r.port().Load.Ceiling; set > 0 {
		used = r.needs(t).bits / set
	}
	return max(used, r.capacityUsed(t))
}

// Cramp takes word that a viewer has been refused more than it had, here or nearby. It will
// ask again as a mover who is Adrift, and the room that is kept for movers is not for it.
func (r *Room) Cramp(now time.Time) { r.growth.crampedAt = now }

// turnsAway reports whether a viewer at price p is likely one of those, and would not fit as a newcomer.
func (r *Room) turnsAway(p Price, now time.Time) bool {
	if !p.Adrift || now.Sub(r.growth.crampedAt) >= askingFor || r.Left(false, now) >= 0 {
		return false
	}
	r.Cramp(now)
	return true
}
