package viewer

import (
	"cmp"
	"container/list"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core/site"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/send"
)

// A crowd's handshakes take far longer than a player's margin, so they are made before the fault. The relay tells each
// library viewer to park an idle connection at a neighbour, its successor, at the pace that the neighbours ask for.

const (
	// After a fault nobody is told to park for settleTime. They are then spread over leastSpread, or parkSpread for each of the relay's viewers.
	settleTime, leastSpread, parkSpread = 2 * time.Second, 8 * time.Second, 200 * time.Microsecond
	// A viewer that has not parked when it was told to is told again after parkRetry, doubling so many times.
	parkRetry, parkDoublings = 6 * time.Second, 4
)

// successors follows which viewers have parked, and where. Its lock is taken under a Viewer's.
type successors struct {
	mu      sync.Mutex
	waiting list.List                       // of *Viewer, who are to be told next
	named   map[string]map[*Viewer]struct{} // those who have been, by the successor's address
}

// parking is one viewer's part of that.
type parking struct {
	watching  bool
	parked    bool      // by its own word
	successor string    // the last that it was given
	orphaned  bool      // that has fallen silent, which the viewer may not know
	told      time.Time // when it was given that
	tries     int       // since a spare of its last lasted

	timer *time.Timer   // runs until it may wait for its turn
	place *list.Element // in successors.waiting
}

func (p *parking) wanted() bool { return p.watching && (!p.parked || p.orphaned) }

// setWatching follows the viewer's first subscription, or the end of its last.
func (v *Viewer) setWatching(watching bool) {
	if !v.Parks {
		return
	}
	s := &v.hub.successors
	s.mu.Lock()
	defer s.mu.Unlock()
	v.parking.watching = watching
	s.file(v, v.parking.successor)
	s.review(v)
}

// setParked takes the viewer's word on whether it has a spare connection.
func (v *Viewer) setParked(parked bool) {
	s, p := &v.hub.successors, &v.parking
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.parked && time.Since(p.told) > parkRetry<<min(p.tries, parkDoublings) {
		p.tries = 0
	}
	p.parked = parked
	s.review(v)
}

// keepSuccessor takes its word that it has one at the relay with that lite.NameHash. It is given another unless the site hears that one.
func (v *Viewer) keepSuccessor(relay uint32) {
	s, address := &v.hub.successors, ""
	if v.hub.addressOf != nil {
		address = v.hub.addressOf(relay)
	}
	if address != "" {
		s.mu.Lock()
		v.parking.orphaned = false
		s.file(v, address)
		s.mu.Unlock()
	}
	v.setParked(address != "")
}

// HasSuccessor reports whether the viewer could move without a handshake.
func (v *Viewer) HasSuccessor() bool {
	v.hub.successors.mu.Lock()
	defer v.hub.successors.mu.Unlock()
	return v.parking.parked && !v.parking.orphaned
}

// file notes a viewer's successor. It is listed only while it watches, so nothing outlives its session.
func (s *successors) file(v *Viewer, successor string) {
	p := &v.parking
	if delete(s.named[p.successor], v); len(s.named[p.successor]) == 0 {
		delete(s.named, p.successor)
	}
	if p.successor = successor; successor == "" || !p.watching {
		return
	}
	if s.named == nil {
		s.named = map[string]map[*Viewer]struct{}{}
	}
	if s.named[successor] == nil {
		s.named[successor] = map[*Viewer]struct{}{}
	}
	s.named[successor][v] = struct{}{}
}

// review starts or ends a viewer's wait to be told where to park.
func (s *successors) review(v *Viewer) {
	p := &v.parking
	switch v.peer.Guarded.Store(p.parked && !p.orphaned && p.successor != ""); {
	case !p.wanted():
		s.withdraw(p)
	case p.timer == nil:
		var timer *time.Timer
		timer = time.AfterFunc(v.parkingDelay(), func() {
			may := v.mayPark()
			s.mu.Lock()
			defer s.mu.Unlock()
			switch {
			case p.timer != timer:
			case may:
				p.place = s.waiting.PushBack(v)
			default:
				timer.Reset(site.TickEvery)
			}
		})
		p.timer = timer
	}
}

