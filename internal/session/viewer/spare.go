package viewer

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
	// defaultCrowded is the default of Options.Crowded. So many handshakes take one small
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
	onTCP, onUDP list.List // of *Viewer, longest idle first
	weight       float64   // of those
}

// note records that v, if it came as a spare, has begun or ceased to be idle.
func (s *spares) note(v *Viewer, idle bool) {
	if !v.Spare {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remove(v)
	if idle && v.Session.Context().Err() == nil {
		v.idleAt, v.idleSince = s.listOf(v).PushBack(v), time.Now()
		s.weight += weight(v.Session.Kind())
	}
}

func (s *spares) remove(v *Viewer) {
	if v.idleAt != nil {
		s.listOf(v).Remove(v.idleAt)
		v.idleAt = nil
		s.weight -= weight(v.Session.Kind())
	}
}

// WantsSpares reports whether the relay has the CPU to keep another spare.
func (h *Hub) WantsSpares() bool {
	h.spares.mu.Lock()
	full := h.spares.weight >= float64(sparesPerCore*h.cores)
	h.spares.mu.Unlock()
	return !full && !h.Busy(false)
}

func (s *spares) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.onTCP.Len() + s.onUDP.Len()
}

func (s *spares) listOf(v *Viewer) *list.List {
	if isQUIC(v.Session.Kind()) {
		return &s.onUDP
	}
	return &s.onTCP
}

// standingBy returns the spares of a relay's viewers.
func (s *spares) standingBy(relay string) (found []*Viewer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, idle := range []*list.List{&s.onTCP, &s.onUDP} {
		for e := idle.Front(); e != nil; e = e.Next() {
			if v, _ := e.Value.(*Viewer); v.Standby == relay {
				found = append(found, v)
			}
		}
	}
	return found
}

// EvictSpares makes room for a client, by closing the two sessions that have been spares for
// longest. The second makes up for clients that found none to put out. Only those on TCP
// free an open file, so they go first, and with forFiles alone.
func (h *Hub) EvictSpares(forFiles bool) {
	for range 2 {
		if v := h.spares.take(forFiles); v != nil {
			v.Session.Close(transport.Code(lite.CodeOverloaded), NoSpareRoom)
		}
	}
}

func (s *spares) take(forFiles bool) *Viewer {
	s.mu.Lock()
	defer s.mu.Unlock()
	oldest := s.onTCP.Front()
	if oldest == nil && !forFiles {
		oldest = s.onUDP.Front()
	}
	if oldest == nil {
		return nil
	}
	v, _ := oldest.Value.(*Viewer)
	if time.Since(v.idleSince) < betweenChannels {
		return nil
	}
	s.remove(v)
	return v
}

// spareAdvice is the code in a group's notice: a crowded relay asks its viewers to keep a spare.
func (v *Viewer) spareAdvice() lite.Code {
	h := v.hub
	if viewers := h.viewers.Load(); v.needsSpare() || viewers >= h.crowded && viewers < int64(densePerCore*h.cores) {
		return lite.CodeSpare
	}
	return 0
}
