package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/format/wire"
	"github.com/hitless/hitless/internal/session/link"
)

const (
	// maxBacklog is how many requests may wait for the router before those who cause more
	// wait too. It holds a mass failure of sources, and is some tens of milliseconds of work.
	maxBacklog = 16 << 10
	// advertBytes of an advert count as one request, since they hold about one source.
	advertBytes = 64
)

// router runs a core.Router on a goroutine of its own.
type router struct {
	links   *link.Manager
	wake    chan struct{}
	stopped chan struct{}

	// Owned by run.
	core   *core.Router
	outbox *link.Outbox
	shards []*shard

	mu      sync.Mutex
	queue   []core.Request
	backlog int // the weight of queue
}

func newRouter(links *link.Manager) *router {
	return &router{links: links, wake: make(chan struct{}, 1), stopped: make(chan struct{}), outbox: link.NewOutbox(links)}
}

// post queues requests. It never blocks.
func (r *router) post(requests ...core.Request) {
	if len(requests) > 0 {
		r.enqueue(len(requests), requests...)
	}
}

func (r *router) enqueue(weight int, requests ...core.Request) {
	r.mu.Lock()
	r.queue, r.backlog = append(r.queue, requests...), r.backlog+weight
	r.mu.Unlock()
	poke(r.wake)
}

// poke wakes the goroutine that waits on c, which has room for one. It never blocks.
func poke(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// do makes a request, and waits for it. Once the router has stopped it does nothing.
func (r *router) do(request core.Request) {
	done := make(chan struct{})
	r.post(func(c *core.Router, now time.Time) {
		request(c, now)
		close(done)
	})
	select {
	case <-done:
	case <-r.stopped:
	}
}

func readRouter[T any](r *router, get func(*core.Router) T) (got T) {
	r.do(func(c *core.Router, _ time.Time) { got = get(c) })
	return got
}

// keepPace waits for the router if it is far behind. That is what bounds its queue.
func (r *router) keepPace() {
	r.mu.Lock()
	behind := r.backlog > maxBacklog
	r.mu.Unlock()
	if behind {
		r.do(func(*core.Router, time.Time) {})
	}
}

// receive queues an advert, so that requests for frames behind it on its link need not wait.
func (r *router) receive(peer string, a wire.HeldAdvert) {
	r.enqueue(1+len(a.Data)/advertBytes, func(c *core.Router, now time.Time) {
		if err := c.Routes.ReceiveHeld(now, peer, a.Data, a.For); err != nil {
			c.Routes.LinkDown(now, peer) // so that its later adverts are refused too
			r.links.Fail(peer, err)
		}
	})
	r.keepPace()
}

func (r *router) run(ctx context.Context) {
	defer close(r.stopped)
	ticker := time.NewTicker(core.TickEvery)
	defer ticker.Stop()
	for {
		select {
		case <-r.wake:
		case <-ticker.C:
			r.core.Tick(time.Now())
		case <-ctx.Done():
			return
		}
		r.mu.Lock()
		queue := r.queue
		r.queue, r.backlog = nil, 0
		r.mu.Unlock()
		for _, request := range queue {
			request(r.core, time.Now())
		}
		r.outbox.Post(nil).Flush()
		r.publish()
	}
}

// publish hands the shards one batch of updates.
func (r *router) publish() {
	if slices.ContainsFunc(r.shards, func(s *shard) bool { return len(s.updates) == cap(s.updates) }) {
		return // until the next tick
	}
	updates := r.core.Updates()
	if len(updates) == 0 {
		return
	}
	byShard := map[*shard][]core.Update{}
	for _, u := range updates {
		s := r.shards[core.ShardOf(u.Channel, len(r.shards))]
		byShard[s] = append(byShard[s], u)
	}
	for s, batch := range byShard {
		s.updates <- batch
	}
	poke(r.wake) // there may be more
}