func (s *successors) withdraw(p *parking) {
	if p.timer != nil {
		p.timer.Stop()
	}
	if p.place != nil {
		s.waiting.Remove(p.place)
	}
	p.timer, p.place = nil, nil
}

// mayPark reports whether the viewer has been admitted, or waits only for a track's first group.
// A successor takes anybody else who asks on a spare for a mover.
func (v *Viewer) mayPark() bool {
	return v.peer.Admitted() || slices.ContainsFunc(v.subscriptions(), (*send.Subscription).AwaitsMedia)
}

// parkingDelay is short only for a newcomer. Arrivals are spread already, but a fault leaves a crowd without spares at once.
func (v *Viewer) parkingDelay() time.Duration {
	switch p := &v.parking; {
	case p.tries > 0:
		return parkRetry<<min(p.tries-1, parkDoublings) + rand.N(settleTime)
	case v.Mover || !p.told.IsZero():
		return settleTime + rand.N(max(leastSpread, parkSpread*time.Duration(v.hub.Viewers())))
	}
	return 0
}

// Parking returns how many viewers have been given each successor, by its address, and how many wait for one.
func (h *Hub) Parking() (named map[string]int, waiting int) {
	s := &h.successors
	s.mu.Lock()
	defer s.mu.Unlock()
	named = make(map[string]int, len(s.named))
	for address, viewers := range s.named {
		named[address] = len(viewers)
	}
	return named, s.waiting.Len()
}

// Park gives each of one tick's referrals to a viewer that has no spare connection, or else to one that has it where site.Successors says.
func (h *Hub) Park(referrals iter.Seq2[lite.Referral, string]) {
	for referral, from := range referrals {
		if v := h.successors.next(referral.Near[0].Address, from); v != nil {
			v.tellWithinTick(referral)
		}
	}
}

// next returns the viewer who is to be told of a successor, or nil.
func (s *successors) next(successor, from string) (v *Viewer) {
	settled := s.some(from)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.waiting.Len() > 0:
		v, _ = s.waiting.Front().Value.(*Viewer)
	case len(settled) > 0:
		v = settled[0]
	default:
		return nil
	}
	p := &v.parking
	p.parked, p.orphaned, p.told, p.tries = false, false, time.Now(), p.tries+1
	s.withdraw(p)
	s.file(v, successor)
	s.review(v)
	return v
}

// lose finds new successors for the viewers of one that has fallen silent. On QUIC they would not notice for a keep-alive's time.
func (s *successors) lose(gone site.Member) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for v := range s.named[gone.Address] {
		v.parking.orphaned, v.parking.tries = true, 0
		s.review(v)
	}
}

// Regain keeps the viewers of a successor that was only paused, as far as they have not been given another.
func (h *Hub) Regain(back site.Member) {
	s := &h.successors
	s.mu.Lock()
	defer s.mu.Unlock()
	for v := range s.named[back.Address] {
		v.parking.orphaned = false
		s.review(v)
	}
}

// HandOver asks a viewer to move for each referral: one that has parked at the first relay named, and so needs no handshake.
func (h *Hub) HandOver(referrals iter.Seq[lite.Referral]) {
	for referral := range referrals {
		referral.Shed = true
		for _, v := range h.successors.some(referral.Near[0].Address) {
			if v.Shed(referral) {
				break
			}
		}
	}
}

// some returns a few of the viewers that have parked at successor, at random.
func (s *successors) some(successor string) (viewers []*Viewer) {
	const few = 10
	s.mu.Lock()
	defer s.mu.Unlock()
	for v := range s.named[successor] {
		if len(viewers) == few {
			break
		}
		if v.parking.parked {
			viewers = append(viewers, v)
		}
	}
	return viewers
}

// spread counts the successors: the one with most viewers as 1, and the others in proportion.
func (s *successors) spread() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	all, most := 0, 0
	for _, viewers := range s.named {
		all, most = all+len(viewers), max(most, len(viewers))
	}
	return float64(all) / float64(cmp.Or(most, 1))
}
