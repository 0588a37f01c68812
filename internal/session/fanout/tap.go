package fanout

import (
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// Tap gives code in this process a track's recent whole groups. It counts as one viewer.
type Tap struct {
	hold     Hold
	budget   time.Duration
	recalled <-chan struct{} // closed once the track's past has come, if that had to be fetched
	once     sync.Once
}

// Snapshot is a track at one moment. Nothing in it may be changed.
type Snapshot struct {
	Info media.Info // Timescale is 0 until it is known
	// Groups rise. They are those that were within the largest budget when the
	// latest came, after any past within the tap's, and for a state track only the latest.
	Groups    []*media.Group
	Condition contract.Condition
	Detail    string
	Epoch     uint64          // rises each time that the track is renumbered
	Changed   <-chan struct{} // closed when there is a newer Snapshot
}

// Tap watches a track, and keeps its groups for budget, until Close.
func (h *Hub) Tap(channel, track string, budget time.Duration) (*Tap, error) {
	h.mu.Lock()
	defer h.mu.Unlock() // so that makeRoom never sees the track without its tap
	running := h.tracks[Key{channel, track}]
	held, err := h.acquireLocked(nil, channel, track, budget)
	if err != nil {
		return nil, err
	}
	held.taps.Add(1)
	tap := &Tap{hold: held, budget: budget}
	if held.Track == running {
		tap.recalled = running.recall(budget)
	}
	return tap, nil
}

// Snapshot returns the track as it is now.
func (t *Tap) Snapshot() Snapshot {
	if t.recalled != nil {
		select {
		case <-t.recalled:
		default: // groups only rise, so the past must come first
			return Snapshot{Epoch: t.hold.Look().Epoch, Changed: t.recalled}
		}
	}
	v := t.hold.lookBack(time.Now().Add(-t.budget))
	return Snapshot{Info: v.Info, Groups: v.Groups, Condition: v.Condition, Detail: v.Detail, Epoch: v.Epoch, Changed: v.Changed}
}

// Close lets go of the track.
func (t *Tap) Close() {
	t.once.Do(func() {
		t.hold.taps.Add(-1)
		t.hold.Release()
	})
}

// Watched reports whether a track is being spliced already, so that a tap may get no more of its past than has been kept.
func (h *Hub) Watched(channel, track string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.tracks[Key{channel, track}] != nil
}

// Taps returns how many taps a track has.
func (h *Hub) Taps(channel, track string) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	if t := h.tracks[Key{channel, track}]; t != nil {
		return int(t.taps.Load())
	}
	return 0
}
