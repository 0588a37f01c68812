package room

import (
	"cmp"
	"slices"
	"time"
)

// When a relay falls silent just after a delivery, its viewers have about half a second in which to move.
// Their handshakes then take its neighbours far longer than their groups do. So a relay admits no more
// viewers who can move than the relays that they would go to could take in that time. Before it comes to
// that, it asks viewers for spare connections, which also shows whether those relays are there at all.

const (
	// moveTime is what each of a neighbour's cores has for those moves.
	moveTime = 500 * time.Millisecond
	// sparesPerHandshake is how many viewers can move on their spares in the time that one takes who has none.
	sparesPerHandshake = 4
	// spareMargin is the share of one destination's time that is kept, among them all, for those whose spares are not up yet.
	spareMargin = 0.5
	// widestSpread bounds the viewers of a core however many neighbours would share them. It takes a third of
	// a handshake to close a session, and the bursts must not be late when a third of the viewers leave at once.
	widestSpread = 10
	// maxStrangers bounds the destinations that are only viewers' word.
	maxStrangers = 256
)

// Neighbour is a relay of the same site.
type Neighbour struct {
	Address string
	Public  bool
	Cores   int  // 0 if it has not said
	Lost    bool // nobody hears it any more, so no room need be kept at it
}

// Leaver is a viewer who would move if its relay failed. The libraries try a neighbour
// first, if they may use one, and otherwise the next relay of their list.
type Leaver struct {
	Listed    []string      // its other relays, in order
	Public    bool          // it may use public neighbours too
	Handshake time.Duration // of a core
	Stranded  bool          // it has found all of Listed dead; once it counts, SetStanding changes that

	spare bool // it holds a connection to another relay
	asked bool // to keep a spare

	counted bool
	to      []*destination
	dead    bool // they all are, so it counts only towards the plan for their return
}

// destination is what a relay's failure would ask of one other.
type destination struct {
	address string
	cores   int
	leavers int
	share   float64       // of them, how many would come here
	needed  time.Duration // by the viewers as they are
	planned time.Duration // if it is alive, and just those who have been asked have spares
}

func (d *destination) use(of time.Duration) float64 {
	return of.Seconds() / float64(d.cores) / moveTime.Seconds()
}

// exodus is what a relay's failure would ask of the others.
type exodus struct {
	near         []Neighbour
	leavers      map[*Leaver]struct{}
	destinations map[string]*destination
	shared       int           // the leavers who have any
	total        time.Duration // the handshakes of all who have somewhere to go
}

// addresses returns the relays to which l is equally likely to go first. If none is alive, it returns those that would be.
func (e *exodus) addresses(l *Leaver) (to []string, dead bool) {
	var lost []string
	for _, n := range e.near {
		switch usable := l.Public && n.Public || slices.Contains(l.Listed, n.Address); {
		case usable && n.Lost:
			lost = append(lost, n.Address)
		case usable:
			to = append(to, n.Address)
		}
	}
	if to != nil {
		return to, false
	}
	next := slices.IndexFunc(l.Listed, func(address string) bool { return !slices.Contains(lost, address) })
	if next < 0 || len(e.destinations) >= maxStrangers && e.destinations[l.Listed[next]] == nil {
		return lost, true
	}
	return l.Listed[next:][:1], l.Stranded
}

// destination takes one that has not said how many cores it has to be like this relay.
func (r *Room) destination(address string) *destination {
	e := &r.exodus
	if d := e.destinations[address]; d != nil {
		return d
	}
	d := &destination{address: address, cores: r.cfg.Cores}
	if i := slices.IndexFunc(e.near, func(n Neighbour) bool { return n.Address == address }); i >= 0 {
		d.cores = cmp.Or(e.near[i].Cores, d.cores)
	}
	return d
}

// count shares a viewer's move among its destinations, or with times -1 takes it back.
func (e *exodus) count(l *Leaver, times int) {
	share := func(spare bool) time.Duration {
		each := l.Handshake / time.Duration(times*len(l.to))
		if spare {
			return each / sparesPerHandshake
		}
		return each
	}
	for _, d := range l.to {
		d.share += float64(times) / float64(len(l.to))
		d.planned += share(l.asked)
		if !l.dead {
			d.needed += share(l.spare)
		}
		if d.leavers += times; d.leavers == 0 {
			delete(e.destinations, d.address)
		} else {
			e.destinations[d.address] = d
		}
	}
	if len(l.to) > 0 {
		e.shared += times
	}
	if !l.dead {
		e.total += l.Handshake * time.Duration(times)
	}
}

