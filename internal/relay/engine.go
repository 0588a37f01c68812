package relay

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/quota"
	"github.com/hitless/hitless/internal/session/link"
)

// engine runs the core's parts, for links (link.Handler), sources (contract.Origin) and
// viewers (contract.Edge). Each shard has a lock of its own, and nobody holds two. The
// router has a goroutine of its own, and is never waited for under a shard's lock.
type engine struct {
	*quota.Quotas
	shards        []*shard
	router        *router
	dispatchers   sync.Map // each linked peer's *core.Dispatcher
	sortedBatches sync.Pool

	alone atomic.Bool // the relay has peers, and hears none
}

// frameShare is the part of the process's memory that sources' unfinished frames may take: a tenth.
const frameShare = 10

// init makes the core's parts, which send by links. cfg.Send is set here.
func (e *engine) init(cfg core.Config, shards int, memory int64, links *link.Manager) {
	e.router = newRouter(links)
	cfg.Send = e.router.outbox.Send
	outputs := make([]core.Output, shards)
	for i := range outputs {
		s := newShard(links, e.router)
		e.shards, outputs[i] = append(e.shards, s), core.Output{Send: s.outbox.Send, Outlet: s.outbox.Outlet}
	}
	router, parts := core.Split(cfg, outputs)
	e.router.core, e.router.shards = router, e.shards
	e.Quotas = quota.New(memory/frameShare, router.MeshUse)
	for i, s := range e.shards {
		s.core = parts[i]
	}
	e.sortedBatches.New = func() any { return &sortedBatch{byShard: make([][]arrival, shards)} }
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

// dieOfPanic, when deferred, ends the process on a panic. The core's state can't be trusted
// after one, and a caller such as net/http would recover and leave the relay looking healthy.
func dieOfPanic() {
	if p := recover(); p != nil {
		report := fmt.Sprintf("%v\n\n%s", p, debug.Stack())
		go panic(report) // nothing can recover on a goroutine of its own
		select {}
	}
}
