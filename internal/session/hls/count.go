package hls

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// A relay that serves a channel across a discontinuity counts on for the players that it has. No other
// relay can know that count, so later players get a new one, which starts from the source's own numbers
// as a relay does that has only now been asked. Each count is an entry, which lasts while it has players.

// maxCounts bounds the copies that a relay keeps of a channel. Beyond it, new players share the latest.
const maxCounts = 4

// counts are a channel's entries, the oldest first.
type counts []*entry

// serving returns the count for a request, and whether a new one should take its place.
func (cs counts) serving(n name, from *bookmark, now time.Time) (e *entry, outdated bool) {
	latest := cs[len(cs)-1]
	switch n.kind {
	case listSuffix:
		// A count that has had no group yet shares every bookmark.
		if e = find(slices.All(cs), func(c *channel) bool { return c.shares(from) }); e != nil {
			return e, false
		}
	case initSuffix, segmentSuffix:
		// Counts have some files in common, and asking an old one keeps it alive.
		held := find(slices.Backward(cs), func(c *channel) bool { return c.holds(n) })
		coming := find(slices.Backward(cs), func(c *channel) bool { return c.shift() == n.shift })
		return cmp.Or(held, coming, latest), false
	}
	latest.mu.Lock()
	defer latest.mu.Unlock()
	return latest, len(cs) < maxCounts && latest.countedOn(now)
}

func find(entries iter.Seq2[int, *entry], match func(*channel) bool) *entry {
	for _, e := range entries {
		e.mu.Lock()
		found := match(e.channel)
		e.mu.Unlock()
		if found {
			return e
		}
	}
	return nil
}

// countedOn reports whether a discontinuity has set this count apart. It must be long enough
// ago that a new count would not meet it too, nor reuse a number that a cache still holds.
func (c *channel) countedOn(now time.Time) bool {
	if len(c.eras) == 0 {
		return false
	}
	latest := c.eras[len(c.eras)-1]
	return latest.number > 0 && now.Sub(latest.from) > idleAfter
}

// shift returns what is now added to the groups' numbers.
func (c *channel) shift() media.Seq {
	if len(c.eras) == 0 {
		return 0
	}
	return c.eras[len(c.eras)-1].shift
}

// holds reports whether this count has the segment or the initialization segment that n names.
func (c *channel) holds(n name) bool {
	t := c.track(n.track)
	return t != nil && t.find(n.matches) != nil
}
