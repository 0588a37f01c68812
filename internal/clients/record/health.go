package record

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/clients/record/store"
)

// troubleAfter is how long a fault lasts before it counts.
const troubleAfter = 10 * time.Second

// health is what a channel knows of its own recording.
type health struct {
	mu        sync.Mutex
	unwatched error     // why no relay can be asked for the channel,
	from      time.Time // since then
	lastSaved time.Time
	firstDrop time.Time               // since then
	dropping  error                   // why, once that has gone on for troubleAfter
	tracks    map[string]*trackHealth // that the catalog lists
}

type trackHealth struct{ listed, heard time.Time }

// watching takes why the channel can't be watched, or nil.
func (h *health) watching(err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.unwatched == nil {
		h.from = time.Now()
	}
	h.unwatched = err
}

func (h *health) blind() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.unwatched
}

func (h *health) saved() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lastSaved, h.firstDrop, h.dropping = time.Now(), time.Time{}, nil
}

func (h *health) dropped(why error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.firstDrop.IsZero() {
		h.firstDrop = time.Now()
	} else if time.Since(h.firstDrop) > troubleAfter {
		h.dropping = why
	}
}

func (h *health) list(tracks []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	before := h.tracks
	h.tracks = map[string]*trackHealth{}
	for _, name := range tracks {
		if h.tracks[name] = before[name]; before[name] == nil {
			h.tracks[name] = &trackHealth{time.Now(), time.Now()}
		}
	}
}

func (h *health) heard(track string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if t := h.tracks[track]; t != nil {
		t.heard = time.Now()
	}
}

func (h *health) listedSince(track string) time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	if t := h.tracks[track]; t != nil {
		return t.listed
	}
	return time.Now()
}

// missingTracks returns those that the catalog lists, and that have no groups while another has.
func (h *health) missingTracks() (names []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var latest time.Time
	for _, t := range h.tracks {
		if t.heard.After(latest) && t.heard.After(t.listed) {
			latest = t.heard
		}
	}
	for name, t := range h.tracks {
		if latest.Sub(t.heard) > troubleAfter {
			names = append(names, name)
		}
	}
	return names
}

// trouble returns why the channel can't be saved, or nil, and when a group last was.
func (c *channel) trouble() (saved time.Time, err error) {
	delay, h := c.backlog.delay(), &c.health
	h.mu.Lock()
	defer h.mu.Unlock()
	switch away := c.away.Load(); {
	case h.unwatched != nil && time.Since(h.from) > troubleAfter:
		err = h.unwatched
	case away != nil:
		err = *away
	case delay > troubleAfter && time.Since(h.lastSaved) > troubleAfter:
		err = errors.New("its groups are waiting for the store")
	default:
		err = h.dropping
	}
	return h.lastSaved, err
}

// Health returns why nothing can be saved, or nil. A channel that is off the air is no fault of the recorder's.
func (r *Recorder) Health() (first error) {
	for _, name := range slices.Sorted(maps.Keys(r.channels)) {
		switch saved, err := r.channels[name].trouble(); {
		case err == nil && time.Since(saved) <= troubleAfter:
			return nil
		case err != nil && first == nil:
			first = fmt.Errorf("%s: %w", name, err)
		}
	}
	return first
}

// Admin returns a handler whose /healthz fails with Health, and which leaves all else to another.
func (r *Recorder) Admin(other http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if err := r.Health(); err != nil && request.URL.Path == "/healthz" {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		other.ServeHTTP(w, request)
	})
}

// mind finds out when the store is away, though no channel is on the air. It also renews the files that make the store a
// recording, which a rule that removes files by age would otherwise take.
func (r *Recorder) mind(ctx context.Context) error {
	for renewed := time.Now().Add(-time.Hour); sleep(ctx, troubleAfter/2); {
		attempt, cancel := context.WithTimeout(ctx, troubleAfter)
		_, err := r.Store.Get(attempt, r.pinned)
		if err != nil {
			r.away.Store(&err)
		} else if r.away.Store(nil); time.Since(renewed) > 10*time.Minute {
			renewed = time.Now()
			_ = r.Store.Put(attempt, formatKey, []byte(formatLine)) // it is tried again, and a store that can't be written shows in other ways
			_ = r.Store.Put(attempt, r.pinned, r.id)
		}
		if cancel(); errors.Is(err, store.ErrMounted) {
			return store.ErrMounted
		}
	}
	return nil
}
