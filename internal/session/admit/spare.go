package admit

import (
	"container/list"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// NoSpareRoom is the reason given to a spare that is refused or closed.
const NoSpareRoom = "this relay has no room for a spare connection"

const (
	// defaultCrowded is the default of Config.Crowded. So many handshakes take one small
	// neighbour a quarter of a second, which is what a silent death leaves of the margin.
	defaultCrowded = 500
	// sparesPerCore bounds the spares by their keep-alives, which then take a twentieth of the cores at most.
	sparesPerCore = 7500
	// Spares are taken while less than spareMemory of the process's memory is held, and closed from evictionMemory, which is short of a newcomer's limit.
	spareMemory, evictionMemory = 0.45, 0.5
	// betweenChannels is how long a session must have been idle to be closed, since its viewer
	// may have moved here and be changing channel.
	betweenChannels = 2 * time.Second
)

// spares are the sessions that other relays' viewers keep for a move, while they watch
// nothing here. They have only room that nobody else wants.
type spares struct {
	mu           sync.Mutex
	onTCP, onUDP list.List      // of *Party, longest idle first
	weight       float64        // of those
	from         map[uint32]int // their number, by the relay that they stand by for
}

// note records that p, if it came as a spare, has begun or ceased to be idle.
func (s *spares) note(p *Party, idle bool) {
	if !p.Spare {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remove(p)
	if idle && p.Session.Context().Err() == nil {
		p.idleAt, p.idleSince = s.listOf(p).PushBack(p), time.Now()
		s.weight += p.idleWeight()
		if s.from == nil {
			s.from = map[uint32]int{}
		}
		s.from[p.standby]++
	}
}

func (s *spares) remove(p *Party) {
	if p.idleAt != nil {
		s.listOf(p).Remove(p.idleAt)
		p.idleAt = nil
		s.weight -= p.idleWeight()
		s.uncount(p)
	}
}

func (s *spares) uncount(p *Party) {
	if s.from[p.standby]--; s.from[p.standby] == 0 {
		delete(s.from, p.standby)
	}
}

// StandBy takes a spare's word that its viewer has moved to the relay with that lite.NameHash.
func (p *Party) StandBy(relay uint32) {
	s := &p.gate.spares
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.idleAt != nil {
		s.uncount(p)
		s.from[relay]++
	}
	p.standby = relay
}

// idleWeight is more on QUIC with the usual keep-alive, which only the Go library's hello can lengthen.
func (p *Party) idleWeight() float64 {
	const usualKeepAlive = 5
	if kind := p.Session.Kind(); kind == transport.WebTransport || kind == transport.QUIC && !p.Parks {
		return usualKeepAlive
	}
	return 1
}

// WantsSpares reports whether the relay could keep another spare, and seat its viewer.
func (g *Gate) WantsSpares() bool {
	g.spares.mu.Lock()
	full := g.spares.weight >= float64(sparesPerCore*g.cores)
	g.spares.mu.Unlock()
	return !full && !g.door.limiting.Load() && g.memory.used() < spareMemory && !g.Busy(true)
}

// NeedsSparesMemory reports whether spares should be closed for the sake of newcomers.
func (g *Gate) NeedsSparesMemory() bool { return g.memory.used() > evictionMemory }

// SparesOnTCP counts those that hold an open file, and the relays that any spares stand by for.
func (g *Gate) SparesOnTCP() (spares, relays int) {
	g.spares.mu.Lock()
	defer g.spares.mu.Unlock()
	return g.spares.onTCP.Len(), len(g.spares.from)
}

func (s *spares) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.onTCP.Len() + s.onUDP.Len()
}

func (s *spares) listOf(p *Party) *list.List {
	if p.Session.Kind().OverQUIC() {
		return &s.onUDP
	}
	return &s.onTCP
}

// EvictSpares makes room for a client, by closing the two sessions that have been spares for
// longest. The second makes up for clients that found none to put out. Only those on TCP
// free an open file, so they go first, and with forFiles alone.
func (g *Gate) EvictSpares(forFiles bool) {
	for range 2 {
		if p := g.spares.take(forFiles); p != nil {
			p.Session.Close(transport.Code(lite.CodeOverloaded), NoSpareRoom)
		}
	}
}

func (s *spares) take(forFiles bool) *Party {
	s.mu.Lock()
	defer s.mu.Unlock()
	oldest := s.onTCP.Front()
	if oldest == nil && !forFiles {
		oldest = s.onUDP.Front()
	}
	if oldest == nil {
		return nil
	}
	p, _ := oldest.Value.(*Party)
	if time.Since(p.idleSince) < betweenChannels {
		return nil
	}
	s.remove(p)
	return p
}

// SpareAdvice is the code in a group's notice. A crowded relay's viewers should park even if it can name them no successor.
func (p *Party) SpareAdvice() lite.Code {
	if stay := p.StayAdvice(); stay != 0 || !p.gate.Crowded() {
		return stay
	}
	return lite.CodeSpare
}
