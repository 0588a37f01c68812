// Package fanout shares each spliced track among a relay's viewers.
//
// The core feeds one Track, whoever watches it. A viewer has a Hold on it, and reads it through
// Views, which are immutable. Code in this process has a Tap. Nothing here knows how a group is sent.
//
// Locks nest in this order: Hub.mu, the core's lock, Track.mu.
package fanout

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/machine"
)

// Key names a track.
type Key struct{ Channel, Name string }

// Config joins a Hub to the rest of the relay.
type Config struct {
	Edge contract.Edge
	// Horizon, if set, returns the age past which the relay has no memory for groups.
	Horizon func() time.Duration
	// Live reports whether a channel is announced.
	Live func(channel string) bool
	// Outages must be told of each channel that is announced.
	Outages *Outages
	// NewAudience returns the Audience for a track that is being started.
	NewAudience func(*Track) Audience
}

// Hub holds the tracks that a relay's viewers watch.
type Hub struct {
	cfg     Config
	skipped atomic.Uint64
	pasts   pastMemory

	mu       sync.Mutex
	tracks   map[Key]*Track  // that new viewers get
	running  map[*Track]bool // those, and the outdated ones
	unproven unproven
	closed   bool
}

// NewHub returns a Hub with no tracks.
func NewHub(cfg Config) *Hub {
	return &Hub{
		cfg: cfg, pasts: pastMemory{limit: machine.Memory() / 32}, tracks: map[Key]*Track{}, running: map[*Track]bool{},
		unproven: unproven{byChannel: map[string][]*Track{}, known: map[string]struct{}{}},
	}
}

// Len returns the number of tracks.
func (h *Hub) Len() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.running)
}

// Skipped counts the groups that no source supplied in time and some viewer went without, once each.
func (h *Hub) Skipped() uint64 { return h.skipped.Load() }

// Each calls f with every track and the number of its holds. f must not call the Hub.
func (h *Hub) Each(f func(t *Track, holds int)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for t := range h.running {
		holds, _ := t.holders()
		f(t, holds)
	}
}

// Close lets go of every track.
func (h *Hub) Close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closed = true
	for t := range h.running {
		h.drop(t)
	}
}
