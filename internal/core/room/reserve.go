package room

// reserve is the part of the port's rate that is kept from newcomers, for a neighbour's viewers who would have nowhere else to go.
type reserve struct {
	kept      float64
	reported  float64    // what Reserve was last given
	pastNeeds [5]float64 // of the port, at its last calls, which span the time that a report can take
}

// draw takes a mover who needs so much of the port.
func (v *reserve) draw(needs float64) {
	v.kept -= needs
	for i := range v.pastNeeds { // it is no sign that the site's audience is growing
		v.pastNeeds[i] += needs
	}
}

// portNeeded is the rate of the port that the viewers would need at a neighbour, at the bitrates that they have lately had.
// It must carry them through a later failover too, or a drain would be no safer than a fault.
func (r *Room) portNeeded() float64 {
	now := r.needs(sourcesFail).bits
	return max(now, min(now*(1+r.lulled/max(r.mean.bits, 1)), r.port().Load.Ceiling)) // more would pass for a larger port
}

// PortShares returns the rate of the port that the viewers need, and what is left of it. known is false if the port's rate is not set.
func (r *Room) PortShares() (needed, free float64, known bool) {
	set, needed := r.port().Load.Ceiling, r.portNeeded()
	return needed, max(set-needed, 0), set > 0
}

// Reserve keeps so much of the port's rate. If the whole port would not hold that it keeps half. Call it at each tick of the site.
func (r *Room) Reserve(rate float64) {
	const unreported = 0.05 // what the neighbours may have admitted since they last spoke
	v, set := &r.reserve, r.port().Load.Ceiling
	if rate*fullest > leastReserve*set {
		rate = set / 2
	}
	copy(v.pastNeeds[:], v.pastNeeds[1:])
	v.reported, v.pastNeeds[len(v.pastNeeds)-1] = rate, r.portNeeded()
	if v.kept = 0; rate > 0 {
		v.kept = rate + unreported*set
	}
}

// Reserves reports whether it keeps any.
func (r *Room) Reserves() bool { return r.reserve.kept > 0 }

// SetNeighbours takes the number of relays whose viewers may move here.
func (r *Room) SetNeighbours(n int) { r.neighbours = n }

// reservedUse is the share of the port that the viewers and the reserve take together.
func (r *Room) reservedUse() float64 {
	if r.reserve.kept <= 0 {
		return 0
	}
	return (r.portNeeded() + r.reserve.kept) / r.port().Load.Ceiling
}

// outrunsReports reports whether the reserve would be short, if each neighbour had just admitted as many as this relay has.
func (r *Room) outrunsReports() bool {
	set, needed := r.port().Load.Ceiling, r.portNeeded()
	grown := needed - r.reserve.pastNeeds[0]
	return set > 0 && r.neighbours > 0 && grown > 0 && needed+r.reserve.reported+float64(r.neighbours)*grown > set
}
