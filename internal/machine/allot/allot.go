// Package allot shares what is scarce among named holders, so that none can take it all.
package allot

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A Pool has an amount, such as bytes of memory. One holder alone can have seven eighths of it, and less as others hold more.
type Pool struct {
	mu   sync.Mutex
	free int64
	held map[string]int64
}

// NewPool returns a pool with so much in it.
func NewPool(size int64) *Pool { return &Pool{free: size, held: map[string]int64{}} }

// Take reports whether the holder may have n more, which it must then give back. It never waits.
func (p *Pool) Take(holder string, n int64) bool {
	const greed = 7 // times what is left
	p.mu.Lock()
	defer p.mu.Unlock()
	if held := p.held[holder]; n > p.free || held > 0 && (held+n)/greed > p.free-n {
		return false
	}
	p.held[holder] += n
	p.free -= n
	return true
}

// Give undoes a Take.
func (p *Pool) Give(holder string, n int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free += n
	if p.held[holder] -= n; p.held[holder] == 0 {
		delete(p.held, holder)
	}
}

// Turns lets each holder do a few things at once. The rest wait in order.
type Turns struct {
	AtOnce int64

	mu    sync.Mutex
	lines map[string]*line
}

type line struct {
	*semaphore.Weighted
	users int
}

// Await returns a function that ends the turn, unless ctx is done first.
func (t *Turns) Await(ctx context.Context, holder string) (done func(), err error) {
	l := t.join(holder)
	if err := l.Acquire(ctx, 1); err != nil {
		t.leave(holder)
		return nil, err
	}
	return func() { l.Release(1); t.leave(holder) }, nil
}

func (t *Turns) join(holder string) *line {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lines == nil {
		t.lines = map[string]*line{}
	}
	if t.lines[holder] == nil {
		t.lines[holder] = &line{Weighted: semaphore.NewWeighted(t.AtOnce)}
	}
	t.lines[holder].users++
	return t.lines[holder]
}

func (t *Turns) leave(holder string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lines[holder].users--; t.lines[holder].users == 0 {
		delete(t.lines, holder)
	}
}
