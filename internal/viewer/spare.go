package viewer

import (
	"container/list"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/lite"
	"github.com/hitless/hitless/internal/transport"
)

// NoSpareRoom is the reason given to a spare that is closed.
const NoSpareRoom = "this relay has no room for a spare connection"

const (
	// defaultCrowded is the default of Options.Crowded. So many handshakes take one small
	// neighbour a quarter of a second, which is what a silent death leaves of the margin.
	defaultCrowded = 500
	// betweenChannels is how long a session must have been idle to be closed, since its viewer
	// may have moved here and be changing channel.
	betweenChannels = 2 * time.Second
)

// spares are the sessions that other relays' viewers keep for a move, while they watch
// nothing here. They have only room that nobody else wants.
type spares struct {
	mu   sync.Mutex
	idle list.List // of *Viewer, longest idle first
}

// note records that v, if it came as a spare, has begun or ceased to be idle.
func (s *spares) note(v *Viewer, idle bool) {
	if !v.Spare {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if v.idleAt != nil {
		s.idle.Remove(v.idleAt)
		v.idleAt = nil
	}
	if idle && v.Session.Context().Err() == nil {
		v.idleAt, v.idleSince = s.idle.PushBack(v), time.Now()
	}
}

func (s *spares) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.idle.Len()
}

// EvictSpare closes the session that has been a spare for longest, if there is one.
func (h *Hub) EvictSpare() {
	if v := h.spares.take(); v != nil {
		v.Session.Close(transport.Code(lite.CodeOverloaded), NoSpareRoom)
	}
}

func (s *spares) take() *Viewer {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.idle.Len() == 0 {
		return nil
	}
	v, _ := s.idle.Front().Value.(*Viewer)
	if time.Since(v.idleSince) < betweenChannels {
		return nil
	}
	s.idle.Remove(v.idleAt)
	v.idleAt = nil
	return v
}

// spareAdvice is the code in a group's notice: a crowded relay asks its viewers to keep a spare.
func (h *Hub) spareAdvice() lite.Code {
	if h.viewers.Load() >= h.crowded {
		return lite.CodeSpare
	}
	return 0
}
