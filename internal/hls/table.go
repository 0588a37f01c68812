package hls

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/catalog"
)

const (
	// budget reaches back over a whole playlist of 2 s groups, with room for a
	// player that comes from another relay with an old one.
	budget = 16 * time.Second
	// idleAfter is several playlist reloads, even for the longest groups.
	idleAfter = 40 * time.Second

	maxTracks = 8192    // catalogs included
	maxBytes  = 8 << 30 // a thousand channels of 3 Mbit/s
)

var errFull = errors.New("this relay serves as many HLS tracks as it can")

type key struct{ channel, track string }

// table holds the tracks that players have asked for lately.
type table struct {
	tap    Tap
	memory memory

	mu      sync.Mutex // never taken by a tap's calls
	entries map[key]*entry
}

type entry struct {
	*track
	init     []byte // the latest initialization segment that mp4 is known to fit
	stop     func()
	requests int
	lastUsed time.Time
	idle     *time.Timer
}

// fits reports whether the entry can time a rendition's segments. The next
// programme on a channel may have another sample rate.
func (e *entry) fits(r *catalog.Rendition) bool {
	if !bytes.Equal(e.init, r.Container.Init) {
		now, err := r.MP4()
		if err != nil || now.ID != e.mp4.ID || now.Timescale != e.mp4.Timescale {
			return false
		}
		e.init = r.Container.Init
	}
	return true
}

// acquire holds a track until release is called. r is nil for a catalog.
func (t *table) acquire(k key, r *catalog.Rendition) (tr *track, release func(), err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.entries[k]
	if e != nil && r != nil && !e.fits(r) {
		t.remove(k, e)
		e = nil
	}
	if e == nil {
		if len(t.entries) >= maxTracks || t.memory.held.Load() >= t.memory.limit {
			return nil, nil, errFull
		}
		e = &entry{track: &track{memory: &t.memory, since: time.Now(), changed: make(chan struct{})}}
		if r != nil {
			e.init = r.Container.Init
			if e.mp4, err = r.MP4(); err != nil {
				return nil, nil, refusal{http.StatusNotImplemented, fmt.Sprintf("track %q cannot be served as HLS: %v", k.track, err)}
			}
		}
		if e.stop, err = t.tap(k.channel, k.track, budget, e.deliver, e.signal); err != nil {
			return nil, nil, err
		}
		e.idle = time.AfterFunc(idleAfter, func() { t.expire(k, e) })
		t.entries[k] = e
	}
	e.requests++
	return e.track, func() { t.release(k, e) }, nil
}

func (t *table) release(k key, e *entry) {
	e.mu.Lock()
	nowhere := e.mp4 == nil && e.state.catalog == nil
	e.mu.Unlock()

	t.mu.Lock()
	defer t.mu.Unlock()
	e.requests--
	e.lastUsed = time.Now()
	// A channel's name that leads nowhere must not take up a place.
	if e.requests == 0 && nowhere {
		t.remove(k, e)
	}
}

func (t *table) expire(k key, e *entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch left := idleAfter - time.Since(e.lastUsed); {
	case t.entries[k] != e:
	case e.requests > 0:
		e.idle.Reset(idleAfter)
	case left > 0:
		e.idle.Reset(left)
	default:
		t.remove(k, e)
	}
}

func (t *table) remove(k key, e *entry) {
	e.idle.Stop()
	e.stop()
	e.update(func(s *state) { s.window = window{} })
	delete(t.entries, k)
}
