package relay

import (
	"context"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/link"
	"github.com/hitless/hitless/internal/wire"
)

// updatesWaiting is how many of the router's batches a shard may have waiting before the
// router stops planning. Changes then merge in the route table, where they take no more room.
const updatesWaiting = 32

// shard puts a core.Shard behind a lock. Nothing under the lock blocks or copies
// media: the core only hands references to the links' and viewers' own queues.
type shard struct {
	router  *router
	updates chan []core.Update

	mu     sync.Mutex
	core   *core.Shard
	outbox *link.Outbox
	busy   time.Duration // spent on events
}

func newShard(links *link.Manager, r *router) *shard {
	return &shard{router: r, updates: make(chan []core.Update, updatesWaiting), outbox: link.NewOutbox(links)}
}

// do applies one batch of events, and sends what follows from them.
func (s *shard) do(events func(*core.Shard, time.Time)) {
	defer dieOfPanic()
	s.mu.Lock()
	now := time.Now()
	events(s.core, now)
	s.router.post(s.core.Settle(now)...)
	posted := s.outbox.Post(make(link.Posted, 0, 32)) // on the stack, for most gateways
	s.busy += time.Since(now)
	s.mu.Unlock()
	posted.Flush()
}

func readShard[T any](s *shard, get func(*core.Shard) T) T {
	defer dieOfPanic()
	s.mu.Lock()
	defer s.mu.Unlock()
	return get(s.core)
}

func (s *shard) receive(peer string, batch []wire.Message) (err error) {
	s.do(func(c *core.Shard, now time.Time) {
		for i := 0; i < len(batch) && err == nil; i++ {
			err = c.Feeds.Receive(now, peer, batch[i])
			if closed, ok := batch[i].(wire.Unsubscribe); ok {
				s.outbox.Drop(peer, closed.ID)
			}
		}
	})
	return err
}

// run gives the shard its ticks and the router's updates.
func (s *shard) run(ctx context.Context) {
	timer := time.NewTimer(core.TickEvery)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
			var began time.Time
			s.do(func(c *core.Shard, now time.Time) {
				began = now
				c.Tick(now)
			})
			timer.Reset(restAfter(time.Since(began)))
		case updates := <-s.updates:
			s.do(func(c *core.Shard, now time.Time) { c.Apply(now, updates) })
		case <-ctx.Done():
			return
		}
	}
}

// restAfter returns how long to leave the lock to links and sources after a tick
// that took so long. When every track is in trouble, each tick looks at them all,
// and back to back they would keep out the very frames that end the trouble.
func restAfter(tick time.Duration) time.Duration {
	// The core takes a longer gap between ticks for a pause.
	const share, longestGap = 4, 80 * time.Millisecond
	gap := min(max(share*tick, core.TickEvery), longestGap)
	return max(gap-tick, tick)
}