// SetNeighbours takes the relays of the site.
func (r *Room) SetNeighbours(near []Neighbour) {
	e := &r.exodus
	if slices.Equal(e.near, near) {
		return
	}
	e.near, e.shared, e.total = near, 0, 0
	clear(e.destinations)
	for l := range e.leavers {
		r.AddLeaver(l)
	}
}

// AddLeaver counts a viewer who has been admitted, until RemoveLeaver.
func (r *Room) AddLeaver(l *Leaver) {
	e := &r.exodus
	addresses, dead := e.addresses(l)
	l.counted, l.to, l.dead = true, l.to[:0], dead
	for _, address := range addresses {
		l.to = append(l.to, r.destination(address))
	}
	e.leavers[l] = struct{}{}
	e.count(l, 1)
}

// RemoveLeaver follows the end of a viewer's session.
func (r *Room) RemoveLeaver(l *Leaver) {
	r.exodus.count(l, -1)
	delete(r.exodus.leavers, l)
	l.counted, l.to = false, nil
}

// SetStanding takes a viewer's word that it holds a spare, or that it has found all of its other relays dead.
// A neighbour that this relay hears counts all the same.
func (r *Room) SetStanding(l *Leaver, spare, stranded bool) {
	if l.spare == spare && l.Stranded == stranded {
		return
	}
	if l.counted {
		r.RemoveLeaver(l)
		defer r.AddLeaver(l)
	}
	l.spare, l.Stranded = spare, stranded
}

// NeedsSpare reports whether a viewer is to keep a spare. Just enough are asked to leave spareMargin, since near a
// relay's other limits spares do harm. They are let off once the plan has fallen to half of that limit.
//
// A newcomer makes its spare at once, but the others take up to 12 s, in which a crowd would use up the margin. So the plan
// leaves room for all who could still come, if each makes a spare. It need not while a single twin would have that margin.
func (r *Room) NeedsSpare(l *Leaver) bool {
	e := &r.exodus
	if len(l.to) == 0 {
		return false
	}
	toCome := max(r.mostMoves()-e.total, 0) / sparesPerHandshake
	short := func(d *destination) bool {
		planned, part := d.use(d.planned), d.share/float64(e.shared)
		if l.asked {
			planned *= 2
		}
		margins := max(part, 1.0/widestSpread)
		return planned+part*d.use(toCome) > 1-margins*spareMargin && planned > margins*(1-spareMargin)
	}
	if needs := slices.ContainsFunc(l.to, short); needs != l.asked {
		e.count(l, -1)
		l.asked = needs
		e.count(l, 1)
	}
	return l.asked
}

// CouldMove reports whether a newcomer would find another relay in time, or has none to look for.
// Movers are not asked, since one who is refused skips for certain.
func (r *Room) CouldMove(l *Leaver) bool {
	addresses, dead := r.exodus.addresses(l)
	return dead || !slices.ContainsFunc(addresses, func(address string) bool { return r.moveUseAt(r.destination(address)) >= 1 })
}

// MoveUse is the share of its time for moves that the busiest destination would need.
func (r *Room) MoveUse() (use float64) {
	for _, d := range r.exodus.destinations {
		use = max(use, r.moveUseAt(d))
	}
	return use
}

// Destinations is how many relays its viewers would spread over, dead ones included.
// The one that would get most counts as 1, and the others in proportion.
func (r *Room) Destinations() float64 {
	var all, most float64
	for _, d := range r.exodus.destinations {
		all, most = all+d.share, max(most, d.share)
	}
	return all / cmp.Or(most, 1)
}

func (r *Room) moveUseAt(d *destination) float64 {
	return max(d.use(d.needed), r.exodus.total.Seconds()/r.mostMoves().Seconds())
}

// mostMoves bounds the handshakes of all who have somewhere to go.
func (r *Room) mostMoves() time.Duration { return widestSpread * moveTime * time.Duration(r.cfg.Cores) }
