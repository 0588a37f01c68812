package record

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// Each of these reads the page that a number is in.

func (c *channel) listTracks(ctx context.Context, number media.Seq) (tracks []string, err error) {
	items, err := c.Store.List(ctx, pageKey(c.name, number))
	for _, item := range items {
		if name, ok := unescape(item.Name); ok && item.Folder && name != catalog.CueTrack {
			tracks = append(tracks, name)
		}
	}
	return tracks, err
}

// listed is a group with its copyName.
type listed struct {
	group
	copy  string
	saved time.Time
}

// listGroups returns them in order, and the copies of one in order of preference. A file that was cut short, or found damaged, is none.
func (c *channel) listGroups(ctx context.Context, number media.Seq, track string) (groups []listed, err error) {
	items, err := c.Store.List(ctx, pageKey(c.name, number, escape(track)))
	for _, item := range items {
		_, damaged := c.damaged.Load(item.Name)
		if g, ok := parseGroup(item.Name); ok && !damaged && g.size == item.Size && g.number/pageSize == number/pageSize {
			_, rest, _ := strings.Cut(item.Name, "_")
			groups = append(groups, listed{g, strings.TrimSuffix(rest, groupSuffix), item.Saved})
		}
	}
	rank := map[bool]int{true: 1}
	slices.SortFunc(groups, func(a, b listed) int {
		if a.number != b.number {
			return cmp.Compare(a.number, b.number)
		}
		// One that may have been listed gives way only to a copy with more of the programme.
		const alike = 250 * time.Millisecond
		return cmp.Or(rank[a.slate]-rank[b.slate], cmp.Compare(b.duration.Round(alike), a.duration.Round(alike)), a.saved.Compare(b.saved), cmp.Compare(a.copy, b.copy))
	})
	return groups, err
}

type cue struct {
	date    time.Time
	section []byte
}

func (c *channel) listCues(ctx context.Context, number media.Seq) (cues []cue, err error) {
	items, err := c.Store.List(ctx, pageKey(c.name, number, catalog.CueTrack))
	for _, item := range items {
		digits, sum, _ := strings.Cut(item.Name, "_")
		us, _ := strconv.ParseInt(digits, 10, 64)
		switch section, err := c.checked(ctx, pageKey(c.name, number, catalog.CueTrack, item.Name), sum); {
		case err == nil:
			cues = append(cues, cue{time.UnixMicro(us), section})
		case !errors.Is(err, fs.ErrNotExist):
			return nil, err
		}
	}
	return cues, err
}

// checked is Get, but what has the wrong sum does not exist.
func (c *channel) checked(ctx context.Context, key, sum string) ([]byte, error) {
	data, err := c.Store.Get(ctx, key)
	if err == nil && sumOf(data) != sum {
		c.damaged.Store(path.Base(key), nil)
		c.counts.damaged.Inc()
		c.warn("a stored file is damaged", "key", key)
		return nil, fs.ErrNotExist
	}
	return data, err
}

// readPages returns what read gives for each page from one number's to another's. kind names that in the cache.
func readPages[T any](c *channel, known runs, from, to media.Seq, kind string, read func(context.Context, media.Seq) ([]T, error)) ([][]T, error) {
	const atOnce, settledLifetime = 32, time.Minute
	pages := make([][]T, to/pageSize-from/pageSize+1)
	var reads errgroup.Group
	reads.SetLimit(atOnce)
	for i := range pages {
		first, lifetime := (from/pageSize+media.Seq(i))*pageSize, fresh
		if c.clock.now().Sub(known.dateOf(first+pageSize)) > retryFor {
			lifetime = settledLifetime
		}
		reads.Go(func() (err error) {
			pages[i], err = cached(&c.cache, pageKey(c.name, first, kind), lifetime, func(ctx context.Context) ([]T, error) { return read(ctx, first) })
			return err
		})
	}
	return pages, reads.Wait()
}

// cache holds a bounded number of readings, so that a crowd's reloads cost the store no more than one player's.
type cache struct {
	mu      sync.Mutex
	entries map[string]*reading
}

type reading struct {
	until time.Time
	value func() (any, error)
}

const mostReadings = 2048 // of 25 kB or so

// cached calls read with a context of its own, since others may be waiting for it.
func cached[T any](c *cache, key string, lifetime time.Duration, read func(context.Context) (T, error)) (T, error) {
	c.mu.Lock()
	r := c.entries[key]
	if r == nil || time.Now().After(r.until) {
		if c.entries == nil {
			c.entries = map[string]*reading{}
		}
		for other := range c.entries {
			if len(c.entries) < mostReadings {
				break
			}
			delete(c.entries, other)
		}
		r = &reading{until: time.Now().Add(lifetime)}
		r.value = sync.OnceValues(func() (any, error) {
			ctx, cancel := context.WithTimeout(context.Background(), attemptLimit)
			defer cancel()
			value, err := read(ctx)
			if err != nil {
				c.mu.Lock()
				defer c.mu.Unlock()
				r.until = time.Now().Add(fresh)
			}
			return value, err
		})
		c.entries[key] = r
	}
	c.mu.Unlock()
	value, err := r.value()
	return value.(T), err
}
