package room

import (
	"cmp"
	"slices"
	"time"
)

// When a relay falls silent just after a delivery, its viewers have about half a second in which to move.
// Their handshakes then take its neighbours far longer than their groups do. So a relay admits no more
// viewers who can move than the relays that they would go to could shake hands with in that time.

const (
	// moveTime is what each of a neighbour's cores has for those handshakes.
	moveTime = 500 * time.Millisecond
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
}

// exodus is what a relay's failure would ask of the others.
type exodus struct {
	near    []Neighbour
	leavers map[*Leaver][]string     // with their destinations
	asked   map[string]time.Duration // of each destination
	total   time.Duration
}

// destinations returns the relays to which l is equally likely to go first.
func (e *exodus) destinations(l *Leaver) (to []string) {
	for _, n := range e.near {
		if !n.Lost && (l.Public && n.Public || slices.Contains(l.Listed, n.Address)) {
			to = append(to, n.Address)
		}
	}
	if to != nil {
		return to
	}
	next := slices.IndexFunc(l.Listed, func(address string) bool { return !e.neighbour(address).Lost })
	if next < 0 || len(e.asked) >= maxStrangers && e.asked[l.Listed[next]] == 0 {
		return nil
	}
	return l.Listed[next:][:1]
}

// neighbour returns the zero value for a relay outside the site.
func (e *exodus) neighbour(address string) Neighbour {
	if i := slices.IndexFunc(e.near, func(n Neighbour) bool { return n.Address == address }); i >= 0 {
		return e.near[i]
	}
	return Neighbour{}
}

// count shares a handshake among destinations. A negative one is taken back.
func (e *exodus) count(handshake time.Duration, to []string) {
	for _, address := range to {
		if e.asked[address] += handshake / time.Duration(len(to)); e.asked[address] == 0 {
			delete(e.asked, address)
		}
	}
	if len(to) > 0 {
		e.total += handshake
	}
}

// SetNeighbours takes the relays of the site.
func (r *Room) SetNeighbours(near []Neighbour) {
	e := &r.exodus
	if slices.Equal(e.near, near) {
		return
	}
	e.near, e.total = near, 0
	clear(e.asked)
	for l := range e.leavers {
		r.AddLeaver(l)
	}
}

// AddLeaver counts a viewer who has been admitted, until RemoveLeaver.
func (r *Room) AddLeaver(l *Leaver) {
	e := &r.exodus
	e.leavers[l] = e.destinations(l)
	e.count(l.Handshake, e.leavers[l])
}

// RemoveLeaver follows the end of a viewer's session.
func (r *Room) RemoveLeaver(l *Leaver) {
	r.exodus.count(-l.Handshake, r.exodus.leavers[l])
	delete(r.exodus.leavers, l)
}

// CouldMove reports whether a newcomer would find another relay in time, or has none to look for.
// Movers are not asked, since one who is refused skips for certain.
func (r *Room) CouldMove(l *Leaver) bool {
	return !slices.ContainsFunc(r.exodus.destinations(l), func(address string) bool { return r.moveUseAt(address) >= 1 })
}

// MoveUse is the share of its time for handshakes that the busiest destination would need.
func (r *Room) MoveUse() (use float64) {
	for address := range r.exodus.asked {
		use = max(use, r.moveUseAt(address))
	}
	return use
}

// moveUseAt takes a destination that has not said how many cores it has to be like this relay.
func (r *Room) moveUseAt(address string) float64 {
	e := &r.exodus
	cores := cmp.Or(e.neighbour(address).Cores, r.cfg.Cores)
	return max(e.asked[address].Seconds()/float64(cores), e.total.Seconds()/widestSpread/float64(r.cfg.Cores)) / moveTime.Seconds()
}
