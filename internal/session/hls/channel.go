package hls

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// channel is what HLS holds of one channel: its catalog, and the tracks that players ask for.
type channel struct {
	memory      *memory
	pausedSince func(time.Time) bool

	mu      sync.Mutex
	changed chan struct{} // closed and replaced at each change,
	version uint64        // which this counts
	catalog *catalog.Catalog
	status  // of the catalog's track
	lineup  lineup.Entry
	tracks  []*track
	cues    cues
	identity
	origin time.Time  // the date of timestamp 0 by this relay's clock, for a source that states none
	closed bool       // a playlist has said that the programme is over
	past   []*edition // the oldest first
	recut  []*edition // made for URLs that state another period
	began  time.Time  // the birth of the group that began the present edition
	size   int        // bytes counted in memory

	finished time.Time // when the edge last said that a track had ended, before the programme was closed

	sourceless bool      // the mesh had lost every source,
	looked     time.Time // when an overdue group last raised that question
}

// unixSlack is how close timestamps must be to Unix time to be taken for it.
const unixSlack = time.Minute

// originOf returns the date of a group's timestamp 0. It is the same at every relay unless it comes from this one's clock.
func (c *channel) originOf(s *segment) time.Time {
	measured, unix := s.zero().Round(0), time.Unix(0, 0)
	switch {
	case measured.Sub(unix).Abs() < unixSlack, s.run.ID != 0 && s.run.Origin.Sub(unix).Abs() < unixSlack:
		return unix
	case s.run.ID != 0:
		return s.run.Origin
	case measured.Sub(c.origin).Abs() > maxSlip:
		c.origin = measured
	}
	return c.origin
}

func (c *channel) track(name string) *track {
	if i := slices.IndexFunc(c.tracks, func(t *track) bool { return t.name == name }); i >= 0 {
		return c.tracks[i]
	}
	return nil
}

// over reports whether the programme has ended. One track that ends alone is only missing.
func (c *channel) over() (ended bool) {
	if c.closed {
		return true
	}
	for _, t := range c.tracks {
		if !t.stopped() && !t.empty() {
			return false
		}
		ended = ended || t.condition == contract.Ended
	}
	return ended
}

// endedLongAgo reports whether the programme is over, and its players have had the time to reload their playlists and see that.
func (c *channel) endedLongAgo(now time.Time) bool {
	const leastWait = 4 * time.Second
	return c.over() && !slices.ContainsFunc(c.tracks, func(t *track) bool {
		return t.condition == contract.Ended && now.Sub(t.signalled) <= max(leastWait, 2*t.target)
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
			if r, ok := t.listedIn(parsed); ok {
				if h, err := newHeader(r); err == nil && t.takes(r.Label()) {
					t.header = h
				}
			}
		}
	})
}

func (c *channel) signalCatalog(condition contract.Condition, detail string) {
	c.update(func() { c.condition, c.detail = condition, detail })
}

func (c *channel) deliver(t *track, g *media.Group) {
	c.mu.Lock()
	listed := t.header
	c.mu.Unlock()
	s, err := newSegment(g, listed)
	c.update(func() {
		if t.invalid = err; err != nil || !t.takes(s.header.Label()) {
			return
		}
		if t.invalid = t.add(s, time.Now()); t.doubt.mayRepeat(s) {
			t.doubted = doubted{cmp.Or(t.doubted.first, s.number+1), s.number + 1}
		}
		for at, section := range s.run.Cues.All {
			c.cues.add(at, section)
		}
		for _, e := range slices.Concat(c.past, c.recut) {
			e.carryOn(t)
		}
		t.shed()
	})
}

func (t *track) shed() {
	for t.channel.account(); t.mustGiveUp() && t.evict(); {
		t.channel.account()
	}
}

// mustGiveUp reports whether the oldest segment has to go, for want of memory. A track that began while there was room gives up only
// what has left its playlist, unless memory is far past the limit, as when many bitrates have risen.
func (t *track) mustGiveUp() bool {
	held, limit := t.channel.memory.held.Load(), t.channel.memory.limit
	if held <= limit || t.empty() {
		return false
	}
	t.overdrawn = t.overdrawn || time.Since(t.tapped) < 2*budget
	return t.overdrawn || t.segments[0].number < t.first || held > limit+limit/4
}

// sizeBeyond returns the bytes from before what a track holds, which may be nil. Later ones are that track's own.
func (q *sequel) sizeBeyond(t *track) (size int) {
	for _, s := range q.segments {
		if t == nil || t.empty() || s.born.Before(t.segments[0].born) {
			size += s.size
		}
	}
	return size
}

// update makes a change, and wakes the requests that wait for one.
func (c *channel) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	c.version++
	c.account()
	c.wake()
}

func (c *channel) wake() {
	close(c.changed)
	c.changed = make(chan struct{})
}

func (c *channel) account() {
	c.forgetPast()
	size := 0
	for _, e := range slices.Concat(c.past, c.recut) {
		for name, q := range e.sequels {
			size += q.sizeBeyond(c.track(name))
		}
	}
	for _, t := range c.tracks {
		size += t.size + t.late.size
	}
	c.memory.held.Add(int64(size - c.size))
	c.size = size
}

// read calls use with the lock held, once ready holds or the bound has passed.
func (c *channel) read(b bound, ready func() bool, use func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for !ready() && !b.passed() {
		c.await(b)
	}
	use()
	c.account()
}

// await lets go of the lock until something changes, or the bound has passed.
func (c *channel) await(b bound) {
	changed := c.changed
	c.mu.Unlock()
	defer c.mu.Lock()
	b.await(changed)
}
