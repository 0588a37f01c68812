package record

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// cache holds the readings that were used last, so that a crowd's reloads cost the store no more than one player's.
type cache struct {
	mu      sync.Mutex
	room    int64 // bytes
	entries map[string]*list.Element
	used    list.List // of *reading, the latest first
}

type reading struct {
	key   string
	until time.Time
	size  int64
	done  chan struct{}

	value any // the one before, until it is done
	err   error
}

// cached calls read with a context of its own, since others may be waiting for it, and with what it gave before, if that is still
// held. read also returns the size of its value.
func cached[T any](ctx context.Context, r *Recorder, key string, lifetime time.Duration, read func(ctx context.Context, before T) (T, int, error)) (none T, _ error) {
	c := &r.cache
	it := c.find(key, nil)
	if it == nil {
		if err := r.pageReads.Acquire(ctx, 1); err != nil {
			return none, err
		}
		own := &reading{key: key, until: time.Now().Add(lifetime), done: make(chan struct{})}
		if it = c.find(key, own); it != own {
			r.pageReads.Release(1)
		} else {
			go func() {
				defer r.pageReads.Release(1)
				ctx, cancel := context.WithTimeout(context.Background(), attemptLimit)
				defer cancel()
				before, _ := own.value.(T)
				value, size, err := read(ctx, before)
				c.finish(own, value, size, err)
			}()
		}
	}
	select {
	case <-it.done:
		return it.value.(T), it.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// find returns a reading that is recent or under way. If there is none it adds and returns next, which may be nil.
func (c *cache) find(key string, next *reading) *reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.entries[key]; e != nil {
		old := e.Value.(*reading)
		if c.used.MoveToFront(e); old.size == 0 || !time.Now().After(old.until) {
			return old
		} else if next != nil {
			next.value = old.value
			c.remove(e)
		}
	}
	if c.entries == nil {
		c.entries = map[string]*list.Element{}
	}
	if next != nil {
		c.entries[key] = c.used.PushFront(next)
	}
	return next
}

func (c *cache) finish(r *reading, value any, size int, err error) {
	const overhead = 512
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.value, r.err = value, err; err != nil {
		r.until = time.Now().Add(fresh)
	}
	close(r.done)
	if e := c.entries[r.key]; e != nil && e.Value == r {
		r.size = int64(overhead + len(r.key) + size)
		for c.room -= r.size; c.room < 0 && c.used.Len() > 0; {
			c.remove(c.used.Back())
		}
	}
}

func (c *cache) forget(key string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.entries[key]; e != nil {
		c.remove(e)
	}
}

func (c *cache) remove(e *list.Element) {
	r := c.used.Remove(e).(*reading)
	c.room += r.size
	delete(c.entries, r.key)
}
