package record

import (
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/machine/allot"
)

// A backlog is what a channel has yet to save. Its bytes come from a pool that all channels share.
type backlog struct {
	pool *allot.Pool
	name string

	mu     sync.Mutex
	added  sync.Cond
	queue  []*arrival // in order
	taken  int        // so many of the first are being saved
	closed bool
}

func newBacklog(pool *allot.Pool, name string) *backlog {
	b := &backlog{pool: pool, name: name}
	b.added.L = &b.mu
	return b
}

func (a *arrival) weight() int64 { return int64(cap(a.data) + len(a.stated.Cues) + 512) }

// add reports false if there is no room.
func (b *backlog) add(a *arrival) bool {
	if !b.pool.Take(b.name, a.weight()) {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.queue = append(b.queue, a)
	b.added.Signal()
	return true
}

// take waits for the next, which stays until it is finished. It returns nil once the backlog is closed and has no more.
func (b *backlog) take() *arrival {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.taken == len(b.queue) {
		if b.closed {
			return nil
		}
		b.added.Wait()
	}
	b.taken++
	return b.queue[b.taken-1]
}

func (b *backlog) finish(a *arrival) {
	b.pool.Give(b.name, a.weight())
	b.mu.Lock()
	defer b.mu.Unlock()
	copy(b.queue[1:], b.queue[:slices.Index(b.queue, a)])
	b.queue[0], b.queue, b.taken = nil, b.queue[1:], b.taken-1
}

func (b *backlog) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
	b.added.Signal()
}

// oldest returns when that came, or the zero time.
func (b *backlog) oldest() (came time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.queue) > 0 {
		came = b.queue[0].came
	}
	return came
}

func (b *backlog) delay() time.Duration { return waited(b.oldest()) }

func waited(since time.Time) time.Duration {
	if since.IsZero() {
		return 0
	}
	return time.Since(since)
}
