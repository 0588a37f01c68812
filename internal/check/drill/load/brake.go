package load

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/check/drill/record"
)

// brake keeps a stall from feeding itself. Every viewer of a stalled process doubts its relay at once, and their
// handshakes would keep the process late, where real viewers have a processor each. So from a stall until no
// dial waits, dials start only as the process has time for them. The judge makes no allowance for that wait.
type brake struct {
	mu      sync.Mutex
	engaged bool
	waiting list.List // of channels, each closed when its dial may start
}

// awaitDial returns when a dial may start, or ctx has ended.
func (m *Mesh) awaitDial(ctx context.Context) {
	now := m.Clock.Now()
	m.brake.await(ctx, m.probed.Load() > 0 && now < m.Plan.Duration && m.overdue(now) >= record.TooLate)
}

func (b *brake) await(ctx context.Context, stalled bool) {
	b.mu.Lock()
	if b.engaged = b.engaged || stalled; !b.engaged {
		b.mu.Unlock()
		return
	}
	turn := make(chan struct{})
	place := b.waiting.PushBack(turn)
	b.mu.Unlock()
	select {
	case <-turn:
	case <-ctx.Done():
		b.mu.Lock()
		b.waiting.Remove(place)
		b.mu.Unlock()
	}
}

// ease is told how late each probe of the pulse ran. One that is on time starts a dial for each core.
func (b *brake) ease(late time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if late >= lagStep {
		b.engaged = b.engaged || late >= record.TooLate
		return
	}
	b.engaged = b.waiting.Len() > 0
	for range min(b.waiting.Len(), runtime.GOMAXPROCS(0)) {
		close(b.waiting.Remove(b.waiting.Front()).(chan struct{}))
	}
}
