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
	// sparesPerCore bounds the weight of the spares. On QUIC their keep-alives then take a
	// twentieth of the cores. Without it they could take all that admission leaves to viewers.
	sparesPerCore = 7500
	// Past densePerCore viewers a core it advises only the spares that its room to move needs. Its neighbours are likely as full, and near
	// their limit spares' handshakes, packets and memory harm more viewers than a move without them does.
	densePerCore = 1000
	// betweenChannels is how long a session must have been idle to be closed, since its viewer
	// may have moved here and be changing channel.
	betweenChannels = 2 * time.Second
)

// spares are the sessions that other relays' viewers keep for a move, while they watch
// nothing here. They have only room that nobody else wants.
type spares struct {
	mu           sync.Mutex
	onTCP, onUDP list.List // of *Party, longest idle first
	weight       float64   // of those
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
		s.weight += weight(p.Session.Kind())
	}
}

func (s *spares) remove(p *Party) {
	if p.idleAt != nil {
		s.listOf(p).Remove(p.idleAt)
		p.idleAt = nil
		s.weight -= weight(p.Session.Kind())
	}
}

// WantsSpares reports whether the relay has the CPU to keep another spare.
func (g *Gate) WantsSpares() bool {
	g.spares.mu.Lock()
	full := g.spares.weight >= float64(sparesPerCore*g.cores)
	g.spares.mu.Unlock()
	return !full && !g.Busy(false)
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

// WarnSpares tells the spares of a neighbour's viewers that it has fallen silent.
func (g *Gate) WarnSpares(neighbour string) {
	s := &g.spares
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, idle := range []*list.List{&s.onTCP, &s.onUDP} {
		for e := idle.Front(); e != nil; e = e.Next() {
			if p, _ := e.Value.(*Party); p.Standby == neighbour {
				go p.Notices.Tell(&lite.Notice{Kind: lite.NoticeSilent, Text: neighbour})
			}
		}
	}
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

// SpareAdvice is the code in a group's notice: a crowded relay asks its viewers to keep a spare.
func (p *Party) SpareAdvice() lite.Code {
	g := p.gate
	if viewers := g.viewers.Load(); p.needsSpare() || viewers >= g.crowded && viewers < int64(densePerCore*g.cores) {
		return lite.CodeSpare
	}
	return 0
}
