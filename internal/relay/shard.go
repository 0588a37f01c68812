package relay

import (
	"context"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/format/wire"
	"github.com/hitless/hitless/internal/session/link"
)

const (
	// updatesWaiting is how many of the router's batches a shard may have waiting before the
	// router stops planning. Changes then merge in the route table, where they take no more room.
	updatesWaiting = 32
	// maxArrivals is how many messages may wait for a shard before links' readers do. It is a few
	// milliseconds of work, and a link's sender is better placed to choose what goes first.
	maxArrivals = 2048
)

// shard puts a core.Shard behind a lock. Nothing under the lock blocks or copies
// media: the core only hands references to the links' and viewers' own queues.
type shard struct {
	links   *link.Manager
	router  *router
	updates chan []core.Update
	arrived chan struct{} // wakes run

	inbox    sync.Mutex // is taken under mu
	arrivals []arrival

	mu     sync.Mutex
	core   *core.Shard
	outbox *link.Outbox
	spare  []arrival
	busy   time.Duration // spent on events
}

// An arrival is a feed's message, from a link that is up.
type arrival struct {
	peer string
	wire.Message
}

func newShard(links *link.Manager, r *router) *shard {
	return &shard{
		links: links, router: r, outbox: link.NewOutbox(links),
		updates: make(chan []core.Update, updatesWaiting), arrived: make(chan struct{}, 1),
	}
}

// do applies what has arrived and then one batch of events, and sends what follows from them.
func (s *shard) do(events func(*core.Shard, time.Time)) {
	defer dieOfPanic()
	s.mu.Lock()
	s.finish(events)
}

// finish is do for a caller that has taken the lock.
func (s *shard) finish(events func(*core.Shard, time.Time)) {
	now := time.Now()
	s.applyArrivals(now)
	events(s.core, now)
	s.router.post(s.core.Settle(now)...)
	posted := s.outbox.Post(make(link.Posted, 0, 32)) // on the stack, for most gateways
	s.busy += time.Since(now)
	s.mu.Unlock()
	posted.Flush()
}

func noEvents(*core.Shard, time.Time) {}

func readShard[T any](s *shard, get func(*core.Shard) T) T {
	defer dieOfPanic()
	s.mu.Lock()
	defer s.mu.Unlock()
	return get(s.core)
}

// receive takes messages from a link. The caller applies them itself, unless it hands them
// over or the shard is busy: one busy shard must not hold up the link for all the others.
func (s *shard) receive(batch []arrival, handOver bool) {
	defer dieOfPanic()
	s.inbox.Lock()
	s.arrivals = append(s.arrivals, batch...)
	full := len(s.arrivals) >= maxArrivals
	s.inbox.Unlock()
	switch {
	case full:
		s.do(noEvents)
	case !handOver && s.mu.TryLock():
		s.finish(noEvents)
	default:
		poke(s.arrived)
	}
}

func (s *shard) applyArrivals(now time.Time) {
	s.inbox.Lock()
	batch := s.arrivals
	s.arrivals = s.spare
	s.inbox.Unlock()
	if len(batch) > 1 {
		for _, a := range batch {
			s.core.Feeds.Expect(a.peer, a.Message)
		}
		s.core.Feeds.FetchExpected()
	}
	for _, a := range batch {
		s.outbox.Heed(a.peer, a.Message)
		if err := s.core.Feeds.Receive(now, a.peer, a.Message); err != nil {
			s.links.Fail(a.peer, err)
		}
	}
	clear(batch)
	s.spare = batch[:0]
}

// run gives the shard its ticks, the router's updates, and the messages that were left for it.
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
		case <-s.arrived:
			s.do(noEvents)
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
