package hls

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

// channel is what HLS holds of one channel: its catalog, and the tracks that players ask for.
type channel struct {
	memory *memory

	mu      sync.Mutex
	changed chan struct{} // closed and replaced at each change
	catalog *catalog.Catalog
	status  // of the catalog's track
	tracks  []*track
	eras    []*era
	runs    []sighting
	first   bookmark // of the first group that came
	issued  bookmark // to new players
	size    int      // bytes counted in memory
}

func (c *channel) track(name string) *track {
	if i := slices.IndexFunc(c.tracks, func(t *track) bool { return t.name == name }); i >= 0 {
		return c.tracks[i]
	}
	return nil
}

// ended reports whether the programme is over. One track that ends alone is only missing.
func (c *channel) ended() (ended bool) {
	for _, t := range c.tracks {
		if !t.stopped() && !t.empty() {
			return false
		}
		ended = ended || t.condition == port.Ended
	}
	return ended
}

// endedLongAgo reports whether the programme is over, and its players have had the time to reload their playlists and see that.
func (c *channel) endedLongAgo(now time.Time) bool {
	const leastWait = 4 * time.Second
	return c.ended() && !slices.ContainsFunc(c.tracks, func(t *track) bool {
		return t.condition == port.Ended && now.Sub(t.signalled) <= max(leastWait, 2*t.target)
	})
}

func (c *channel) deliverCatalog(g *media.Group) {
	var payload []byte
	if len(g.Frames) > 0 {
		_, payload, _ = g.Frames[0].Split()
	}
	parsed, err := catalog.Parse(payload)
	c.update(func() {
		if c.invalid = err; err != nil {
			return
		}
		c.catalog = parsed
		for _, t := range c.tracks {
			if r, ok := parsed.Rendition(t.name); ok {
				if h, err := newHeader(r); err == nil {
					t.header = h
				}
			}
		}
	})
}

func (c *channel) signalCatalog(condition port.Condition, detail string) {
	c.update(func() { c.condition, c.detail = condition, detail })
}

func (c *channel) deliver(t *track, g *media.Group) {
	c.mu.Lock()
	listed := t.header
	c.mu.Unlock()
	s, err := newSegment(g, listed)
	c.update(func() {
		if t.invalid = err; err != nil {
			return
		}
		t.invalid = t.add(g.Seq, s, time.Now())
		for c.account(); c.memory.held.Load() > c.memory.limit && t.evict(); {
			c.account()
		}
	})
}

// update makes a change, and wakes the requests that wait for one.
func (c *channel) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	c.account()
	close(c.changed)
	c.changed = make(chan struct{})
}

func (c *channel) account() {
	size := 0
	for _, t := range c.tracks {
		size += t.size
	}
	c.memory.held.Add(int64(size - c.size))
	c.size = size
}

// read calls use with the lock held, once ready holds or ctx is done.
func (c *channel) read(ctx context.Context, ready func() bool, use func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for !ready() && ctx.Err() == nil {
		changed := c.changed
		c.mu.Unlock()
		transport.KeptWaiting(ctx)
		select {
		case <-changed:
		case <-ctx.Done():
		}
		c.mu.Lock()
	}
	use()
	c.account()
}
