package proxy

import (
	"context"
	"sync"
)

// Gate holds traffic back without telling either end. It is open when zero.
// Overlapping faults may each shut it; it opens when the last is undone.
type Gate struct {
	mu     sync.Mutex
	shut   int
	opened chan struct{}
}

// Shut shuts the gate, or with undo takes one earlier Shut back.
func (g *Gate) Shut(undo bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !undo {
		if g.shut++; g.shut == 1 {
			g.opened = make(chan struct{})
		}
	} else if g.shut--; g.shut == 0 {
		close(g.opened)
		g.opened = nil
	}
}

// Pass waits until the gate is open. It reports false if ctx ended first.
func (g *Gate) Pass(ctx context.Context) bool {
	g.mu.Lock()
	opened := g.opened
	g.mu.Unlock()
	if opened != nil {
		select {
		case <-opened:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
