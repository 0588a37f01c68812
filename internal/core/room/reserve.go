package room

// surplusLimits are those for movers beyond the room that is always kept for them.
var surplusLimits = func(l limits) limits {
	l.mean = surplusMean
	return l
}(moverLimits)

// portNeeded is the rate of the port that the viewers would need at a neighbour: at the bitrates that they have lately had, and for the skew of their sources.
func (r *Room) portNeeded() float64 {
	now := r.leastPort(surplusLimits, 0)
	worst := max(now, r.portForSkew()) * (1 + r.lulled/max(r.mean.bits, 1))
	return max(now, min(worst, r.port().Load.Ceiling)) // more would pass for a larger port
}

// PortShares returns the rate of the port that the viewers need, and what is left of it for movers. known is false if the port's rate is not set.
func (r *Room) PortShares() (needed, free float64, known bool) {
	set, needed := r.port().Load.Ceiling, r.portNeeded()
	return needed, max(set-needed, 0), set > 0
}

// Reserve keeps so much of the port's rate from newcomers, for a neighbour's viewers who would have nowhere else to go.
// If the whole port would not hold them it keeps half. Call it at each tick of the site.
func (r *Room) Reserve(rate float64) {
	const unreported = 0.05 // what the neighbours may have admitted since they last spoke
	set := r.port().Load.Ceiling
	if rate > kept*set {
		rate = set / 2
	}
	copy(r.pastNeeds[:], r.pastNeeds[1:])
	r.reported, r.pastNeeds[len(r.pastNeeds)-1] = rate, r.portNeeded()
	if r.reserve, r.reservedPort = 0, 0; rate > 0 {
		r.reserve, r.reservedPort = rate+unreported*set, r.port().Rate()
	}
}

// reservedUse is the share of the port that the viewers and the reserve take together.
func (r *Room) reservedUse() float64 {
	if r.reserve <= 0 {
		return 0
	}
	return (r.portNeeded() + r.reserve) / r.port().Load.Ceiling
}

// outrunsReports reports whether the reserve would be short, if each neighbour had just admitted as many as this relay has.
func (r *Room) outrunsReports() bool {
	set, needed := r.port().Load.Ceiling, r.portNeeded()
	grown := needed - r.pastNeeds[0]
	return set > 0 && r.neighbours > 0 && grown > 0 && needed+r.reported+float64(r.neighbours)*grown > set
}

// drawOnReserve takes a mover who has been admitted.
func (r *Room) drawOnReserve(p Price) {
	if p.Period == 0 {
		return
	}
	needs := max(p.Size/p.Period.Seconds()/surplusMean, p.AtEnd/surplusLimits.burst.Seconds())
	r.reserve -= needs
	for i := range r.pastNeeds { // it is no sign that the site's audience is growing
		r.pastNeeds[i] += needs
	}
}

// SetNeighbours takes the number of relays whose viewers may move here.
func (r *Room) SetNeighbours(n int) { r.neighbours = n }
