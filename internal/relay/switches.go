package relay

import (
	"context"
	"slices"
	"sync"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/status"
)

const recentSwitches = 2000

// switchLog takes switches from under a shard's lock, keeps the latest, and
// reports them on a goroutine of its own.
type switchLog struct {
	arrived chan struct{}

	mu      sync.Mutex
	recent  []status.Switch
	pending []status.Switch
}

func newSwitchLog() *switchLog { return &switchLog{arrived: make(chan struct{}, 1)} }

func (l *switchLog) add(s status.Switch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recent = append(l.recent[max(len(l.recent)+1-recentSwitches, 0):], s)
	if len(l.pending) < core.MaxWatches { // a report that is stuck, on a full log pipe say, pins no more
		l.pending = append(l.pending, s)
	}
	poke(l.arrived)
}

func (l *switchLog) list() []status.Switch {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.recent)
}

func (l *switchLog) run(ctx context.Context, report func(status.Switch)) {
	for {
		select {
		case <-l.arrived:
		case <-ctx.Done():
			return
		}
		l.mu.Lock()
		batch := l.pending
		l.pending = nil
		l.mu.Unlock()
		for i := 0; report != nil && i < len(batch); i++ {
			report(batch[i])
		}
	}
}
