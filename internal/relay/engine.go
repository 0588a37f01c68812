package relay

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/format/wire"
	"github.com/hitless/hitless/internal/session/link"
)

// engine runs the core's parts, for links (link.Handler), sources (port.Origin) and
// viewers (port.Edge). Each shard has a lock of its own, and nobody holds two. The
// router has a goroutine of its own, and is never waited for under a shard's lock.
type engine struct {
	shards      []*shard
	router      *router
	dispatchers sync.Map // each linked peer's *core.Dispatcher
	sortings    sync.Pool
}

// init makes the core's parts, which send by links. cfg.Send is set here.
func (e *engine) init(cfg core.Config, shards int, links *link.Manager) {
	e.router = newRouter(links)
	cfg.Send = e.router.outbox.Send
	outputs := make([]core.Output, shards)
	for i := range outputs {
		s := newShard(links, e.router)
		e.shards, outputs[i] = append(e.shards, s), core.Output{Send: s.outbox.Send, Outlet: s.outbox.Outlet}
	}
	router, parts := core.Split(cfg, outputs)
	e.router.core, e.router.shards = router, e.shards
	for i, s := range e.shards {
		s.core = parts[i]
	}
	e.sortings.New = func() any { return &sorting{byShard: make([][]arrival, shards)} }
}

// run returns when ctx is done.
func (e *engine) run(ctx context.Context) {
	var parts sync.WaitGroup
	for _, s := range e.shards {
		parts.Go(func() { s.run(ctx) })
	}
	e.router.run(ctx)
	parts.Wait()
}

func (e *engine) shardOf(channel string) *shard {
	return e.shards[core.ShardOf(channel, len(e.shards))]
}

// everyShard applies an event to all the shards at once.
func (e *engine) everyShard(event func(*core.Shard, time.Time)) {
	var all sync.WaitGroup
	for _, s := range e.shards {
		all.Go(func() { s.do(event) })
	}
	all.Wait()
}

func (e *engine) LinkUp(peer string, cost uint32) {
	e.dispatchers.LoadOrStore(peer, core.NewDispatcher(len(e.shards)))
	e.router.post(func(r *core.Router, now time.Time) { r.Routes.LinkUp(now, peer, cost) })
	e.everyShard(func(s *core.Shard, _ time.Time) { s.Feeds.LinkUp(peer) })
}

func (e *engine) LinkDown(peer string) {
	e.dispatchers.Delete(peer)
	e.router.post(func(r *core.Router, now time.Time) { r.Routes.LinkDown(now, peer) })
	e.everyShard(func(s *core.Shard, _ time.Time) { s.Feeds.LinkDown(peer) })
	// The peer's next link may follow at once, and must get no advert that was meant for this one.
	e.router.do(func(*core.Router, time.Time) {})
}

func (e *engine) LinkQuiet(peer string, quiet bool) {
	e.everyShard(func(s *core.Shard, _ time.Time) { s.Feeds.LinkQuiet(peer, quiet) })
}

// sorting is one batch from a link, sorted by shard.
type sorting struct {
	byShard [][]arrival
	adverts []wire.Advert
}

// handOverFrom is the size of batch that is left for the shards' own goroutines. They then work at once,
// and the link's reader goes on to the next. Less, such as a frame of video, isn't worth waking a core for.
const handOverFrom = 16

func (e *engine) Receive(peer string, batch []wire.Message) error {
	found, _ := e.dispatchers.Load(peer)
	dispatcher, sorted := found.(*core.Dispatcher), e.sortings.Get().(*sorting)
	defer e.recycle(sorted)
	for _, m := range batch {
		if a, ok := m.(wire.Advert); ok {
			sorted.adverts = append(sorted.adverts, a)
			continue
		}
		i, err := dispatcher.Shard(m)
		if err != nil {
			return err
		}
		sorted.byShard[i] = append(sorted.byShard[i], arrival{peer, m})
	}
	for i, part := range sorted.byShard {
		if len(part) > 0 {
			e.shards[i].receive(part, len(batch) >= handOverFrom)
		}
	}
	for _, a := range sorted.adverts {
		e.router.receive(peer, a)
	}
	return nil
}

func (e *engine) recycle(sorted *sorting) {
	for i, part := range sorted.byShard {
		clear(part)
		sorted.byShard[i] = part[:0]
	}
	sorted.adverts = nil
	e.sortings.Put(sorted)
}

// dieOfPanic, when deferred, ends the process on a panic. The core's state can't be trusted
// after one, and a caller such as net/http would recover and leave the relay looking healthy.
func dieOfPanic() {
	if p := recover(); p != nil {
		report := fmt.Sprintf("%v\n\n%s", p, debug.Stack())
		go panic(report) // nothing can recover on a goroutine of its own
		select {}
	}
}
