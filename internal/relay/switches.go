package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
)

const (
	recentSwitches = 2000
	blameEvery     = time.Second
)

// switchLog takes switches from under a shard's lock, keeps the latest, and
// reports them on a goroutine of its own.
type switchLog struct {
	arrived chan struct{}

	mu      sync.Mutex
	recent  []status.Switch
	pending []status.Switch
	open    int // how many of the latest may yet learn what failed
}

func newSwitchLog() *switchLog { return &switchLog{arrived: make(chan struct{}, 1)} }

func (l *switchLog) add(s status.Switch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recent = append(l.recent[max(len(l.recent)+1-recentSwitches, 0):], s)
	l.open = min(l.open+1, len(l.recent))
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

// blame notes in the latest switches what failed, and reports whether any may yet learn more.
// Routing keeps only each part's last failure, so this can't wait until somebody asks.
func (l *switchLog) blame(topology func() route.Topology) (open bool) {
	now, failures := time.Now(), topology().Failures
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := len(l.recent) - l.open; i < len(l.recent); i++ {
		sw := &l.recent[i]
		if part := failedPart(*sw, failures); part != "" {
			sw.Failed = part
		}
	}
	for l.open > 0 && now.Sub(l.recent[len(l.recent)-l.open].At) > failureNoticed {
		l.open--
	}
	return l.open > 0
}

func (l *switchLog) run(ctx context.Context, report func(status.Switch), topology func() route.Topology) {
	var due <-chan time.Time
	for {
		select {
		case <-l.arrived:
			if due == nil {
				due = time.After(0)
			}
		case <-due:
			if due = nil; l.blame(topology) {
				due = time.After(blameEvery)
			}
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
